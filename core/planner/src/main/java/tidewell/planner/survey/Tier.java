package tidewell.planner.survey;

import static tidewell.planner.tuning.SteeringTuning.LAG_EXPONENT;
import static tidewell.planner.tuning.SteeringTuning.RINGING_RAMP_TAUS;
import static tidewell.planner.tuning.SteeringTuning.TYPICAL_MOVE;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import tidewell.planner.estimate.Decay;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.estimate.UnitResponse;

/** The steerable units of one quickness and one standing, as the last survey found them. Steering moves them as one. */
public final class Tier {
    /** The slowest lag of each class but the last. */
    private static final double[] LAG_SECONDS = {0.6, 0.85, 1.25, 2, 3.2};

    public static final int CLASSES = 6;

    // A fit of prompt meters finds this much ringing in units that have none. In others it may find only a fifth of
    // what it finds at best, which is the last.
    public static final double NOISE_SHARE = 0.006;
    private static final double UNDERRATED = 5;
    private static final double RINGING_SHARE = 0.12;

    // The running sums. Each side's follow these, and then each side's usable power by the number of the maker.
    private static final int UNITS = 0;
    private static final int LEVEL = 1;
    private static final int METERED = 2;
    private static final int ANCHOR = 3;
    private static final int SWING = 4;
    private static final int DELAY = 5;
    private static final int TAU = 6;
    private static final int GAIN = 7;
    private static final int OVERSHOOT = 8;
    private static final int RAMP = 9;
    private static final int PREFERRED = 10;
    private static final int LOADED = 12;
    private static final int ROOM = 14;
    private static final int USABLE = 16;

    /** What to add to the place of a sum up, for the same sum down. */
    private static final int DOWN = 1;

    /** Each has a price, by which a move of its units is dearer than that of free ones. */
    public enum Kind {
        /** It takes a new setpoint whenever it is sent one. */
        FREE(0, 1),
        /** The same, but what it does shows only seconds later. */
        SELDOM_HEARD(1, 3),
        /** Its maker allows a change only now and then, so it is loaded in few large steps. */
        RATIONED(2, 6),
        /** Its link has failed lately, so it is loaded only when the others are not enough. */
        PROBATION(3, 100);

        /** A survey lists its tiers in this order, and by quickness within it. */
        final int rank;

        private final double price;

        Kind(int rank, double price) {
            this.rank = rank;
            this.price = price;
        }
    }

    public final Kind kind;
    private final int lagClass;

    /** Its units. Only these and the running sums change between surveys. */
    public final BitSet slots = new BitSet();

    private final RunningTally running = new RunningTally(USABLE);

    public int count;

    private double pull = Double.NaN;

    /** The slot at which the next small move starts looking for units, so that all take their turn. */
    public int cursor;

    public final Side up = new Side();
    public final Side down = new Side();

    /** The sum of the goals, which is where the tier's power will settle. */
    public double levelWatts;

    public double meteredWatts;

    /** The sum of the newest readings, which may be older than the reports. */
    public double anchorWatts;

    // Over the units that may be moved, the first as the weight of the next four.
    private double swingWatts;
    private double delayWeighted;

    private double tauWeighted;
    private double gainWeighted;
    private double overshootWeighted;
    private double rampWattsPerSecond;

    /** The tier's sums in one direction. All are positive. */
    public static final class Side {
        public double usableWatts;
        public double preferredWatts;

        /** The sum of the goals that lie this way, of the units that are not waiting to wake or to reverse. */
        public double loadedWatts;

        /** What the last round of a wind-down could not take off those. It outlasts a survey. */
        public double unshedWatts;

        /** How much further the units that may be moved can go. */
        public double roomWatts;

        /** Usable power, by the number of the maker. */
        private double[] makerWatts = {};

        private void take(RunningTally running, int side) {
            preferredWatts = running.get(PREFERRED + side);
            loadedWatts = running.get(LOADED + side);
            roomWatts = running.get(ROOM + side);
            if (USABLE + 2 * makerWatts.length < running.size()) {
                makerWatts = new double[(running.size() - USABLE) / 2];
            }
            usableWatts = 0;
            for (int maker = 0; maker < makerWatts.length; maker++) {
                makerWatts[maker] = running.get(USABLE + 2 * maker + side);
                usableWatts += makerWatts[maker];
            }
        }

        double makerWatts(int maker) {
            return maker < makerWatts.length ? makerWatts[maker] : 0;
        }
    }

    public Tier(Kind kind, int lagClass) {
        this.kind = kind;
        this.lagClass = lagClass;
    }

    /** Whether less is known of how its power would die away. */
    public boolean isDearerToStopThan(Tier other) {
        return kind == other.kind ? lagClass > other.lagClass : kind.rank > other.kind.rank;
    }

    /** The highest that a unit with these flags of the {@link UnitTable} belongs in. */
    static Kind kindOf(int flags) {
        if ((flags & (UnitTable.ON_PROBATION | UnitTable.RATIONED)) != 0) {
            return (flags & UnitTable.ON_PROBATION) != 0 ? Kind.PROBATION : Kind.RATIONED;
        }
        return (flags & UnitTable.SELDOM_HEARD) != 0 ? Kind.SELDOM_HEARD : Kind.FREE;
    }

    static int classOf(TrackedUnit unit) {
        UnitResponse response = unit.response;
        double lagSeconds = unit.link.latencySeconds()
                + response.deadSeconds()
                + Math.max(response.tauSeconds(), TYPICAL_MOVE * unit.nameplateWatts / response.rampWattsPerSecond());
        int lagClass = 0;
        for (double boundSeconds : LAG_SECONDS) {
            lagClass += lagSeconds > boundSeconds ? 1 : 0;
        }
        return lagClass;
    }

    /** How much of the load on these tiers' units is cancelled by load the other way. */
    public static double opposedWatts(List<Tier> tiers) {
        return Math.min(loadedWatts(tiers, 1), loadedWatts(tiers, -1));
    }

    public static double loadedWatts(List<Tier> tiers, int sign) {
        return sum(tiers, tier -> tier.side(sign).loadedWatts);
    }

    /** Each revision takes dozens of these, and a stream would cost a small pool more than its units do. */
    public static double sum(List<Tier> tiers, ToDoubleFunction<Tier> term) {
        double sum = 0;
        for (int i = 0; i < tiers.size(); i++) {
            sum += term.applyAsDouble(tiers.get(i));
        }
        return sum;
    }

    /** A new list, with the least first. Equal ones keep their order. */
    public static List<Tier> sorted(List<Tier> tiers, ToDoubleFunction<Tier> key) {
        List<Tier> sorted = new ArrayList<>(tiers);
        sorted.sort(Comparator.comparingDouble(key));
        return sorted;
    }

    /** Takes on the running sums, for a survey. */
    void take() {
        if (count == 0 && slots.isEmpty()) {
            return;
        }
        count = (int) running.get(UNITS);
        pull = Double.NaN;
        levelWatts = running.get(LEVEL);
        meteredWatts = running.get(METERED);
        anchorWatts = running.get(ANCHOR);
        swingWatts = running.get(SWING);
        delayWeighted = running.get(DELAY);
        tauWeighted = running.get(TAU);
        gainWeighted = running.get(GAIN);
        overshootWeighted = running.get(OVERSHOOT);
        rampWattsPerSecond = running.get(RAMP);
        up.take(running, 0);
        down.take(running, DOWN);
    }

    /** See {@link Totals#countReadings}. */
    void countReadings(UnitTable table, int slot, int sign) {
        double metered = table.value(slot, UnitTable.METERED_WATTS);
        running.add(LEVEL, sign, table.is(slot, UnitTable.WAITING) ? metered : table.value(slot, UnitTable.GOAL_WATTS));
        running.add(METERED, sign, metered);
        running.add(ANCHOR, sign, table.value(slot, UnitTable.ANCHOR_WATTS));
    }

    /** See {@link Totals#countReach}. */
    void countReach(UnitTable table, SetpointLeeway leeway, int slot, int sign) {
        double goalWatts = leeway.isWaiting(slot) ? 0 : table.value(slot, UnitTable.GOAL_WATTS);
        double loadUpWatts = (Math.abs(goalWatts) + goalWatts) / 2;
        double upWatts = leeway.reachWatts(slot, 1);
        double downWatts = leeway.reachWatts(slot, -1);
        int usable = USABLE + 2 * (int) table.value(slot, UnitTable.MAKER);
        running.growTo(usable + 2);
        running.add(UNITS, sign, 1);
        running.add(LOADED, sign, loadUpWatts);
        running.add(LOADED + DOWN, sign, loadUpWatts - goalWatts);
        running.add(usable, sign, upWatts);
        running.add(usable + DOWN, sign, downWatts);
        running.add(PREFERRED, sign, upWatts == 0 ? 0 : table.value(slot, UnitTable.UP_PREFERRED_WATTS));
        running.add(PREFERRED + DOWN, sign, downWatts == 0 ? 0 : table.value(slot, UnitTable.DOWN_PREFERRED_WATTS));
        if (table.is(slot, UnitTable.LOCKED)) {
            upWatts = loadUpWatts;
            downWatts = loadUpWatts - goalWatts;
        }
        double swing = upWatts + downWatts;
        if (leeway.mayMove(slot) && swing >= 1) {
            running.add(ROOM, sign, upWatts - goalWatts);
            running.add(ROOM + DOWN, sign, downWatts + goalWatts);
            running.add(SWING, sign, swing);
            running.add(DELAY, sign, swing * table.value(slot, UnitTable.DELAY_SECONDS));
            running.add(TAU, sign, swing * table.value(slot, UnitTable.TAU_SECONDS));
            running.add(GAIN, sign, swing * table.value(slot, UnitTable.GAIN));
            running.add(OVERSHOOT, sign, swing * table.value(slot, UnitTable.OVERSHOOT));
            running.add(RAMP, sign, table.value(slot, UnitTable.RAMP_WATTS_PER_SECOND));
        }
    }

    public Side side(int sign) {
        return sign > 0 ? up : down;
    }

    /** The part of its level that lower setpoints would take off. */
    public double loadWatts() {
        return up.loadedWatts - down.loadedWatts;
    }

    /** How far it has gone, or will go, from its newest readings, if those are late or it takes few changes. */
    public double unreadWatts() {
        return kind == Kind.FREE ? 0 : levelWatts - anchorWatts;
    }

    /** The whole range, both ways, of the units that may be moved. */
    public double swingWatts() {
        return swingWatts;
    }

    /** From a command leaving until power starts to move. */
    public double delaySeconds() {
        return delayWeighted / swingWatts;
    }

    int makers() {
        return up.makerWatts.length;
    }

    /** Whether it takes any small move, at any time. */
    public boolean followsFreely() {
        return swingWatts > 0 && (kind == Kind.FREE || kind == Kind.SELDOM_HEARD);
    }

    /** The tier's claim on a move, against the others'. */
    public double pull() {
        if (Double.isNaN(pull)) {
            pull = swingWatts / Math.pow(lagSeconds(), LAG_EXPONENT) / kind.price;
        }
        return pull;
    }

    /** The share of a move that is made this long after its commands leave. */
    public double shareAfter(double seconds) {
        double movingSeconds = Math.max(0, seconds - delaySeconds());
        return Math.min(
                1 - Decay.after(movingSeconds / tauSeconds()), 2 * movingSeconds * rampWattsPerSecond / swingWatts);
    }

    /** What is left of its load this long after the holds have nominally ended. */
    double lingeringWatts(double seconds) {
        double leftWatts = UnitResponse.approach(
                Math.abs(loadWatts()), 0, Math.max(0, seconds - delaySeconds()), tauSeconds(), rampWattsPerSecond);
        return Math.copySign(leftWatts, loadWatts());
    }

    public double tauSeconds() {
        return tauWeighted / swingWatts;
    }

    public double lagSeconds() {
        return swingWatts == 0 ? 0 : delaySeconds() + tauSeconds();
    }

    /** How much more the tier would deliver, this long after it was asked for all its usable power. */
    public double addedWatts(int sign, double afterSeconds) {
        return swingWatts == 0 ? 0 : Math.max(0, side(sign).roomWatts) * shareAfter(afterSeconds);
    }

    /** How far it swings past the end of a step of this size. Its ramp limit bounds the speed that carries it there. */
    public double overshootWatts(double stepWatts) {
        double freeWatts = RINGING_RAMP_TAUS * tauSeconds() * rampWattsPerSecond;
        double share = overshootWeighted / swingWatts;
        double likelyShare = Math.min(RINGING_SHARE, UNDERRATED * (share - NOISE_SHARE));
        return (kind == Kind.FREE ? Math.max(share, likelyShare) : share) * Math.min(stepWatts, freeWatts);
    }

    /** The share of a small step by which it swings past. */
    public double overshootShare() {
        return swingWatts > 0 ? overshootWeighted / swingWatts : 0;
    }

    public double gain() {
        return gainWeighted / swingWatts;
    }

    public double rampWattsPerSecond() {
        return rampWattsPerSecond;
    }
}
