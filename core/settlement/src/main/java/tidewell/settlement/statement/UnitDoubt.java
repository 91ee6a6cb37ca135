package tidewell.settlement.statement;

import java.util.ArrayList;
import java.util.List;
import tidewell.protocol.Commanding;
import tidewell.protocol.Counted;
import tidewell.settlement.segment.RecordLimits;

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
    static final int LEAST_FALL_MILLIS = 300;

    /** The usual time for which a meter's register keeps a sample. */
    private static final int REFRESH_MILLIS = 1_000;

    /** Less is the usual jitter of commits and links. */
    private static final int LEAST_LATE_MILLIS = 300;
    /** Doubts add up, though steps up and down mostly cancel. So this share of each is enough. */
    private static final double LATE_SHARE = 0.5;
    /** A link that has been slow may still be so for this long. */
    private static final int SLOW_FOR_MILLIS = 120_000;

    /** Of its two ratings together. A mean under this may be its meter's noise. */
    private static final double NOISE_SHARE = 0.01;

    /** Calibrated, of the same. It makes no energy, but one large meter's can be more than a small pool's band. */
    private static final double METER_NOISE_SHARE = 0.001;

    /** The unit may have given anything from nothing to this power, until then. */
    private record Possible(long watts, long untilMillis) {}

    private final UnitPower.Sink sink;
    private final SlowFall slow = new SlowFall();
    private final Turns turns;
    private LeftOver leftOver = new LeftOver();
    private final LaterDoubts later;
    private final List<Possible> possible = new ArrayList<>();
    /** All before this has been passed on. */
    private long settledMillis;

    private Command.Payee payee = (_, _) -> {};

    /** The last record was open when the unit tripped, and the unit notes each command that it applies. */
    private boolean trippedWithNotes;

    /** How late the last command was at least, and how much later all of its run may have been. */
    private long lateMillis;

    private long laterMillis;
    private long slowUntilMillis;
    private int readLateMillis;
    // Of the last record, however long ago.
    private int lastSetpointWatts;
    private int lastUnaskedWatts;
    private long lastEndMillis;
    private long lastPulseWattMillis;
    private long lastAskedWattMillis;
    private int lastInForceMillis;
    private int earlierSetpointWatts;

    UnitDoubt(UnitPower.Sink sink, LaterDoubts later) {
        this.later = later;
        this.sink = sink;
        turns = new Turns(sink);
    }

    /**
     * @param fromMillis where the fall before it began, or else the record
     * @param paidInFull false if the record is paid less than it says, or by a mean that its counters deny
     */
    void recorded(Command command, long fromMillis, long startMillis, long endMillis, boolean paidInFull) {
        long pulseWattMillis =
                Math.max(sampledPulseWattMillis(command, startMillis), sampledPeakWattMillis(command, startMillis));
        unaskedAround(command, startMillis);
        earlierSetpointWatts = startMillis - lastEndMillis > FALL_MILLIS ? 0 : lastSetpointWatts;
        lastSetpointWatts = command.setpointWatts();
        lastInForceMillis = command.inForceMillis();
        lastEndMillis = endMillis;
        sink.noise(fromMillis, endMillis, METER_NOISE_SHARE * command.spanWatts());
        leftOver.recorded(command, startMillis, endMillis, sink);
        settle(startMillis);
        slow.endAt(startMillis, sink);
        slow.recorded(command);
        possible.clear();
        turns.knownFrom(startMillis);
        settledMillis = endMillis;
        payee = command.payee();
        Counted counted = command.counted();
        readLateMillis = counted.lateMillis();
        trippedWithNotes = counted.isCutShort() && !counted.isAsLastHeard();
        Energy shown = command.shown();
        long wattMillis = ownDoubtWattMillis(command, paidInFull) + pulseWattMillis;
        long moreWattMillis = wattMillis + later.takeMore(command);
        if (moreWattMillis > 0) {
            eitherWay(moreWattMillis, fromMillis, endMillis);
        }
        for (int sign = -1; sign <= 1; sign += 2) {
            long own = Math.min(wattMillis, shown.wattMillis(sign));
            long doubtedLater = Math.min(shown.wattMillis(sign) - own, later.take(command, sign));
            payee.mayBeLess(sign * (own + doubtedLater));
            payee.mayBeMore(sign * moreWattMillis);
            if (doubtedLater > 0) {
                towardsZero(sign * Math.ceilDiv(doubtedLater * 1_000, endMillis - fromMillis), fromMillis, endMillis);
            }
        }
    }

    /** A meter that samples a brief load shows it until its next refresh, and so in the record of the zero that ends it. */
    private long sampledPulseWattMillis(Command command, long startMillis) {
        boolean byReadings = command.counted().lateMillis() > 0 || command.doubtOfRecordsWattMillis() > 0;
        long wattMillis = byReadings && command.setpointWatts() == 0 ? lastPulseWattMillis : 0;
        // What the load can really have given is in no doubt.
        wattMillis = Math.clamp(command.shown().grossWattMillis() - lastAskedWattMillis, 0, wattMillis);
        lastAskedWattMillis = Math.abs((long) command.setpointWatts()) * command.inForceMillis();
        boolean fromRest = lastSetpointWatts == 0 || startMillis - lastEndMillis > FALL_MILLIS;
        lastPulseWattMillis = fromRest
                ? Math.abs((long) command.setpointWatts()) * Math.max(0, REFRESH_MILLIS - command.inForceMillis())
                : 0;
        return wattMillis;
    }

    /**
     * The same for a brief setpoint that lay beyond both its neighbours, which the meter may also miss. Where readings only
     * stand in for a counter, the agent finds that error.
     */
    private long sampledPeakWattMillis(Command command, long startMillis) {
        boolean onlyReadings =
                command.counted().lateMillis() > 0 && !command.counted().isBridged();
        if (!onlyReadings || lastInForceMillis >= REFRESH_MILLIS || startMillis - lastEndMillis > REFRESH_MILLIS) {
            return 0;
        }
        int watts = command.setpointWatts();
        long beyondWatts = (long) lastSetpointWatts
                - Math.clamp(
                        lastSetpointWatts,
                        Math.min(earlierSetpointWatts, watts),
                        Math.max(earlierSetpointWatts, watts));
        return Math.abs(beyondWatts) * Math.max(lastInForceMillis, REFRESH_MILLIS - lastInForceMillis);
    }

    private static long ownDoubtWattMillis(Command command, boolean paidInFull) {
        long wattMillis = command.doubtOfRecordsWattMillis();
        if (!paidInFull || (command.counted().isBridged() && !command.counted().statesDoubt())) {
            long askedWattMillis = Math.abs((long) command.setpointWatts()) * command.inForceMillis();
            wattMillis = Math.min(
                    Math.max(askedWattMillis, command.shown().grossWattMillis()),
                    command.mostWattMillis(command.inForceMillis() + (double) FALL_MILLIS));
        }
        return command.doubtsBeyondItself() ? Math.min(wattMillis, LaterDoubts.mostOwnWattMillis(command)) : wattMillis;
    }

    /** Power that a record shows under a zero, and that is no fall, may have lasted through any uncounted time on either side. */
    private void unaskedAround(Command command, long startMillis) {
        long gapMillis = startMillis - lastEndMillis;
        boolean unasked = command.setpointWatts() == 0
                && (lastSetpointWatts == 0 || gapMillis > FALL_MILLIS)
                && command.inForceMillis() >= Turns.UNCOUNTED_MILLIS
                && Math.abs((long) command.deliveredWatts())
                        > NOISE_SHARE * RecordLimits.ratedWatts(command.spanWatts());
        int watts = unasked ? command.deliveredWatts() : 0;
        boolean counts = command.counted().hasCounters();
        if (settledMillis > 0 && gapMillis > (counts ? Commanding.LONGEST_HOLD_MILLIS : Arrivals.HANDOVER_MILLIS)) {
            // Counters show how the last one went on.
            for (int each : new int[] {watts, counts ? 0 : lastUnaskedWatts}) {
                if (each != 0) {
                    mayHaveGiven(each, startMillis);
                }
            }
        }
        lastUnaskedWatts = watts;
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

    /**
     * Nothing dates this record's counter, so its step may have come sooner than it is drawn. But no battery follows a
     * command before it has come.
     */
    void steppedUndated(Command command, long startMillis, double watts, StepResponse response) {
        long millis = Math.min(command.counted().mostLateMillis(), Math.round(response.deadMillis()));
        long milliwatts = Math.round(1e3 * watts / StepResponse.PARTS);
        for (int part = 0; part < StepResponse.PARTS; part++) {
            long atMillis = startMillis + Math.round(response.delayMillis(part, watts));
            sink.doubt(atMillis - millis, atMillis, Math.max(0, -milliwatts), Math.max(0, milliwatts));
        }
    }

    /** The setpoint changed, and what the unit gave both ways may have cancelled within its record. */
    void changed(Command command, long atMillis, int fromWatts, int toWatts, ResponseFit.Result fit) {
        turns.changed(command, atMillis, fromWatts, toWatts, fit);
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
        mayHaveGiven(
                command.setpointWatts(),
                command.proposedMillis() + Arrivals.LATEST_ARRIVAL_MILLIS + command.holdMillis() + FALL_MILLIS);
    }

    /** No record or fall takes up where this record ended, with the unit at about this power. */
    void brokeOff(Command command, long endMillis, long watts) {
        Counted counted = command.counted();
        long millis = counted.isAsLastHeard()
                ? Math.max(0, command.holdMillis() - command.inForceMillis()) + FALL_MILLIS
                : counted.isCutShort() ? UNNOTED_MILLIS : FALL_MILLIS;
        mayHaveGiven(watts, endMillis + Math.min(millis, FALL_MILLIS));
        mayHaveGiven(command.setpointWatts(), endMillis + millis);
        if (!counted.isCutShort()) {
            slow.unseen(watts * FALL_MILLIS, endMillis + FALL_MILLIS);
        }
    }

    /**
     * A fall from this power was paid by the model. At each instant the bounds reach to none of it, however long it is drawn.
     *
     * @param paidTo bears the doubt, though later commands may have gone to another owner or quarter-hour
     */
    void modelledFall(
            Command.Payee paidTo,
            List<Outline.Level> drawn,
            long wattMillis,
            long watts,
            long fromMillis,
            long toMillis) {
        long millis = Math.min(toMillis - fromMillis, FALL_MILLIS);
        long leastWattMillis = watts * Math.min(millis, LEAST_FALL_MILLIS);
        long doubtWattMillis = Math.abs(wattMillis) > Math.abs(leastWattMillis) ? wattMillis : leastWattMillis;
        long moreMilliwatts = doubtWattMillis * 1_000 / Math.max(1, millis);
        sink.doubt(fromMillis, fromMillis + millis, Math.max(0, -moreMilliwatts), Math.max(0, moreMilliwatts));
        drawn.forEach(level -> towardsZero(level.milliwatts(), level.fromMillis(), level.toMillis()));
        paidTo.mayBeLess(wattMillis);
        paidTo.mayBeMore(doubtWattMillis);
        slow.unseen(wattMillis + doubtWattMillis, fromMillis);
    }

    /** @param modelWatts where the model has the unit as the fall begins */
    void countedFall(long modelWatts, long wattMillis, long fromMillis, long toMillis) {
        slow.counted(modelWatts, wattMillis, fromMillis, toMillis);
    }

    /** A fall from this power was paid as far as it had been noted before a trip. */
    void notedFall(long watts, long fromMillis) {
        mayHaveGiven(watts, fromMillis + UNNOTED_MILLIS);
    }

    /** Late readings would have shown it for that much longer. */
    private void mayHaveGiven(long watts, long untilMillis) {
        possible.add(new Possible(watts, untilMillis + readLateMillis));
        turns.mayHaveGiven(watts, untilMillis + readLateMillis);
    }

    /** No record follows soon. */
    void rest() {
        settle(Long.MAX_VALUE);
        slow.endAt(Long.MAX_VALUE, sink);
        leftOver = new LeftOver();
        settledMillis = 0;
        trippedWithNotes = false;
    }

    private void towardsZero(long milliwatts, long fromMillis, long toMillis) {
        sink.doubt(fromMillis, toMillis, Math.max(0, milliwatts), Math.max(0, -milliwatts));
    }

    /** Spreads the doubt evenly. */
    private void eitherWay(long wattMillis, long fromMillis, long toMillis) {
        long millis = Math.max(1, toMillis - fromMillis);
        long milliwatts = Math.ceilDiv(wattMillis * 1_000, millis);
        sink.doubt(fromMillis, fromMillis + millis, milliwatts, milliwatts);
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
