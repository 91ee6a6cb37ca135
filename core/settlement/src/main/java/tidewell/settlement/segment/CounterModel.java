package tidewell.settlement.segment;

import tidewell.protocol.Counted;

/**
 * Predicts a unit's counters from its records. A record starts as the last one ended, or else as far after it as their
 * proposals say. The mean gives up less down, so only what reversed within the record, and the fall, are news.
 * A doubt is the same share of the energy as the last was.
 */
final class CounterModel {
    private static final int FIRST_MARKS = (1 << Counted.FIRST_MARK_BITS) - 1;

    private final Coder coder;
    private final Block block;
    private final int[] millis;
    private final boolean hasDoubts;

    /** {@code millis} says when each revision was proposed. */
    CounterModel(Coder coder, Block block, int[] millis, boolean hasDoubts) {
        this.hasDoubts = hasDoubts;
        this.coder = coder;
        this.block = block;
        this.millis = millis;
    }

    /** The rows of one unit, once their records are known. */
    void code(int from, int to) {
        int last = -1;
        for (int row = from; row < to; row++) {
            if (block.report()[row] != Block.NO_RECORD) {
                boolean follows = last >= 0 && block.report()[row] == Block.RECORD;
                Counted counted = codeRow(row, follows ? last : -1);
                if (hasDoubts && counted.isPresent()) {
                    counted = codeDoubt(
                            counted,
                            block.counters().get(row),
                            last < 0 ? Counted.NONE : block.counters().get(last));
                }
                block.counters().set(row, counted);
                last = counted.isPresent() ? row : -1;
            }
        }
    }

    /** @param last the row of the record before it in the same boot, or -1 if there is none with counters */
    private Counted codeRow(int row, int last) {
        Counted given = block.counters().get(row);
        int marks = coder.code(Contexts.MARKS + (last < 0 ? 0 : 1), given.marks() & FIRST_MARKS);
        if (marks == 0) {
            return Counted.NONE;
        }
        int start = given.startClockMillis();
        boolean afterGap = true;
        if (last < 0) {
            start = coder.code(Contexts.FIRST_START, start);
        } else {
            int lastStart = block.counters().get(last).startClockMillis();
            int lastEnd = lastStart + block.inForceMillis()[last];
            int proposed = lastStart + millis[block.revision()[row]] - millis[block.revision()[last]];
            afterGap = coder.code(Contexts.GAP + (proposed - lastEnd > 250 ? 1 : 0), start == lastEnd ? 0 : 1) != 0;
            start = afterGap ? coder.code(Contexts.START, start, proposed) : lastEnd;
        }
        int fallUp = coder.code(Contexts.FALL + (afterGap ? 1 : 0), given.fallUpJoules());
        int fallDown = coder.code(Contexts.FALL + (afterGap ? 1 : 0), given.fallDownJoules());
        int watts = block.deliveredWatts()[row];
        boolean up = watts >= 0;
        int against = coder.code(Contexts.AGAINST + turn(row, last), up ? given.downJoules() : given.upJoules());
        int net = (int) ((Math.abs((long) watts) * block.inForceMillis()[row] + 500) / 1_000);
        int with = coder.code(
                Contexts.WITH + Math.clamp(block.inForceMillis()[row] / 2_500, 0, 3),
                up ? given.upJoules() : given.downJoules(),
                against + net);
        return new Counted(marks, start, up ? with : against, up ? against : with, fallUp, fallDown);
    }

    private Counted codeDoubt(Counted first, Counted given, Counted last) {
        int laterMarks = coder.code(
                Contexts.LATER_MARKS + (last.statesDoubt() ? 1 : 0), given.marks() >>> Counted.FIRST_MARK_BITS);
        var known = new Counted(
                first.marks() | laterMarks << Counted.FIRST_MARK_BITS,
                first.startClockMillis(),
                first.upJoules(),
                first.downJoules(),
                first.fallUpJoules(),
                first.fallDownJoules());
        if (!known.statesDoubt()) {
            return known;
        }
        double share = (double) last.doubtJoules() / (double) Math.max(1, last.grossJoules());
        int doubt = coder.code(Contexts.DOUBT + (last.doubtJoules() == 0 ? 0 : 1), given.doubtJoules(), (int)
                Math.round(Math.min(share, 1) * (double) known.grossJoules()));
        return known.stating(doubt);
    }

    /** How likely the power is to have had both signs: not, by noise around zero, or by a reversal. */
    private int turn(int row, int last) {
        int before = last < 0 ? 0 : Integer.signum(block.setpointWatts()[last]);
        int now = Integer.signum(block.setpointWatts()[row]);
        return now == 0 ? 1 : before == 0 ? 2 : before == now ? 0 : 3;
    }
}
