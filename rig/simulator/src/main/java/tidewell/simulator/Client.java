package tidewell.simulator;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import tidewell.scenario.Seeds;

/** Something with sockets of its own: a maker's cloud, or a unit on a direct link. */
public final class Client {
    private final String name;
    private final boolean cloud;
    private final World world;
    private final Map<String, ReportBatcher> batchers = new LinkedHashMap<>(2);
    private Condition condition = Condition.HEALTHY;
    private long heartbeatsHeldUntilMicros = Long.MIN_VALUE;

    Client(String name, boolean cloud, World world) {
        this.name = name;
        this.cloud = cloud;
        this.world = world;
        if (cloud) {
            long phaseMicros = Math.floorMod(Seeds.derive(world.seed(), name), ReportBatcher.BATCH_MICROS);
            world.timeline().every(ReportBatcher.BATCH_MICROS, world.timeline().nowMicros() + phaseMicros, this::flush);
        }
    }

    /** The maker's name for a cloud, and otherwise the unit's. */
    public String name() {
        return name;
    }

    public boolean isCloud() {
        return cloud;
    }

    public Set<String> pools() {
        return batchers.keySet();
    }

    /** The names for a Hello. */
    public List<String> units(String pool) {
        return sites(pool).stream().map(site -> site.unit.nameplate().unit()).toList();
    }

    /** The slots of those units that have been admitted. */
    public IntStream slots(String pool) {
        return sites(pool).stream().mapToInt(Site::slot).filter(slot -> slot != Site.NO_SLOT);
    }

    /** While it does not, its connection requests, Hellos and pings vanish too. */
    public boolean speaks() {
        return condition.speaks;
    }

    public boolean hears() {
        return condition.hears;
    }

    /** For a direct unit: runs this when the unit's answer to a message that arrives now would be at its socket. */
    public void afterRoundTrip(Runnable answer) {
        batchers.values().forEach(batcher -> batcher.sites.getFirst().afterRoundTrip(answer));
    }

    ReportBatcher batcher(PoolSites pool) {
        return batchers.computeIfAbsent(pool.name, _ -> new ReportBatcher(this, pool, world));
    }

    Condition condition() {
        return condition;
    }

    void suffer(Condition next) {
        Condition last = condition;
        condition = next;
        if (next.upDelayMicros > last.upDelayMicros) {
            // Heartbeats are all alike, so delaying them is the same as leaving one gap.
            heartbeatsHeldUntilMicros = world.timeline().nowMicros() + next.upDelayMicros - last.upDelayMicros;
        }
        // A unit that loses power closes nothing: the node learns of it only when it reboots.
        boolean reboots = last.tripped && !next.tripped;
        if (!last.disconnected && (next.disconnected || reboots)) {
            world.network().disconnect(this);
        }
        if (!next.disconnected && (last.disconnected || reboots)) {
            world.network().connect(this);
        }
    }

    private List<Site> sites(String pool) {
        ReportBatcher batcher = batchers.get(pool);
        return batcher == null ? List.of() : batcher.sites;
    }

    private void flush() {
        boolean withHeartbeats = world.timeline().nowMicros() >= heartbeatsHeldUntilMicros;
        batchers.values().forEach(batcher -> batcher.flush(withHeartbeats));
    }
}
