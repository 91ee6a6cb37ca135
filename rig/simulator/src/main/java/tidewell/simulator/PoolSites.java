package tidewell.simulator;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidewell.agent.DirectUnit;
import tidewell.protocol.unit.Admission;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.Welcome;

/** This fleet's units of one pool, and what the pool's Welcomes have said. */
final class PoolSites {
    /** No pool comes near this, and it bounds what a wrong Welcome can make the simulator allocate. */
    private static final int MAX_SLOTS = 1 << 26;

    final String name;
    final PowerSamples samples;

    private final Map<String, Site> byName = new HashMap<>();
    private @Nullable Site[] bySlot = new Site[0];
    private Welcome layout = Welcome.getDefaultInstance();

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the reads.
    private long readAhead;

    PoolSites(String name, long startMicros, History history) {
        this.name = name;
        this.samples = new PowerSamples(startMicros, new PowerSamples.Reader() {
            @Override
            public void baseline(long atMicros, double watts) {
                history.baseline(atMicros, name, watts);
            }

            @Override
            public void sample(long atMicros, double deliveredWatts, double upWatts, double downWatts) {
                history.power(atMicros, name, deliveredWatts, upWatts, downWatts);
            }
        });
    }

    void add(Site site) {
        byName.put(site.unit.nameplate().unit(), site);
    }

    @Nullable
    Site named(String unit) {
        return byName.get(unit);
    }

    @Nullable
    Site at(int slot) {
        return slot >= 0 && slot < bySlot.length ? bySlot[slot] : null;
    }

    /** Fetches these commands' units from memory all at once. */
    void readAhead(List<Command> commands) {
        var sites = new @Nullable Site[commands.size()];
        for (int i = 0; i < sites.length; i++) {
            sites[i] = at(commands.get(i).getSlot());
        }
        for (int depth = 0; depth < 2; depth++) {
            long sum = 0;
            for (Site site : sites) {
                sum += site == null ? 0 : site.readAheadToReceive(depth);
            }
            readAhead += sum;
        }
    }

    /** The buckets of the newest Welcome, without its units. */
    Welcome layout() {
        return layout;
    }

    void welcome(Welcome welcome) {
        if (welcome.getShardsCount() > 0
                && (layout.getShardsCount() == 0 || welcome.getLayoutVersion() > layout.getLayoutVersion())) {
            layout = welcome.toBuilder().clearUnits().build();
        }
        for (Admission admission : welcome.getUnitsList()) {
            Site site = byName.get(admission.getUnit());
            int slot = admission.hasSlot() ? admission.getSlot() : Site.NO_SLOT;
            if (site != null
                    && Integer.compareUnsigned(admission.getSlot(), MAX_SLOTS) < 0
                    && DirectUnit.replacesSlot(admission, welcome, site.admittedVersion())) {
                seat(site, slot, welcome.getLayoutVersion());
            }
        }
    }

    private void seat(Site site, int slot, long layoutVersion) {
        if (site.equals(at(site.slot()))) {
            bySlot[site.slot()] = null;
        }
        if (slot >= bySlot.length) {
            bySlot = Arrays.copyOf(bySlot, 2 * slot + 1);
        }
        if (slot != Site.NO_SLOT) {
            bySlot[slot] = site;
        }
        site.admit(slot, layoutVersion);
    }
}
