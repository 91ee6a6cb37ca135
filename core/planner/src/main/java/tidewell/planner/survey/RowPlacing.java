package tidewell.planner.survey;

import java.util.Arrays;
import java.util.BitSet;
import tidewell.planner.estimate.LinkEstimate;
import tidewell.planner.estimate.Makers;

/**
 * Keeps up what time alone changes in a row: whether the unit is steered, and what its budget, its maker and its link's
 * record allow. Each row has a time until which that stands, and a survey goes back only to the rows that are past it.
 */
public final class RowPlacing {
    private static final int TIMED_FLAGS =
            UnitTable.RENEWABLE | UnitTable.IN_BUDGET | UnitTable.LOCKED | UnitTable.ON_PROBATION;

    /** A move leaves the unit enough of its budget for a renewal. */
    private static final int COMMANDS_TO_MOVE = 2;

    /** One that could be left out also leaves enough for one that cannot. */
    private static final int COMMANDS_WHILE_SAVING = 3;

    private final UnitTable table;
    private final Makers makers;
    private final BitSet quietMakers = new BitSet();
    private final BitSet expired = new BitSet();

    /** The rows whose flags depend on whether {@link #saving}. */
    private final BitSet lowOnCommands = new BitSet();

    private double[] standsUntilSeconds = {};
    private boolean saving;

    RowPlacing(UnitTable table, Makers makers) {
        this.table = table;
        this.makers = makers;
    }

    void grow(int room) {
        standsUntilSeconds = Arrays.copyOf(standsUntilSeconds, room);
    }

    double touch(int slot) {
        return standsUntilSeconds[slot];
    }

    /**
     * A few quick units would spend all their commands on small corrections, and have none for the next target or loss.
     * It holds from the next {@link #advance} on. See journal/decisions/a-command-in-reserve.md.
     */
    public void saveCommands(boolean save) {
        if (save != saving) {
            saving = save;
            for (int slot = lowOnCommands.nextSetBit(0); slot >= 0; slot = lowOnCommands.nextSetBit(slot + 1)) {
                standsUntilSeconds[slot] = Double.NEGATIVE_INFINITY;
            }
        }
    }

    /** Leaves just the units within reach steered, and their rows right for this time. */
    void advance(double nowSeconds, double listenedSeconds) {
        if (hasAMakerGoneQuiet()) {
            Arrays.fill(standsUntilSeconds, Double.NEGATIVE_INFINITY);
        }
        int rows = table.rows();
        BitSet steered = table.with(UnitTable.STEERED);
        for (int slot = steered.nextClearBit(0); slot < rows; slot = steered.nextClearBit(slot + 1)) {
            if (isWithinReach(slot, listenedSeconds)) {
                steer(slot, nowSeconds);
            }
        }
        for (int slot = nextPast(0, rows, nowSeconds); slot < rows; slot = nextPast(slot + 1, rows, nowSeconds)) {
            if (isWithinReach(slot, listenedSeconds)) {
                steer(slot, nowSeconds);
            } else {
                release(slot);
            }
        }
        followExpired(nowSeconds);
    }

    private int nextPast(int fromSlot, int rows, double nowSeconds) {
        double[] seconds = standsUntilSeconds;
        int slot = fromSlot;
        while (slot < rows && seconds[slot] > nowSeconds) {
            slot++;
        }
        return slot;
    }

    private boolean hasAMakerGoneQuiet() {
        boolean any = false;
        for (int maker = 0; (makers.isAnyQuiet() || !quietMakers.isEmpty()) && maker < makers.count(); maker++) {
            any |= makers.isQuiet(maker) && !quietMakers.get(maker);
            quietMakers.set(maker, makers.isQuiet(maker));
        }
        return any;
    }

    private boolean isWithinReach(int slot, double listenedSeconds) {
        return table.isAnswering(slot, listenedSeconds) && !table.is(slot, UnitTable.DEAF);
    }

    /** These are steered though they are out of reach, until the next {@link #advance}. */
    void steerBlind(Slots slots, double nowSeconds) {
        for (int i = 0; i < slots.count(); i++) {
            steer(slots.get(i), nowSeconds);
        }
        followExpired(nowSeconds);
    }

    private void steer(int slot, double nowSeconds) {
        table.reflag(slot, TIMED_FLAGS | UnitTable.STEERED, timedFlags(slot, nowSeconds) | UnitTable.STEERED);
        if (nowSeconds >= table.seconds(slot, UnitTable.ENOUGH_UNTIL)) {
            expired.set(slot);
        }
    }

    private void release(int slot) {
        table.reflag(slot, UnitTable.STEERED, 0);
        standsUntilSeconds[slot] = Double.POSITIVE_INFINITY;
    }

    private void followExpired(double nowSeconds) {
        table.forEach(expired, unit -> table.follow(unit, nowSeconds));
        expired.clear();
    }

    /** For a row that has been taken out of the totals, and written. */
    void place(int slot, double nowSeconds) {
        table.putFlags(slot, TIMED_FLAGS, timedFlags(slot, nowSeconds));
    }

    /** For a row that is in the totals, and whose times alone have changed. */
    void retime(int slot, double nowSeconds) {
        table.reflag(slot, TIMED_FLAGS, timedFlags(slot, nowSeconds));
    }

    /** Also notes how long they stand. */
    private int timedFlags(int slot, double nowSeconds) {
        double paidSeconds = table.seconds(slot, UnitTable.COMMANDS_PAID_UNTIL);
        double renewableSeconds = LinkEstimate.sparesFromSeconds(paidSeconds, 1);
        double ampleSeconds = LinkEstimate.sparesFromSeconds(paidSeconds, COMMANDS_WHILE_SAVING);
        double movableSeconds = saving ? ampleSeconds : LinkEstimate.sparesFromSeconds(paidSeconds, COMMANDS_TO_MOVE);
        lowOnCommands.set(slot, nowSeconds < ampleSeconds);
        double changeSeconds = table.seconds(slot, UnitTable.CHANGE_FROM);
        double trustedSeconds = table.seconds(slot, UnitTable.TRUSTED_FROM);
        boolean outOfReach =
                table.is(slot, UnitTable.DEAF) || quietMakers.get((int) table.value(slot, UnitTable.MAKER));
        double untilSeconds = outOfReach
                ? Double.NEGATIVE_INFINITY
                : Math.min(table.seconds(slot, UnitTable.ANSWERS_UNTIL), table.seconds(slot, UnitTable.ENOUGH_UNTIL));
        int flags = UnitTable.RENEWABLE | UnitTable.IN_BUDGET;
        if (nowSeconds < movableSeconds) {
            flags = nowSeconds < renewableSeconds ? 0 : UnitTable.RENEWABLE;
            untilSeconds = Math.min(untilSeconds, flags == 0 ? renewableSeconds : movableSeconds);
        }
        if (nowSeconds < changeSeconds) {
            flags |= UnitTable.LOCKED;
            untilSeconds = Math.min(untilSeconds, changeSeconds);
        }
        if (nowSeconds < trustedSeconds) {
            flags |= UnitTable.ON_PROBATION;
            untilSeconds = Math.min(untilSeconds, trustedSeconds);
        }
        standsUntilSeconds[slot] = untilSeconds;
        return flags;
    }
}
