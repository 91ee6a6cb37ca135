package tidewell.settlement.statement;

import java.util.ArrayList;
import java.util.List;
import tidewell.protocol.Commanding;
import tidewell.protocol.Counted;

/**
 * What one unit's records leave open. It is told of them in order, as {@link UnitPower} draws them, and passes each
 * doubt on twice: as power for the pool's bounds, and as energy for the owner's.
 */
final class UnitDoubt {
    /** A unit that has been left to itself is taken to hold its power for this long, and then to be at its baseline. */
    private static final int FALL_MILLIS = 3_000;

    /** From an agent's last note to a trip. It is asked for one about every 500 ms. */
    private static final int UNNOTED_MILLIS = 750;

    /** A modelled fall is in doubt as a whole, and by this long of the power that it began with at least. */
    private static final int LEAST_FALL_MILLIS = 300;

    /** Counters are split by sign only every 500 ms, so at a reversal about this long of the smaller setpoint cancels. */
    private static final int CANCELLED_MILLIS = 100;

    /** The same for a unit that swings past zero, as a time of the setpoint before. */
    private static final int RUNG_MILLIS = 5;

    /** Less is the usual jitter of commits and links. */
    private static final int LEAST_LATE_MILLIS = 300;
    /** Doubts add up, though steps up and down mostly cancel. So this share of each is enough. */
    private static final double LATE_SHARE = 0.5;
    /** A link that has been slow may still be so for this long. */
    private static final int SLOW_FOR_MILLIS = 120_000;

    /** A fall that gives less than this share of its first power in the counted time is over by then. */
    private static final double QUICK_FALL_SHARE = 0.2;

    private static final int ROOT_STEPS = 64;

    /** The power that a fall began with is only estimated. */
    private static final double FALL_MARGIN = 1.5;

    /** The unit may have given anything from nothing to this power, until then. */
    private record Possible(long watts, long untilMillis) {}

    private final UnitPower.Sink sink;
    private final RecentPay recent = new RecentPay();
    private final List<Possible> possible = new ArrayList<>();
    /** All before this has been passed on. */
    private long settledMillis;

    private Command.Payee payee = (_, _) -> {};

    /** The most that it can have moved in its records so far, less what is in doubt. A stated doubt may be of any of them. */
    private long undoubtedWattMillis;

    /** The last record was open when the unit tripped, and the unit notes each command that it applies. */
    private boolean trippedWithNotes;

    /** How late the last command was at least, and how much later all of its run may have been. */
    private long lateMillis;

    private long laterMillis;
    private long slowUntilMillis;

    UnitDoubt(UnitPower.Sink sink) {
        this.sink = sink;
    }

    /**
     * @param fromMillis where the fall before it began, or else the record
     * @param paidInFull false if the record is paid less than it says, or by a mean that its counters deny
     */
    void recorded(Command command, long fromMillis, long startMillis, long endMillis, boolean paidInFull) {
        settle(startMillis);
        possible.clear();
        settledMillis = endMillis;
        payee = command.payee();
        Counted counted = command.counted();
        trippedWithNotes = counted.isCutShort() && !counted.isAsLastHeard();
        Energy shown = command.shown();
        undoubtedWattMillis +=
                command.mostWattMillis((double) Math.max(endMillis - fromMillis, command.inForceMillis()));
        long askedWattMillis = Math.abs((long) command.setpointWatts()) * command.inForceMillis();
        long allWattMillis = Math.max(askedWattMillis, shown.wattMillis(1) + shown.wattMillis(-1));
        long wattMillis = !paidInFull || (counted.isBridged() && !counted.statesDoubt())
                ? Math.min(allWattMillis, command.mostWattMillis(command.inForceMillis() + (double) FALL_MILLIS))
                : Math.min(counted.knownDoubtJoules().orElse(0) * 1_000, undoubtedWattMillis);
        undoubtedWattMillis = Math.max(0, undoubtedWattMillis - wattMillis);
        if (wattMillis > 0) {
            eitherWay(wattMillis, fromMillis, endMillis);
            for (int sign = -1; sign <= 1; sign += 2) {
                payee.mayBeLess(sign * Math.min(wattMillis, shown.wattMillis(sign)));
                payee.mayBeMore(sign * wattMillis);
            }
        }
        if (paidInFull && counted.statesDoubt()) {
            recent.doubt(wattMillis - shown.wattMillis(1) - shown.wattMillis(-1), sink);
        }
        recent.add(command, fromMillis, endMillis, wattMillis);
    }

    /**
     * Without counters, a run of records is dated by its promptest command. If the run before it ended late, all of this
     * one may be as late, and each step then came later than it is drawn.
     *
     * @param inRun the record began as the one before it ended
     */
    void stepped(Arrivals.Dated dated, boolean inRun, long watts) {
        long startMillis = (long) dated.startMillis();
        long shownMillis = startMillis - dated.command().proposedMillis();
        if (dated.anchored() || startMillis > slowUntilMillis) {
            laterMillis = 0;
        } else if (!inRun) {
            laterMillis = Math.max(0, lateMillis + laterMillis - shownMillis);
        }
        lateMillis = shownMillis;
        if (shownMillis >= LEAST_LATE_MILLIS) {
            slowUntilMillis = startMillis + SLOW_FOR_MILLIS;
        }
        if (laterMillis >= LEAST_LATE_MILLIS) {
            long milliwatts = Math.round(LATE_SHARE * 1e3 * (double) watts);
            sink.doubt(startMillis, startMillis + laterMillis, Math.max(0, milliwatts), Math.max(0, -milliwatts));
        }
    }

    /** The setpoint changed, and what the unit gave both ways may have cancelled within its record. */
    void changed(Command command, int fromWatts, int toWatts, StepResponse response) {
        if ((long) fromWatts * toWatts > 0 || fromWatts == 0) {
            return;
        }
        long smallerWatts = Math.min(Math.abs((long) fromWatts), Math.abs((long) toWatts));
        long wattMillis = command.hasSoundCounters()
                ? smallerWatts * CANCELLED_MILLIS + Math.abs((long) fromWatts) * RUNG_MILLIS
                : Math.round(Math.abs((double) fromWatts) * response.lagMillis());
        command.payee().mayBeMore(wattMillis);
        command.payee().mayBeMore(-wattMillis);
    }

    /**
     * It may have been applied, unless the unit's notes show that it was not.
     *
     * @param falling the unit's last record had run out
     */
    void unheard(Arrivals.Dated dated, boolean falling) {
        Command command = dated.command();
        if ((trippedWithNotes && dated.isFollowedByRecord()) || (falling && dated.beforeNotedFall())) {
            return;
        }
        settle(command.proposedMillis());
        payee = command.payee();
        possible.add(new Possible(
                command.setpointWatts(),
                command.proposedMillis() + Arrivals.LATEST_ARRIVAL_MILLIS + command.holdMillis() + FALL_MILLIS));
    }

    /** No record or fall takes up where this record ended, with the unit at about this power. */
    void brokeOff(Command command, long endMillis, long watts) {
        Counted counted = command.counted();
        long millis = counted.isAsLastHeard()
                ? Math.max(0, command.holdMillis() - command.inForceMillis()) + FALL_MILLIS
                : counted.isCutShort() ? UNNOTED_MILLIS : FALL_MILLIS;
        possible.add(new Possible(watts, endMillis + Math.min(millis, FALL_MILLIS)));
        possible.add(new Possible(command.setpointWatts(), endMillis + millis));
    }

    /** A fall from this power was paid by the model. At each instant the bounds reach to none of it, however long it is drawn. */
    void modelledFall(List<Outline.Level> drawn, long wattMillis, long watts, long fromMillis, long toMillis) {
        long millis = Math.min(toMillis - fromMillis, FALL_MILLIS);
        long leastWattMillis = watts * Math.min(millis, LEAST_FALL_MILLIS);
        long doubtWattMillis = Math.abs(wattMillis) > Math.abs(leastWattMillis) ? wattMillis : leastWattMillis;
        long evenMilliwatts = eitherWay(Math.abs(doubtWattMillis), fromMillis, fromMillis + millis);
        for (Outline.Level level : drawn) {
            long evenUntilMillis = Math.clamp(fromMillis + millis, level.fromMillis(), level.toMillis());
            towardsZero(level.milliwatts(), evenMilliwatts, level.fromMillis(), evenUntilMillis);
            towardsZero(level.milliwatts(), 0, evenUntilMillis, level.toMillis());
        }
        payee.mayBeLess(wattMillis);
        payee.mayBeMore(doubtWattMillis);
    }

    /**
     * Counters have only the start of a fall. Of the falls from this power that give so much in that time, one that fades
     * by a constant share has the longest remainder.
     *
     * @param watts the last record's mean, which is too low if the unit was still rising
     * @param modelWatts where the model has it at that record's end
     * @param fromMillis when it began
     */
    void countedFall(long watts, long modelWatts, long wattMillis, long fromMillis, long toMillis) {
        int countedMillis = Commanding.LONGEST_HOLD_MILLIS;
        long firstWatts = Math.abs(modelWatts) > Math.abs(watts) ? modelWatts : watts;
        double share = firstWatts == 0 ? 0 : Math.min(1, (double) wattMillis / (double) firstWatts / countedMillis);
        if (share < QUICK_FALL_SHARE) {
            return;
        }
        // What is left of the power after the counted time: the root of (1 - left) / -ln(left) = share.
        double left = 0;
        for (int step = 0; step < ROOT_STEPS; step++) {
            left = StrictMath.exp((left - 1) / share);
        }
        double milliwatts = FALL_MARGIN * 1e3 * (double) wattMillis / countedMillis * left;
        for (long millis = fromMillis + countedMillis;
                millis < toMillis && Math.abs(milliwatts) >= 1_000;
                millis += countedMillis) {
            long endMillis = Math.min(toMillis, millis + countedMillis);
            long rounded = Math.round(milliwatts);
            sink.doubt(millis, endMillis, Math.max(0, -rounded), Math.max(0, rounded));
            payee.mayBeMore(rounded * (endMillis - millis) / 1_000);
            milliwatts *= left;
        }
    }

    /** A fall from this power was paid as far as it had been noted before a trip. */
    void notedFall(long watts, long fromMillis) {
        possible.add(new Possible(watts, fromMillis + UNNOTED_MILLIS));
    }

    /** No record follows soon. */
    void rest() {
        settle(Long.MAX_VALUE);
        recent.clear();
        settledMillis = 0;
        trippedWithNotes = false;
    }

    /** Doubts as much of this power as is not in doubt already. */
    private void towardsZero(long milliwatts, long doubtedMilliwatts, long fromMillis, long toMillis) {
        sink.doubt(
                fromMillis,
                toMillis,
                Math.max(0, milliwatts - doubtedMilliwatts),
                Math.max(0, -milliwatts - doubtedMilliwatts));
    }

    /** Spreads the doubt evenly, and gives its power in milliwatts. */
    private long eitherWay(long wattMillis, long fromMillis, long toMillis) {
        long millis = Math.max(1, toMillis - fromMillis);
        long milliwatts = Math.ceilDiv(wattMillis * 1_000, millis);
        sink.doubt(fromMillis, fromMillis + millis, milliwatts, milliwatts);
        return milliwatts;
    }

    /** Passes on the most that was possible in each direction, until this time. */
    private void settle(long untilMillis) {
        while (!possible.isEmpty() && settledMillis < untilMillis) {
            long endMillis = untilMillis;
            long lowWatts = 0;
            long highWatts = 0;
            for (Possible each : possible) {
                endMillis = Math.min(endMillis, Math.max(settledMillis, each.untilMillis()));
                lowWatts = Math.min(lowWatts, each.watts());
                highWatts = Math.max(highWatts, each.watts());
            }
            sink.doubt(settledMillis, endMillis, -lowWatts * 1_000, highWatts * 1_000);
            payee.mayBeMore(lowWatts * (endMillis - settledMillis));
            payee.mayBeMore(highWatts * (endMillis - settledMillis));
            settledMillis = endMillis;
            possible.removeIf(each -> each.untilMillis() <= settledMillis);
        }
        settledMillis = Math.max(settledMillis, untilMillis);
    }
}
