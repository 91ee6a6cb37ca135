package tidewell.lab;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import tidewell.planner.Planner;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.unit.Report;
import tidewell.simulator.Fleet;
import tidewell.simulator.Truth;

/**
 * Tells a planner the truth of every unit, silent or not, with no delay and no noise. Commands still take their time,
 * and future targets stay unknown, so what the planner then misses is beyond any report.
 */
final class Oracle {
    private final PoolCase pool;
    private final Map<String, Integer> slots = new HashMap<>();
    private final Map<Long, Setpoints> sent = new HashMap<>();
    private final long[] stamps;
    private final long[] appliedMillis;
    private final int[] setpointWatts;
    private final int[] holdMillis;
    private final long[] boots;

    Oracle(PoolCase pool) {
        this.pool = pool;
        pool.units().forEach(unit -> slots.put(unit.nameplate().unit(), slots.size()));
        stamps = new long[slots.size()];
        appliedMillis = new long[slots.size()];
        setpointWatts = new int[slots.size()];
        holdMillis = new int[slots.size()];
        boots = new long[slots.size()];
    }

    void sent(long stamp, Setpoints setpoints) {
        sent.put(stamp, setpoints);
    }

    void applied(String unit, long stamp, long atMillis) {
        int slot = slots.getOrDefault(unit, 0);
        Setpoints setpoints = sent.getOrDefault(stamp, Setpoints.getDefaultInstance());
        int row = Collections.binarySearch(setpoints.getSlotsList(), slot);
        stamps[slot] = stamp;
        appliedMillis[slot] = atMillis;
        setpointWatts[slot] = setpoints.getWatts(row);
        holdMillis[slot] = setpoints.getHoldMs(row);
    }

    void tell(Planner planner, Fleet fleet, long nowMillis, long clockMillis) {
        for (int slot = 0; slot < stamps.length; slot++) {
            var row = pool.units().get(slot).nameplate();
            Truth truth = fleet.truth(row.pool(), row.unit());
            boolean tripped = !truth.steerable() && truth.upWatts() + truth.downWatts() == 0;
            if (tripped && stamps[slot] != Stamp.NONE) {
                stamps[slot] = Stamp.NONE;
                boots[slot]++;
            }
            var report = Report.newBuilder()
                    .setSlot(slot)
                    .setBootId(1 + boots[slot])
                    .setClockMs(clockMillis)
                    .setDeliveredW((int) truth.deliveredWatts())
                    .setBaselineW((int) truth.baselineWatts())
                    .setChargePct(Math.clamp(Math.round(truth.chargePercent()), 1, 100))
                    .setDischargeLimitW((int) (truth.upWatts() + truth.baselineWatts()))
                    .setChargeLimitW((int) (truth.downWatts() - truth.baselineWatts()));
            if (stamps[slot] != Stamp.NONE) {
                int ageMillis = (int) (nowMillis - appliedMillis[slot]);
                report.setEpoch(Stamp.epoch(stamps[slot]))
                        .setRevision(Stamp.revision(stamps[slot]))
                        .setAppliedAgeMs(ageMillis)
                        .setSetpointW(ageMillis < holdMillis[slot] ? setpointWatts[slot] : 0)
                        .setHoldLeftMs(Math.max(0, holdMillis[slot] - ageMillis));
            }
            planner.heard(report.build(), nowMillis);
            if (!truth.steerable()) {
                planner.linkClosed(slot, nowMillis);
            }
        }
    }
}
