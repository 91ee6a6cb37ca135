package tidewell.dispatch;

import java.util.ArrayDeque;
import java.util.Deque;
import tidewell.planner.Figures;
import tidewell.protocol.Pools;
import tidewell.protocol.Seconds;
import tidewell.protocol.Shards;
import tidewell.protocol.Trials;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Second;
import tidewell.protocol.log.Trial;

/**
 * Notes once a second what a coordinator shows of its pool. The notes ride on its next revision, so they need no entry and
 * no wake-up of their own, and a pool at rest has none.
 */
final class ShownSeconds {
    private static final double UNSEEN_SHARE_OF_TRIAL = 0.02;

    /** A unit that has left the sums may keep its load for a fence window and a hold. */
    private static final int LEAVING_SECONDS = 13;

    /** A slow unit gives power for some seconds after its hold. */
    private static final int FALLING_SECONDS = 7;

    private final Deque<Second> waiting = new ArrayDeque<>();
    private final Sums ofPool = new Sums();
    private final Sums ofTrial = new Sums();
    private long lastSecond;

    void tick(long wallSecond, Allocation last, StatusReader statuses) {
        if (wallSecond != lastSecond && wallSecond - last.getProposedUs() / 1_000_000 <= Seconds.LONGEST_WAIT) {
            lastSecond = wallSecond;
            dropOld(wallSecond);
            statuses.ofPool().ifPresent(pool -> note(wallSecond, pool, statuses));
        }
    }

    private void note(long wallSecond, PoolStatus pool, StatusReader statuses) {
        if (Shards.isBeingSplit(pool.settings())) {
            ofPool.mayLackPowerUntil(wallSecond + LEAVING_SECONDS);
        }
        var second = ofPool.note(
                        wallSecond,
                        pool.figures(),
                        pool.figures().units(),
                        Pools.bandWatts(pool.settings(), pool.targetWatts()))
                .setAtS(wallSecond);
        Trial trial = pool.settings().getTrial();
        if (Trials.stageAt(trial, wallSecond) == Trials.Stage.STEERED) {
            double unseenWatts = UNSEEN_SHARE_OF_TRIAL * (double) Trials.largestWatts(trial);
            second.setTrial(ofTrial.note(wallSecond, statuses.ofTrial(), trial.getUnits(), unseenWatts));
        }
        if (second.hasTrial() || !pool.atRest()) {
            waiting.add(second.build());
        }
    }

    /** Sums have only the units that answer. This knows for how long others may be giving power too. */
    private static final class Sums {
        private int lastUnits;
        private long wholeFromSecond;

        void mayLackPowerUntil(long second) {
            wholeFromSecond = Math.max(wholeFromSecond, second);
        }

        /** @param unseenWatts the most that silent or unread units may be expected to give, for the sums to count as whole */
        Second.Builder note(long wallSecond, Figures figures, int units, double unseenWatts) {
            if (figures.units() < lastUnits) {
                mayLackPowerUntil(wallSecond + LEAVING_SECONDS);
            } else if (Math.abs(figures.heldWatts()) > unseenWatts) {
                mayLackPowerUntil(wallSecond + FALLING_SECONDS);
            }
            lastUnits = figures.units();
            boolean partial =
                    figures.lacksManyOf(units) || figures.mayLack(unseenWatts) || wallSecond < wholeFromSecond;
            return Second.newBuilder()
                    .setDeliveredW(figures.deliveredWatts())
                    .setBaselineW(figures.baselineWatts())
                    .setAvailableUpW(figures.up().usableWatts())
                    .setAvailableDownW(figures.down().usableWatts())
                    .setAnswering(
                            figures.answering() == 0
                                    ? Second.Answering.NONE
                                    : partial ? Second.Answering.SOME : Second.Answering.MOST);
        }
    }

    /** A revision is made from the one before it, whose notes it must not repeat. */
    void putIn(Allocation.Builder revision) {
        dropOld(revision.getProposedUs() / 1_000_000);
        revision.clearSeconds().addAllSeconds(waiting);
    }

    void proposed() {
        waiting.clear();
    }

    private void dropOld(long wallSecond) {
        waiting.removeIf(second -> Math.abs(wallSecond - second.getAtS()) >= Seconds.LONGEST_WAIT);
    }
}
