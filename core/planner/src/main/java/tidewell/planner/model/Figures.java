package tidewell.planner.model;

import java.util.List;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import tidewell.protocol.Award;

/**
 * A pool as the dispatcher believes it to be. Delivery and baseline are sums over answering units, and delivery is of
 * their readings, as {@code LiveDelivery} has it.
 *
 * @param uncoveredWatts the part of the worst failure domain's load that the rest could not take over in time. Above
 *     zero, the reserve is being spent
 * @param unread the answering units that delivery leaves out, since their readings cannot be true
 * @param unreadWatts the most that those may give or take together, with any silent ones whose load is not known to end,
 *     and what the ages of the readings leave in doubt
 * @param unheardBaseline once all of the pool's logs have told theirs
 * @param announced only in a pool's status, and once the log has it
 */
public record Figures(
        int units,
        int answering,
        long deliveredWatts,
        long baselineWatts,
        long heldWatts,
        Direction up,
        Direction down,
        List<Maker> makers,
        List<Suspect> suspects,
        long uncoveredWatts,
        int unread,
        long unreadWatts,
        Optional<UnheardBaseline> unheardBaseline,
        Optional<AnnouncedBaseline> announced) {
    private static final Direction NO_POWER = new Direction(0, 0, 0, 0, 0, 0, 0, 0);

    /** Of a planner that knows no unit. */
    public static final Figures NONE = new Figures(0, 0, 0, 0, 0, NO_POWER, NO_POWER, List.of(), List.of(), 0, 0, 0);

    /** Cover must last this long: half an hour's notice to trade energy, and the quarter-hour in which it comes. */
    public static final int COVER_MINUTES = Award.COVER_MINUTES;

    /** No more suspects than this are named here. {@code Planner.troubles} lists them all. */
    public static final int MAX_SUSPECTS = 20;

    /** A few units are always away, so a flag for any silent one would never go out. */
    private static final double LEAST_SHARE_ANSWERING = 0.9;

    /** Figures that say no more of the houses than their sum. */
    public Figures(
            int units,
            int answering,
            long deliveredWatts,
            long baselineWatts,
            long heldWatts,
            Direction up,
            Direction down,
            List<Maker> makers,
            List<Suspect> suspects,
            long uncoveredWatts,
            int unread,
            long unreadWatts) {
        this(
                units,
                answering,
                deliveredWatts,
                baselineWatts,
                heldWatts,
                up,
                down,
                makers,
                suspects,
                uncoveredWatts,
                unread,
                unreadWatts,
                Optional.empty(),
                Optional.empty());
    }

    /** Figures that name no suspect. */
    public Figures(
            int units,
            int answering,
            long deliveredWatts,
            long baselineWatts,
            long heldWatts,
            Direction up,
            Direction down,
            List<Maker> makers) {
        this(units, answering, deliveredWatts, baselineWatts, heldWatts, up, down, makers, List.of(), 0, 0, 0);
    }

    /** With what the inverters of unseen units may keep. That works against the power which is promised the other way. */
    public Figures beside(long keptUpWatts, long keptDownWatts) {
        return new Figures(
                units,
                answering,
                deliveredWatts,
                baselineWatts,
                heldWatts,
                up.less(keptDownWatts),
                down.less(keptUpWatts),
                makers,
                suspects,
                uncoveredWatts,
                unread,
                unreadWatts + Math.max(keptUpWatts, keptDownWatts),
                unheardBaseline,
                announced);
    }

    /**
     * As the operator of a pool with a lead sees them.
     *
     * @param unheardWatts the baselines of units that do not answer, which the declared one counts
     * @param errorWatts of the forecast. It may need power either way
     */
    public Figures declaring(long unheardWatts, long errorWatts, Optional<AnnouncedBaseline> ahead) {
        return new Figures(
                units,
                answering,
                deliveredWatts,
                baselineWatts + unheardWatts,
                heldWatts,
                up.less(errorWatts),
                down.less(errorWatts),
                makers,
                suspects,
                uncoveredWatts,
                unread,
                unreadWatts,
                unheardBaseline,
                ahead);
    }

    public Figures with(List<Maker> otherMakers) {
        return new Figures(
                units,
                answering,
                deliveredWatts,
                baselineWatts,
                heldWatts,
                up,
                down,
                otherMakers,
                suspects,
                uncoveredWatts,
                unread,
                unreadWatts,
                unheardBaseline,
                announced);
    }

    /** How many units' readings delivery is the sum of. */
    public int read() {
        return answering - unread;
    }

    /** So many units are silent or unread that the sums are not the pool's. */
    public boolean lacksManyUnits() {
        return lacksManyOf(units);
    }

    public boolean lacksManyOf(int expectedUnits) {
        return read() < LEAST_SHARE_ANSWERING * expectedUnits;
    }

    /** Units that the sums leave out may give more than this unread. */
    public boolean mayLack(double watts) {
        return unreadWatts > watts;
    }

    /** A unit that someone should look at. */
    public record Suspect(String unit, Trouble trouble) {}

    /** Worst first. */
    public enum Trouble {
        /** It takes no receipt, and will refuse commands once it is full. It is first, since the status has a finding for it. */
        RECORDS_PILE_UP,
        /** It is silent, and its inverter may still follow the last setpoint. */
        SETPOINT_KEPT,
        /** Two devices report under its name. Neither gets load. */
        NAME_SHARED,
        /** Its clock started again under the same boot id, so no command to it could be fenced. It gets none. */
        CLOCK_WENT_BACK,
        /** It has reported what cannot be true, such as a command that was never sent. It gets no load. */
        REPORTS_WRONG,
        /** The meter repeats one value. The unit gets no load. */
        METER_STUCK,
        /** The meter has the wrong sign or scale. The unit gets no load. */
        METER_WRONG,
        /** It acknowledges commands, and has stood still under a load that nothing else explains. */
        NOT_FOLLOWING,
        /** It reports, but commands do not reach it. */
        COMMANDS_LOST,
        /** Its reports are over 4 s old when they come. */
        REPORTS_LATE,
        /** It has metered too little, and has failed no exam. It is asked only for what it has metered. */
        UNTESTED,
        /** The meter shows more than was asked. The excess does not count as proof of a target. */
        METER_HIGH,
        /** Its inverter has no timer, and the pool's unfenced power leaves it no load. */
        NEVER_REVERTS,
        /** Its charge readings do not follow its meter, so its charge is reckoned instead. */
        CHARGE_STALE,
        /** Its reports have stopped. */
        SILENT,
        /** No leader is known to have had a report from it. */
        NEVER_HEARD,
        /** The desk has suspended it, so it answers and gets no load. */
        SUSPENDED
    }

    /**
     * What the pool can do one way. All are positive, but for firm and lasting power that an energy schedule exceeds.
     *
     * @param firmWatts what is left after losing the worst failure domain and random dropouts
     * @param reserveWatts headroom beyond the target in force
     * @param lastingWatts the firm power that the energy sustains for {@link #COVER_MINUTES}
     * @param inTimeWatts how far the answering units get from rest within the deadline
     * @param untestedWatts how much further they get if those that may prove to sleep, rest or be slow do not
     * @param withheld by the lowest limits of the next {@link #COVER_MINUTES}
     */
    public record Direction(
            long usableWatts,
            long firmWatts,
            long reserveWatts,
            long lastingWatts,
            long inTimeWatts,
            long energyWattHours,
            long sellableQuarterHourWatts,
            long sellableFourHoursWatts,
            long untestedWatts,
            WithheldByGrid withheld) {
        private Direction less(long opposedWatts) {
            LongUnaryOperator less = watts -> Math.max(Math.min(0, watts), watts - opposedWatts);
            return new Direction(
                    usableWatts,
                    less.applyAsLong(firmWatts),
                    less.applyAsLong(reserveWatts),
                    less.applyAsLong(lastingWatts),
                    less.applyAsLong(inTimeWatts),
                    energyWattHours,
                    less.applyAsLong(sellableQuarterHourWatts),
                    less.applyAsLong(sellableFourHoursWatts),
                    untestedWatts,
                    withheld);
        }

        /** With no untested units, and no limit. */
        public Direction(
                long usableWatts,
                long firmWatts,
                long reserveWatts,
                long lastingWatts,
                long inTimeWatts,
                long energyWattHours,
                long sellableQuarterHourWatts,
                long sellableFourHoursWatts) {
            this(
                    usableWatts,
                    firmWatts,
                    reserveWatts,
                    lastingWatts,
                    inTimeWatts,
                    energyWattHours,
                    sellableQuarterHourWatts,
                    sellableFourHoursWatts,
                    0,
                    WithheldByGrid.NONE);
        }
    }

    /**
     * One maker's units, by state.
     *
     * @param setAside those of the answering that are given no load
     * @param awaited those of the silent that have not had time to report
     */
    public record Maker(String name, int answering, int silent, int setAside, int awaited) {
        public Maker(String name, int answering, int silent, int setAside) {
            this(name, answering, silent, setAside, 0);
        }

        /** Those that are silent, and should not be. */
        public int overdue() {
            return silent - awaited;
        }

        public Maker plus(Maker other) {
            return new Maker(
                    name,
                    answering + other.answering,
                    silent + other.silent,
                    setAside + other.setAside,
                    awaited + other.awaited);
        }
    }
}
