package tidewell.planner.slow;

import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import tidewell.planner.estimate.Stagger;
import tidewell.planner.model.Figures;
import tidewell.protocol.Aim;
import tidewell.protocol.Commanding;
import tidewell.protocol.Pools;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Setpoints;

/** Decides once a second what a log's slow units should give, and writes their commands. */
public final class SlowSteering {
    private static final double DECIDED_EVERY_SECONDS = 1;
    private static final double QUICK_FIGURES_SECONDS = 5;

    /** A hold that ran out would cost two writes and minutes of power, so each is as long as any fence window allows. */
    private static final int HOLD_MILLIS = Commanding.LONGEST_HOLD_MILLIS - Pools.WIDEST_FENCE_MILLIS;

    // How often a unit is commanded: under load, while its last load may still show, and at rest.
    private static final double LOADED_SECONDS = 2;
    private static final double TRAILING_SECONDS = 5;
    private static final double IDLE_SECONDS = 30;

    /** A command waits so long for a revision of the quick units, and then has one of its own. */
    private static final double WAITS_SECONDS = 0.5;

    /** A quick unit that is aimed now has followed so much later. */
    private static final double QUICK_LAG_SECONDS = 1;

    private final SlowUnits units;
    private final SlowCourse course;
    private Figures quick = Figures.NONE;
    private double quickSeconds = Double.NEGATIVE_INFINITY;
    private double decidedSeconds = Double.NEGATIVE_INFINITY;
    private double offeredSeconds = Double.NEGATIVE_INFINITY;
    private long allocatedWatts;

    public SlowSteering(SlowUnits units) {
        this.units = units;
        course = new SlowCourse(units.lasting);
    }

    public void settings(PoolSettings settings) {
        course.settings(settings);
    }

    public void aim(long epoch, Aim aim, double dueSeconds) {
        course.aim(epoch, aim, dueSeconds);
        units.aimed(Long.signum(aim.watts()));
    }

    public void withdrawAimsAfter(long epoch) {
        course.withdrawAimsAfter(epoch);
    }

    public void giveUpEarlierAims() {
        course.giveUpEarlierAims();
        decidedSeconds = Double.NEGATIVE_INFINITY;
    }

    /** Both suppliers are of the quick units alone. */
    public void decide(Supplier<Figures> quickFigures, DoubleSupplier quickWatts, double nowSeconds) {
        if (!course.isAimed() || nowSeconds < decidedSeconds + DECIDED_EVERY_SECONDS) {
            return;
        }
        decidedSeconds = nowSeconds;
        if (nowSeconds >= quickSeconds + QUICK_FIGURES_SECONDS) {
            quickSeconds = nowSeconds;
            quick = quickFigures.get();
        }
        course.observe(units.sums(nowSeconds).watts(0) + quickWatts.getAsDouble(), nowSeconds);
        double listenedSeconds = units.listenedSeconds(nowSeconds);
        double headingWatts = headingWatts();
        List<SlowUnit> sound = new ArrayList<>();
        for (SlowUnit unit : units.all()) {
            if (unit.isAnswering(listenedSeconds)) {
                if (!unit.isSound(nowSeconds) || unit.isOverloaded()) {
                    unit.want(0);
                }
                if (unit.isSound(nowSeconds)) {
                    sound.add(unit);
                }
            }
        }
        // Units that cannot meet the deadline are left idle beside those that can.
        if (sound.stream().anyMatch(unit -> unit.landingSeconds() <= units.deadlineSeconds())) {
            sound.removeIf(unit -> unit.landingSeconds() > units.deadlineSeconds() && unit.wantedWatts() == 0);
        }
        double landingSeconds =
                sound.stream().mapToDouble(SlowUnit::landingSeconds).max().orElse(Double.MAX_VALUE);
        double goalWatts = course.goalWatts(
                quick,
                units.award(nowSeconds),
                headingWatts,
                (double) units.sums(nowSeconds).heldWatts(),
                landingSeconds,
                nowSeconds);
        double moveWatts = goalWatts - headingWatts();
        double stillWatts = SlowCourse.STILL_BANDS * course.bandWatts();
        if (goalWatts == 0) {
            sound.forEach(unit -> unit.want(0));
        } else if (Math.abs(moveWatts) > stillWatts) {
            // The load of silent units is never cancelled, since their agents may have ended it.
            double ownWatts = sound.stream().mapToDouble(SlowUnit::headingWatts).sum();
            double againstWatts = goalWatts > 0 ? Math.min(0, ownWatts + moveWatts) : Math.max(0, ownWatts + moveWatts);
            new SlowSplit(sound, stillWatts, course.mostLoadWatts(goalWatts), nowSeconds)
                    .move(moveWatts - againstWatts);
        }
    }

    private double headingWatts() {
        double watts = 0;
        for (SlowUnit unit : units.all()) {
            watts += unit.headingWatts();
        }
        return watts;
    }

    /** What is left of an aim for the quick units. It keeps the band of the whole. */
    public Aim quickPart(Aim aim, double nowSeconds) {
        SlowSums sums = units.sums(nowSeconds);
        double watts = sums.watts(nowSeconds - sums.nowSeconds() + QUICK_LAG_SECONDS)
                - sums.heldWatts()
                - course.detourWatts();
        int limitedWay = course.limitedWay();
        watts += limitedWay == 0 ? 0 : limitedWay * unlandedWatts(limitedWay, nowSeconds);
        // The load of silent units counts toward the aim, and no more.
        double leftWatts = (double) aim.watts() - watts;
        watts += Math.clamp((double) sums.heldWatts(), Math.min(0, leftWatts), Math.max(0, leftWatts));
        if (course.isAimed() && course.isWindingDown(nowSeconds)) {
            long restWatts =
                    aim.watts() - Math.clamp(Math.round(watts), Math.min(0, aim.watts()), Math.max(0, aim.watts()));
            return new Aim(restWatts, 0, aim.scheduleAlone(), aim.atLimit());
        }
        return new Aim(
                aim.targetWatts(),
                aim.scheduledWatts() - Math.round(watts),
                aim.scheduleAlone(),
                aim.atLimit() || limitedWay * aim.targetWatts() > 0);
    }

    /** Load that is not expected yet. It may land at any moment, so at an award the quick units do not stand in for it. */
    private double unlandedWatts(int sign, double nowSeconds) {
        double watts = 0;
        for (SlowUnit unit : units.all()) {
            watts += Math.max(0, sign * (unit.headingWatts() - unit.watts(nowSeconds + QUICK_LAG_SECONDS)));
        }
        return watts;
    }

    /**
     * The commands that are due, by rising slot.
     *
     * @param riding a revision is being made anyway
     */
    public Setpoints commands(boolean riding, double nowSeconds) {
        if (!course.isAimed() || (!riding && nowSeconds < offeredSeconds + WAITS_SECONDS)) {
            return Setpoints.getDefaultInstance();
        }
        offeredSeconds = nowSeconds;
        var commands = Setpoints.newBuilder();
        double listenedSeconds = units.listenedSeconds(nowSeconds);
        boolean pressing = false;
        allocatedWatts = 0;
        for (SlowUnit unit : units.all()) {
            if (unit.isAnswering(listenedSeconds) && !unit.isRetired()) {
                int watts = unit.commandWatts();
                boolean changes = watts != unit.power.setpointWatts();
                boolean works = watts != 0 || unit.isTrailing(nowSeconds);
                double everySeconds = watts != 0 ? LOADED_SECONDS : works ? TRAILING_SECONDS : IDLE_SECONDS;
                allocatedWatts += watts;
                if (changes || isDue(unit, everySeconds, nowSeconds)) {
                    commands.addSlots(unit.slot()).addWatts(watts).addHoldMs(HOLD_MILLIS);
                    pressing |= changes || works;
                }
            }
        }
        return riding || pressing ? commands.build() : Setpoints.getDefaultInstance();
    }

    /** Each unit has its own phase, so that no revision has them all. */
    private static boolean isDue(SlowUnit unit, double everySeconds, double nowSeconds) {
        double phase = Stagger.phase(unit.slot());
        return Math.floor(nowSeconds / everySeconds - phase) > Math.floor(unit.sentSeconds() / everySeconds - phase);
    }

    /** The sum of the setpoints on answering units, once the last {@link #commands} have left. */
    public long allocatedWatts() {
        return allocatedWatts;
    }
}
