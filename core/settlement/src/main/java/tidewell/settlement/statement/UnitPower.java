package tidewell.settlement.statement;

import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import tidewell.settlement.query.Slice;
import tidewell.settlement.segment.Block;

/**
 * Rebuilds one unit's power over time from its commands and records. A record gives the energy between two instants,
 * and that is never changed. The unit's {@link StepResponse} says how the energy lay between them, and what it still
 * delivered after a hold had run out.
 */
final class UnitPower {
    /** Takes the power as it is worked out. Times are milliseconds of UTC. */
    interface Sink {
        /** The changes come in no order, and sum to zero. */
        void change(long atMillis, long milliwatts);

        /** What the unit may have delivered under a command whose record is lost. */
        default void unmetered(long fromMillis, long toMillis, long milliwatts) {}
    }

    private enum State {
        /** Before its first record, and after one is lost: its power is not known, and counts as nothing. */
        UNKNOWN,
        STEERED,
        /** A hold has run out. */
        FALLING
    }

    private final Sink sink;

    private StepResponse response = StepResponse.USUAL;
    private State state = State.UNKNOWN;
    private long untilMillis;
    /** The earliest that the last record can have ended. */
    private double lastEndMillis;

    private int setpointWatts;
    /** Where the model is at {@code untilMillis}, and where it will be after the changes that are still to come. */
    private long milliwatts;

    private long aimMilliwatts;
    private long[] comingAt = new long[2 * StepResponse.PARTS];
    private long[] comingMilliwatts = new long[2 * StepResponse.PARTS];
    private int coming;
    /** The first command since the last record. If no record follows, this is what the unit was most likely doing. */
    private int nextSetpointWatts;

    /** A later command would have closed its record. Zero while there is no such first command. */
    private long nextUntilMillis;

    private LongConsumer fallPaidTo = _ -> {};

    UnitPower(Sink sink) {
        this.sink = sink;
    }

    /** {@code falls} gives, for a row whose hold ran out, what takes the watt-milliseconds that followed it. */
    void add(Slice slice, int unit, StepResponse known, IntFunction<LongConsumer> falls) {
        Block block = slice.block();
        response = known;
        double[] starts = Arrivals.of(slice, unit, lastEndMillis);
        for (int row = block.starts()[unit]; row < block.starts()[unit + 1]; row++) {
            if (block.report()[row] != Block.NO_RECORD) {
                add(block, row, starts[row - block.starts()[unit]]);
                if (slice.ranOut(unit, row)) {
                    aim(untilMillis, 0);
                    state = State.FALLING;
                    fallPaidTo = falls.apply(row);
                }
                nextUntilMillis = 0;
            } else if (nextUntilMillis == 0) {
                nextSetpointWatts = block.setpointWatts()[row];
                nextUntilMillis = untilMillis + block.holdMillis()[row];
            } else if (Arrivals.proposedMillis(slice, row) > untilMillis) {
                nextUntilMillis = Math.min(nextUntilMillis, Arrivals.proposedMillis(slice, row));
            }
        }
    }

    private void add(Block block, int row, double arrivalMillis) {
        boolean follows = block.report()[row] == Block.RECORD
                && arrivalMillis >= lastEndMillis
                && arrivalMillis <= lastEndMillis + Arrivals.HANDOVER_MILLIS;
        long startMillis = follows ? Math.max(untilMillis, (long) arrivalMillis) : (long) arrivalMillis;
        lastEndMillis = Arrivals.endMillis(block, row, arrivalMillis);
        if (state == State.FALLING && startMillis >= untilMillis) {
            fall(startMillis);
        } else if (state == State.UNKNOWN || !follows) {
            finish();
            untilMillis = startMillis;
            setpointWatts = block.setpointWatts()[row];
            milliwatts = block.deliveredWatts()[row] * 1_000L;
            aimMilliwatts = milliwatts;
            sink.change(startMillis, milliwatts);
        }
        state = State.STEERED;
        aim(startMillis, block.setpointWatts()[row]);
        long fromMillis = untilMillis;
        long endMillis = Math.max(fromMillis + 1, (long) arrivalMillis + block.inForceMillis()[row]);
        long metered = block.deliveredWatts()[row] * 1_000L * block.inForceMillis()[row];
        long missMilliwatts = (metered - advance(endMillis)) / (endMillis - fromMillis);
        sink.change(fromMillis, missMilliwatts);
        sink.change(endMillis, -missMilliwatts);
    }

    boolean isFalling() {
        return state == State.FALLING;
    }

    /** No record follows. */
    void finish() {
        if (state == State.FALLING) {
            fall(Arrays.stream(comingAt, 0, coming).max().orElse(untilMillis));
        } else if (state == State.STEERED && nextUntilMillis > untilMillis) {
            sink.unmetered(untilMillis, nextUntilMillis, nextSetpointWatts * 1_000L);
        }
        sink.change(untilMillis, -milliwatts);
        milliwatts = 0;
        coming = 0;
        state = State.UNKNOWN;
    }

    private void fall(long toMillis) {
        fallPaidTo.accept(advance(toMillis) / 1_000);
    }

    private void aim(long atMillis, int watts) {
        if (watts == setpointWatts && (watts != 0 || aimMilliwatts == 0)) {
            return;
        }
        double changeWatts = (double) watts - setpointWatts;
        setpointWatts = watts;
        if (coming + StepResponse.PARTS > comingAt.length) {
            comingAt = Arrays.copyOf(comingAt, 2 * comingAt.length);
            comingMilliwatts = Arrays.copyOf(comingMilliwatts, comingAt.length);
        }
        long wanted = Math.round(response.gain() * watts * 1_000);
        for (int part = 0; part < StepResponse.PARTS; part++) {
            comingAt[coming] = atMillis + Math.round(response.delayMillis(part, changeWatts));
            comingMilliwatts[coming] = (wanted - aimMilliwatts) / (StepResponse.PARTS - part);
            aimMilliwatts += comingMilliwatts[coming++];
        }
    }

    /** Moves the model on, and gives its energy on the way in microjoules. */
    private long advance(long toMillis) {
        long energy = milliwatts * (toMillis - untilMillis);
        int left = 0;
        for (int i = 0; i < coming; i++) {
            if (comingAt[i] <= toMillis) {
                sink.change(comingAt[i], comingMilliwatts[i]);
                milliwatts += comingMilliwatts[i];
                energy += comingMilliwatts[i] * (toMillis - comingAt[i]);
            } else {
                comingAt[left] = comingAt[i];
                comingMilliwatts[left++] = comingMilliwatts[i];
            }
        }
        coming = left;
        untilMillis = toMillis;
        return energy;
    }
}
