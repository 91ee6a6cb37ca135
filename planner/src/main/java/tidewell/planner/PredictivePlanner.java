package tidewell.planner;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tidewell.protocol.Pools;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Report;

/**
 * Forecasts the pool's power from what it has learned of each unit, and steers that forecast into the corridor. A plan
 * has three steps: a {@link Survey} of the units, {@link Steering} of their tiers, and a {@link Split} within each tier.
 */
final class PredictivePlanner implements Planner {
    /** A stall of this process up to this long is not taken for the units' silence. */
    private static final double LONGEST_STALL_SECONDS = 0.5;

    /** Between rounds, a correction smaller than this share of the band is not worth a revision. */
    private static final double LEAST_CORRECTION = Tune.of("leastCorrection", 0.2);

    private static final double LEAST_REVISION_GAP_SECONDS = Tune.of("gap", 0.15);

    /** Revision 0 keeps its setpoints within this share of the band where it can, to spare the operator a notice. */
    private static final double ALLOCATED_BAND_SHARE = 0.7;

    private final List<TrackedUnit> units = new ArrayList<>();
    private final Map<String, Maker> makers = new TreeMap<>();
    private final Targets targets = new Targets();
    private final Witness witness = new Witness();
    private final Stretch stretch = new Stretch();
    private final Response.Prediction prediction = new Response.Prediction();
    private final Commands commands = new Commands();
    private final Split split = new Split(commands);
    private final Outreach outreach = new Outreach(commands);
    private final Survey survey;

    private PoolSettings settings = PoolSettings.getDefaultInstance();
    private boolean started;
    private long originMillis;
    private double heardSeconds = Double.NEGATIVE_INFINITY;
    private double commandedSeconds = Double.NEGATIVE_INFINITY;
    private double roundSeconds = Double.NEGATIVE_INFINITY;
    private boolean surveyOutdated;

    PredictivePlanner(Substitution substitution) {
        survey = new Survey(substitution, witness);
    }

    @Override
    public void enrol(PoolSettings settings, List<Unit> changed) {
        this.settings = settings;
        surveyOutdated = true;
        for (Unit unit : changed) {
            while (units.size() <= unit.getSlot()) {
                Unit vacant = Unit.newBuilder()
                        .setSlot(units.size())
                        .setMaker(unit.getMaker())
                        .setStanding(Unit.Standing.RETIRED)
                        .build();
                units.add(track(units.size() == unit.getSlot() ? unit : vacant));
            }
            if (!units.get(unit.getSlot()).amend(unit)) {
                units.set(unit.getSlot(), track(unit));
            }
        }
    }

    private TrackedUnit track(Unit unit) {
        return new TrackedUnit(unit, makers.computeIfAbsent(unit.getMaker(), Maker::new));
    }

    @Override
    public void heard(Report report, long heardMillis) {
        double atSeconds = seconds(heardMillis);
        if (atSeconds > heardSeconds) {
            heardSeconds = atSeconds;
            witness.advanceTo(atSeconds);
        }
        TrackedUnit unit = units.get(report.getSlot());
        unit.heard(report, atSeconds, stretch, prediction, witness);
        unit.maker.unitHeard(unit.link);
    }

    @Override
    public void cloudHeard(String maker, long heardMillis) {
        Maker known = makers.get(maker);
        if (known != null) {
            known.cloudHeard(seconds(heardMillis));
        }
    }

    @Override
    public void linkClosed(int slot, long nowMillis) {
        units.get(slot).link.closed();
    }

    @Override
    public void commanded(long stamp, Setpoints setpoints, long nowMillis) {
        commandedSeconds = seconds(nowMillis);
        surveyOutdated = true;
        for (int i = 0; i < setpoints.getSlotsCount(); i++) {
            TrackedUnit unit = units.get(setpoints.getSlots(i));
            unit.link.commandSent(commandedSeconds);
            unit.orders.sent(
                    stamp,
                    setpoints.getWatts(i),
                    setpoints.getHoldMs(i) / 1e3,
                    commandedSeconds,
                    unit.link.latencySeconds());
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
        survey(nowSeconds, 0);
        // Renewals would only delay a new target's commands, unless they are late already.
        boolean round = nowSeconds > roundSeconds + 1.5 * Holds.ROUND_SECONDS;
        List<Lever> levers = Lever.of(survey.tiers, targets.newest(), round);
        return split(levers, steer(new Course(survey, targets), levers, true), round);
    }

    @Override
    public Optional<Plan> revise(long nowMillis) {
        double nowSeconds = seconds(nowMillis);
        boolean round = nowSeconds > roundSeconds + Holds.ROUND_SECONDS - Forecast.STEP_SECONDS / 2;
        if (targets.isEmpty() || (!round && nowSeconds < commandedSeconds + LEAST_REVISION_GAP_SECONDS)) {
            return Optional.empty();
        }
        survey(nowSeconds, 0);
        var course = new Course(survey, targets);
        if (!round && !survey.isUrgent() && !course.needsSteering()) {
            return Optional.empty();
        }
        List<Lever> levers = Lever.of(survey.tiers, targets.newest(), round);
        double[] moves = steer(course, levers, false);
        if (!round
                && !survey.isUrgent()
                && Math.abs(java.util.Arrays.stream(moves).sum()) < LEAST_CORRECTION) {
            return Optional.empty();
        }
        return Optional.of(split(levers, moves, round))
                .filter(plan -> plan.setpoints().getSlotsCount() > 0);
    }

    private double[] steer(Course course, List<Lever> levers, boolean firstRevision) {
        Targets.Target target = targets.newest();
        double toTarget = (target.watts - survey.allocatedWatts()) / target.bandWatts;
        double lostToGain = 0;
        for (Tier tier : survey.tiers) {
            lostToGain += tier.levelWatts;
        }
        lostToGain = (survey.allocatedWatts() - lostToGain) / target.bandWatts;
        boolean keepSum = firstRevision && Math.abs(lostToGain) + Math.abs(survey.heldWatts()) / target.bandWatts < 1;
        double slack = keepSum ? ALLOCATED_BAND_SHARE : Double.POSITIVE_INFINITY;
        return new Steering(course, levers, toTarget - slack, toTarget + slack).solve();
    }

    private Plan split(List<Lever> levers, double[] moves, boolean round) {
        Targets.Target target = targets.newest();
        double allocatedWatts = survey.allocatedWatts();
        for (Tier tier : survey.tiers) {
            double moveWatts = 0;
            for (int lever = 0; lever < levers.size(); lever++) {
                moveWatts += levers.get(lever).tier == tier ? moves[lever] * target.bandWatts : 0;
            }
            if (tier.count > 0) {
                allocatedWatts += split.share(tier, moveWatts, round, target.bandWatts, survey.nowSeconds());
            }
        }
        outreach.reachOut(survey, target);
        if (round) {
            roundSeconds = survey.nowSeconds();
        }
        double restWatts = target.watts - allocatedWatts - survey.heldWatts();
        return new Plan(
                commands.take(),
                Math.round(allocatedWatts),
                Math.round(survey.heldWatts()),
                Math.abs(restWatts) < 0.9 * target.bandWatts ? 0 : Math.round(restWatts));
    }

    @Override
    public Outlook outlook(long epoch, long nowMillis, boolean lastCall) {
        Optional<Targets.Target> target = targets.find(epoch);
        if (target.isEmpty()) {
            return lastCall ? new Outlook.Unconfirmed(0, "this node has not followed the target") : new Outlook.Open();
        }
        survey(seconds(nowMillis), 0);
        return Verdict.of(target.get(), survey, witness, lastCall);
    }

    @Override
    public Figures figures(long nowMillis) {
        survey(seconds(nowMillis), 0);
        return Census.figures(units, makers.values(), survey, targets.isEmpty() ? 0 : targets.newest().watts);
    }

    private void survey(double nowSeconds, double oldestSeconds) {
        if (surveyOutdated || nowSeconds - survey.nowSeconds() > oldestSeconds) {
            survey.take(units, nowSeconds, Math.clamp(heardSeconds, nowSeconds - LONGEST_STALL_SECONDS, nowSeconds));
            surveyOutdated = false;
        }
        targets.observe(survey.watts()[0], survey.nowSeconds());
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
