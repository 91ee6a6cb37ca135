package tidewell.planner;

import java.nio.FloatBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tidewell.planner.control.Allocator;
import tidewell.planner.control.Course;
import tidewell.planner.control.Forecast;
import tidewell.planner.control.Holds;
import tidewell.planner.control.Survey;
import tidewell.planner.control.Targets;
import tidewell.planner.control.UnitTable;
import tidewell.planner.estimate.CommandDelays;
import tidewell.planner.estimate.Makers;
import tidewell.planner.estimate.Response;
import tidewell.planner.estimate.SuddenLoss;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.estimate.Trajectory;
import tidewell.planner.proof.PowerBounds;
import tidewell.planner.proof.Verdict;
import tidewell.protocol.Pools;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Report;

/**
 * Forecasts the pool's power from what it has learned of each unit, and steers that forecast into the corridor. A plan
 * has three steps: a {@link Survey} of the units, {@link Steering} of their tiers, and a {@link Split} within each
 * tier.
 */
final class PredictivePlanner implements Planner {
    /**
     * A stall of this process up to this long is not taken for the units' silence. {@link Blindness} begins just after,
     * so a stall of all reports is hardly ever seen as the loss of a part.
     */
    private static final double LONGEST_STALL_SECONDS = 0.7;

    private static final double LEAST_REVISION_GAP_SECONDS = 0.12;
    private static final double AHEAD_OF_TARGET_SECONDS = 0.22;
    private static final double CALM_SURVEY_SECONDS = 0.25;

    /** About twenty times what a survey costs, so that those of a very large pool leave its thread time for reports. */
    private static final double SURVEY_GAP_SECONDS_PER_UNIT = 1.5e-6;

    /** A unit that is out of reach costs a survey as much as this many others. */
    private static final int OUT_OF_REACH_COST = 4;

    /** Readings that are this far from their predictions in all, as a share of the band, call for a survey. */
    private static final double ALARM_BANDS = 0.15;

    /** After a move of this many bands the pool is watched closely. */
    private static final double LARGE_MOVE_BANDS = 5;

    /** An outlook before the last call may rest on a survey this old. */
    private static final double OUTLOOK_SURVEY_SECONDS = 0.55;

    /** Before a target is this old, no reading can have proved it. */
    private static final double PROVABLE_SECONDS = 0.75;

    /** A replica that has not been asked for a plan for this long is no longer the coordinator. */
    private static final double LEADS_SECONDS = 1;

    /** While no more than this share of the units is out of reach, figures may rest on a survey this old. */
    private static final double FEW_OUT_OF_REACH = 0.01;

    private static final double FIGURES_SURVEY_SECONDS = 4.5;

    private final List<TrackedUnit> units = new ArrayList<>();
    private final Makers makers = new Makers();
    private final Targets targets = new Targets();
    private final CommandDelays delays = new CommandDelays();
    private final UnitTable table = new UnitTable(units, makers);
    private final PowerBounds bounds = new PowerBounds();
    private final SuddenLoss suddenLoss = new SuddenLoss();
    private final Trajectory trajectory = new Trajectory();
    private final Response.Prediction prediction = new Response.Prediction();
    private final ReportBatch batch = new ReportBatch(units, table, this::read);
    private final Survey survey;
    private final Allocator allocator;

    private PoolSettings settings = PoolSettings.getDefaultInstance();
    private boolean started;
    private long originMillis;
    private double heardSeconds = Double.NEGATIVE_INFINITY;
    private double commandedSeconds = Double.NEGATIVE_INFINITY;
    private double roundSeconds = Double.NEGATIVE_INFINITY;
    private double ledSeconds = Double.NEGATIVE_INFINITY;
    private double reckonedSeconds = Double.NEGATIVE_INFINITY;
    private boolean surveyOutdated;

    /** How far the readings since the last survey were from their predictions, summed. */
    private double surprisedWatts;

    /** Whether the last survey found the pool off its course. */
    private boolean offCourse;

    PredictivePlanner(Substitution substitution) {
        survey = new Survey(substitution, table);
        allocator = new Allocator(survey, targets, delays);
    }

    @Override
    public void enrol(PoolSettings settings, List<Unit> changed) {
        batch.read();
        this.settings = settings;
        delays.settings(settings);
        allocator.sold(settings.getSoldW());
        surveyOutdated = true;
        for (Unit unit : changed) {
            while (units.size() <= unit.getSlot()) {
                Unit vacant = Unit.newBuilder()
                        .setSlot(units.size())
                        .setMaker(unit.getMaker())
                        .setStanding(Unit.Standing.RETIRED)
                        .build();
                table.outdate(units.size());
                units.add(track(units.size() == unit.getSlot() ? unit : vacant));
            }
            if (!units.get(unit.getSlot()).amend(unit)) {
                units.set(unit.getSlot(), track(unit));
            }
            table.outdate(unit.getSlot());
        }
        table.enrolled(settings.getSoldW());
    }

    private TrackedUnit track(Unit unit) {
        return new TrackedUnit(unit, makers.enrolled(unit.getMaker()), delays);
    }

    @Override
    public void heard(Report report, long heardMillis) {
        batch.add(report, seconds(heardMillis));
    }

    private void read(Report report, double atSeconds) {
        if (atSeconds > heardSeconds) {
            heardSeconds = atSeconds;
            bounds.advanceTo(atSeconds);
        }
        TrackedUnit unit = units.get(report.getSlot());
        surprisedWatts += unit.heard(report, atSeconds, trajectory, prediction, bounds, suddenLoss);
        unit.maker.unitHeard(unit.link);
        table.changed(unit, atSeconds);
    }

    @Override
    public void cloudHeard(String maker, long heardMillis) {
        makers.cloudHeard(maker, seconds(heardMillis));
    }

    @Override
    public void linkClosed(int slot, long nowMillis) {
        batch.read();
        units.get(slot).link.closed();
        table.changed(units.get(slot), seconds(nowMillis));
    }

    @Override
    public void commanded(long stamp, Setpoints setpoints, long nowMillis) {
        batch.read();
        commandedSeconds = seconds(nowMillis);
        table.inUse(commandedSeconds < ledSeconds + LEADS_SECONDS);
        delays.sent(setpoints.getFenceMs(), commandedSeconds);
        bounds.commands.committed(stamp, commandedSeconds);
        for (int i = 0; i < setpoints.getSlotsCount(); i++) {
            if (i % ReportBatch.BATCH == 0) {
                batch.fetchCommanded(
                        setpoints::getSlots, i, Math.min(i + ReportBatch.BATCH, setpoints.getSlotsCount()));
            }
            TrackedUnit unit = units.get(setpoints.getSlots(i));
            unit.link.commandSent(commandedSeconds);
            unit.commands.sent(
                    stamp,
                    setpoints.getWatts(i),
                    setpoints.getHoldMs(i) / 1e3,
                    commandedSeconds,
                    unit.link.latencySeconds());
            table.changed(unit, commandedSeconds);
        }
    }

    @Override
    public void commandsMissed(long nowMillis) {
        bounds.commands.missed(seconds(nowMillis));
    }

    @Override
    public float[] lessons(int fromSlot, int toSlot) {
        var lessons = FloatBuffer.allocate((toSlot - fromSlot) * Response.LESSON_VALUES);
        units.subList(fromSlot, toSlot).forEach(unit -> unit.response.teach(lessons));
        return lessons.array();
    }

    @Override
    public void learn(int fromSlot, int toSlot, float[] lessons) {
        if (lessons.length == (toSlot - fromSlot) * Response.LESSON_VALUES) {
            var unread = FloatBuffer.wrap(lessons);
            for (TrackedUnit unit : units.subList(fromSlot, toSlot)) {
                unit.response.adoptIfSurer(unread);
                table.outdate(unit.slot);
            }
        }
    }

    @Override
    public void aim(long epoch, long targetWatts, long dueMillis) {
        double dueSeconds = seconds(dueMillis);
        double bandWatts = Math.max(1, Pools.bandWatts(settings, targetWatts));
        targets.add(new Targets.Target(
                epoch, targetWatts, bandWatts, dueSeconds, dueSeconds + settings.getDeadlineMs() / 1e3));
    }

    @Override
    public Plan plan(long nowMillis) {
        double nowSeconds = seconds(nowMillis);
        if (targets.isEmpty()) {
            return new Plan(Setpoints.getDefaultInstance(), 0, 0, 0);
        }
        lead(nowSeconds);
        survey(nowSeconds, 0);
        // Renewals would only delay a new target's commands, unless they are late already.
        boolean round = nowSeconds > roundSeconds + 1.5 * Holds.ROUND_SECONDS;
        var course = new Course(survey, targets, suddenLoss);
        offCourse = course.scale() > LARGE_MOVE_BANDS;
        return finish(allocator.first(course, round), round);
    }

    @Override
    public Optional<Plan> revise(long nowMillis) {
        double nowSeconds = seconds(nowMillis);
        if (targets.isEmpty()) {
            return Optional.empty();
        }
        lead(nowSeconds);
        batch.read();
        bounds.commands.coordinating(nowSeconds);
        boolean round = isRoundDue(nowSeconds);
        if (!round && !isWorthALook(nowSeconds)) {
            return Optional.empty();
        }
        survey(nowSeconds, 0);
        var course = new Course(survey, targets, suddenLoss);
        offCourse = course.needsSteering();
        boolean renewing = round || survey.isUrgent();
        if (!renewing && !offCourse) {
            return Optional.empty();
        }
        return allocator
                .correction(course, round, renewing)
                .map(plan -> finish(plan, round))
                .filter(plan -> plan.setpoints().getSlotsCount() > 0);
    }

    private void lead(double nowSeconds) {
        ledSeconds = nowSeconds;
        table.inUse(true);
    }

    /**
     * A successor waits out the fence from the last revision, so each must leave the holds long enough for that. The
     * next target's first revision renews nothing, and a round goes just ahead of it instead.
     */
    private boolean isRoundDue(double nowSeconds) {
        double untilTargetSeconds = targets.newest().dueSeconds + settings.getPeriodMs() / 1e3 - nowSeconds;
        boolean targetNear = untilTargetSeconds > 0 && untilTargetSeconds < AHEAD_OF_TARGET_SECONDS;
        double gapSeconds = targetNear ? AHEAD_OF_TARGET_SECONDS : Holds.ROUND_SECONDS - Forecast.STEP_SECONDS / 2;
        return nowSeconds > roundSeconds + gapSeconds;
    }

    /** A survey reads every unit, so between rounds one is taken only at a slow pace or for a reason. */
    private boolean isWorthALook(double nowSeconds) {
        makers.judge(listenedSeconds(nowSeconds));
        return nowSeconds > commandedSeconds + LEAST_REVISION_GAP_SECONDS
                && nowSeconds > survey.nowSeconds() + surveyGapSeconds()
                && (offCourse
                        || makers.isAnyFading(nowSeconds)
                        || nowSeconds > survey.nowSeconds() + CALM_SURVEY_SECONDS
                        || Math.abs(surprisedWatts) > ALARM_BANDS * targets.newest().bandWatts);
    }

    private double surveyGapSeconds() {
        return SURVEY_GAP_SECONDS_PER_UNIT * (units.size() + OUT_OF_REACH_COST * survey.absentees.all.count());
    }

    private Plan finish(Plan plan, boolean round) {
        if (round) {
            roundSeconds = survey.nowSeconds();
        }
        return plan;
    }

    @Override
    public Outlook outlook(long epoch, long nowMillis, boolean lastCall) {
        Optional<Targets.Target> target = targets.find(epoch);
        if (target.isEmpty()) {
            return lastCall ? new Outlook.Unconfirmed(0, "this node has not followed the target") : new Outlook.Open();
        }
        double nowSeconds = seconds(nowMillis);
        survey(nowSeconds, lastCall ? Math.min(surveyGapSeconds(), OUTLOOK_SURVEY_SECONDS) : OUTLOOK_SURVEY_SECONDS);
        boolean news = nowSeconds > target.get().dueSeconds + PROVABLE_SECONDS
                && nowSeconds > reckonedSeconds + Math.max(CALM_SURVEY_SECONDS, surveyGapSeconds());
        if (lastCall || news) {
            catchUp(nowSeconds);
            bounds.reckon(table, nowSeconds, listenedSeconds(nowSeconds));
            reckonedSeconds = nowSeconds;
        }
        return Verdict.of(target.get(), survey, bounds, lastCall);
    }

    @Override
    public Figures figures(long nowMillis) {
        double nowSeconds = seconds(nowMillis);
        batch.read();
        makers.judge(listenedSeconds(nowSeconds));
        var census = new Census(units, makers.byName(), nowSeconds, listenedSeconds(nowSeconds));
        boolean calm = Math.max(census.outOfReach(), survey.absentees.all.count()) <= FEW_OUT_OF_REACH * units.size();
        survey(nowSeconds, calm ? FIGURES_SURVEY_SECONDS : OUTLOOK_SURVEY_SECONDS);
        if (nowSeconds > survey.nowSeconds() + OUTLOOK_SURVEY_SECONDS) {
            // A successor must know which of the open targets have been reached.
            targets.observe(census.deliveredWatts(), nowSeconds);
        }
        return census.figures(
                survey.absentees.heldWatts(), targets.isEmpty() ? 0 : targets.newest().watts, settings.getSoldW());
    }

    private void survey(double nowSeconds, double oldestSeconds) {
        batch.read();
        boolean commandedSince = oldestSeconds == 0 && commandedSeconds >= survey.nowSeconds();
        if (surveyOutdated || commandedSince || Math.abs(nowSeconds - survey.nowSeconds()) > oldestSeconds) {
            catchUp(nowSeconds);
            survey.take(nowSeconds, listenedSeconds(nowSeconds), heardSeconds);
            surprisedWatts = 0;
            surveyOutdated = false;
        }
        if (nowSeconds <= survey.nowSeconds() + OUTLOOK_SURVEY_SECONDS) {
            targets.observe(survey.watts()[0], survey.nowSeconds());
        }
    }

    private void catchUp(double nowSeconds) {
        makers.judge(listenedSeconds(nowSeconds));
        table.bringUpToDate(nowSeconds);
    }

    private double listenedSeconds(double nowSeconds) {
        return Math.clamp(heardSeconds, nowSeconds - LONGEST_STALL_SECONDS, nowSeconds);
    }

    /** Counts from the first time given, so that a clock with any origin keeps its precision. */
    private double seconds(long millis) {
        if (!started) {
            started = true;
            originMillis = millis;
        }
        return (millis - originMillis) / 1e3;
    }
}
