package tidewell.dispatch.status;

import java.util.ArrayDeque;
import java.util.Deque;
import tidewell.planner.model.Figures;
import tidewell.protocol.Prequalifications;
import tidewell.protocol.Seconds;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Prequalification;
import tidewell.protocol.log.Second;

/**
 * Notes once a second what a coordinator shows of its pool. The notes ride on its next revision, so they need no entry of
 * their own while any unit is commanded, and a pool at rest has none.
 */
public final class ShownSeconds {
    private static final double UNSEEN_SHARE_OF_PREQUALIFICATION = 0.02;

    private static final int SHORTEST_PATIENCE_SECONDS = 3;

    private final Deque<Second> waiting = new ArrayDeque<>();
    private final SumWholeness ofPrequalification = new SumWholeness();
    private long lastSecond;

    public void tick(long wallSecond, Allocation last, StatusReader statuses) {
        if (wallSecond != lastSecond && wallSecond - last.getProposedUs() / 1_000_000 <= Seconds.LONGEST_WAIT) {
            lastSecond = wallSecond;
            dropOld(wallSecond);
            // A second that is left out is unknown in the series.
            statuses.ofPool()
                    .filter(pool -> pool.quality() != MeterSumQuality.UNKNOWN)
                    .ifPresent(pool -> note(wallSecond, pool, statuses));
        }
    }

    private void note(long wallSecond, PoolStatus pool, StatusReader statuses) {
        var second = shown(pool.figures(), pool.quality()).setAtS(wallSecond);
        Prequalification prequalification = pool.settings().getPrequalification();
        if (Prequalifications.stageAt(prequalification, wallSecond) == Prequalifications.Stage.STEERED) {
            double unseenWatts =
                    UNSEEN_SHARE_OF_PREQUALIFICATION * (double) Prequalifications.largestWatts(prequalification);
            Figures tested = statuses.ofPrequalification();
            second.setPrequalification(shown(
                    tested,
                    ofPrequalification.of(tested, prequalification.getUnits(), unseenWatts, wallSecond * 1_000)));
        }
        if (second.hasPrequalification() || !pool.atRest()) {
            waiting.add(second.build());
        }
    }

    private static Second.Builder shown(Figures figures, MeterSumQuality quality) {
        return Second.newBuilder()
                .setDeliveredW(figures.deliveredWatts())
                .setBaselineW(figures.baselineWatts())
                .setAvailableUpW(figures.up().usableWatts())
                .setAvailableDownW(figures.down().usableWatts())
                .setUp(cover(figures.up()))
                .setDown(cover(figures.down()))
                .setAnswering(
                        switch (quality) {
                            case GOOD -> Second.Answering.MOST;
                            case LACKS_UNITS, LACKS_POWER, UNKNOWN -> Second.Answering.SOME;
                            case SILENT -> Second.Answering.NONE;
                        });
    }

    private static Second.Cover.Builder cover(Figures.Direction way) {
        return Second.Cover.newBuilder()
                .setFirmW(way.firmWatts())
                .setInTimeW(way.inTimeWatts())
                .setLastingW(way.lastingWatts())
                .setEnergyWh(way.energyWattHours());
    }

    /** Notes that wait are lost with their coordinator. Those of a target that has stood for long are seldom news. */
    public boolean areOverdue(long targetAgeMillis) {
        long patienceSeconds = Math.clamp(targetAgeMillis / 4_000, SHORTEST_PATIENCE_SECONDS, Seconds.LONGEST_WAIT / 2);
        return waiting.size() > patienceSeconds;
    }

    /** A revision is made from the one before it, whose notes it must not repeat. */
    public void putIn(Allocation.Builder revision) {
        dropOld(revision.getProposedUs() / 1_000_000);
        revision.clearSeconds().addAllSeconds(waiting);
    }

    public void proposed() {
        waiting.clear();
    }

    private void dropOld(long wallSecond) {
        waiting.removeIf(second -> Math.abs(wallSecond - second.getAtS()) >= Seconds.LONGEST_WAIT);
    }
}
