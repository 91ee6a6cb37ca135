package tidewell.planner.figures;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import tidewell.planner.estimate.Maker;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.estimate.UnitPrefetch;
import tidewell.planner.model.Figures;
import tidewell.planner.steer.OverdriveLimit;
import tidewell.planner.survey.AreaLimiter;
import tidewell.planner.survey.Headcount;
import tidewell.planner.survey.SetpointLeeway;
import tidewell.planner.survey.UnreadPower;
import tidewell.protocol.Shards;
import tidewell.protocol.log.PoolSettings;

/** Works out what a pool can offer and who is suspect, for the people who watch it. That reads every part of every unit. */
public final class PoolCensus {
    /** An idle unit that is this near to falling asleep is not offered. */
    private static final double DOZING_SECONDS = 30;

    /** A sleeper's speed is learned as it wakes, under a tiny load, and may be wholly wrong. Such errors add as squares. */
    private static final double SLEEPERS_MARGIN = 1.5;

    private static final double DROPOUT_CHANCE = 0.01;
    private static final double PROBATION_DROPOUT_CHANCE = 0.25;

    /** The rest is left for steering. */
    private static final double SELLABLE_SHARE = 0.97;

    /** Steering stays short while a move is on its way, so a unit gets about as far as in this share of its time. */
    private static final double STEERED_SHARE = 0.6;

    private static final double LEAST_SETTLED_SHARE = 0.01;

    private static final double QUARTER_HOUR_SECONDS = 900;
    private static final double COVER_SECONDS = Figures.COVER_MINUTES * 60;
    private static final double HOUR_SECONDS = 3600;

    /** A census is used again for so long, unless a headcount shows a change. */
    private static final double GOOD_SECONDS = 4.5;

    private final Headcount counted;
    private final Collection<Maker> makers;
    private final double nowSeconds;
    private final double listenedSeconds;
    private final double deadlineSeconds;
    private final double bandShare;

    /** Steering keeps this share of a rise in hand, which is as much less room for overdrive. */
    private final double swingShare;

    private final int shardsInPool;
    private int steerable;

    private final UnitDiagnosis diagnosis;
    private final Side up;
    private final Side down;

    private final class Side {
        private final int sign;
        private final Reserve now;
        private final Reserve quarterHour;
        private final Reserve coverTime;
        private final Reserve fourHours;
        private final AreaLimiter.Allowed allowedNow;
        private final AreaLimiter.Allowed allowedQuarterHour;
        private final AreaLimiter.Allowed allowedCoverTime;
        private final AreaLimiter.Allowed allowedFourHours;
        private double usableWatts;
        private final Followable shown = new Followable();

        /** The same, if no unit proves to sleep or rest, and all kinds were measured. */
        private final Followable hoped = new Followable();

        private double unmeasuredWatts;
        private double sleepersSquares;
        private double joules;

        Side(int sign, int makers, AreaLimiter areas) {
            this.sign = sign;
            IntFunction<AreaLimiter.Allowed> allowed =
                    minutes -> areas.allowed(sign, nowSeconds, listenedSeconds, minutes * 60.0);
            allowedNow = allowed.apply(0);
            allowedQuarterHour = allowed.apply(BesideSchedule.SELLING_QUARTER_MINUTES);
            allowedCoverTime = allowed.apply(Figures.COVER_MINUTES);
            allowedFourHours = allowed.apply(BesideSchedule.FOUR_HOURS_MINUTES);
            now = new Reserve(makers);
            quarterHour = new Reserve(makers);
            coverTime = new Reserve(makers);
            fourHours = new Reserve(makers);
        }

        void add(TrackedUnit unit, double dropoutChance) {
            double ownWatts = unit.dependableWatts(sign);
            double watts = allowedNow.share(unit.slot) * ownWatts;
            double unitJoules = watts > 0 ? unit.charge.joules(sign) : 0;
            usableWatts += watts;
            unmeasuredWatts += unit.kind.unmeasuredShare() * watts;
            double movingSeconds = movingSeconds(unit);
            double awakeWatts = unit.response.reachedWatts(watts, movingSeconds);
            boolean sleeps = SetpointLeeway.isLong(unit.knownWakeSeconds(Double.POSITIVE_INFINITY));
            boolean untested = unit.maySleepUnseen(nowSeconds)
                    || unit.mayRestUnseen(sign, nowSeconds)
                    || (sleeps && !unit.delivery.hasCarriedLoad());
            double reachedWatts = untested ? 0 : awakeWatts;
            double times = 1 / Math.max(LEAST_SETTLED_SHARE, unit.response.settledShare(STEERED_SHARE * movingSeconds))
                    + swingShare;
            hoped.add(awakeWatts, times);
            shown.add(reachedWatts, times);
            sleepersSquares += sleeps ? reachedWatts * reachedWatts : 0;
            double sellableWatts = SELLABLE_SHARE * reachedWatts;
            joules += unitJoules;
            now.add(unit.maker.number, watts, dropoutChance);
            double quarterHourWatts =
                    Math.min(sellableWatts, SELLABLE_SHARE * allowedQuarterHour.share(unit.slot) * ownWatts);
            double coverTimeWatts = allowedCoverTime.share(unit.slot) * ownWatts;
            double fourHoursWatts =
                    Math.min(sellableWatts, SELLABLE_SHARE * allowedFourHours.share(unit.slot) * ownWatts);
            quarterHour.add(
                    unit.maker.number,
                    Math.min(quarterHourWatts, unit.charge.sustainedWatts(sign, QUARTER_HOUR_SECONDS)),
                    dropoutChance);
            coverTime.add(
                    unit.maker.number,
                    Math.min(coverTimeWatts, unit.charge.sustainedWatts(sign, COVER_SECONDS)),
                    dropoutChance);
            fourHours.add(
                    unit.maker.number,
                    Math.min(fourHoursWatts, unit.charge.sustainedWatts(sign, 4 * HOUR_SECONDS)),
                    dropoutChance);
        }

        /** How much of the deadline is left when a command takes effect. Plans leave out a unit that must wait long. */
        private double movingSeconds(TrackedUnit unit) {
            boolean reverses = sign * (unit.watts() + unit.charge.baselineWatts()) < 3 * unit.response.noiseWatts();
            double stallSeconds = Math.max(unit.knownWakeSeconds(nowSeconds), reverses ? unit.restSeconds() : 0);
            if (SetpointLeeway.isLong(Math.max(stallSeconds, unit.knownWakeSeconds(nowSeconds + DOZING_SECONDS)))) {
                return 0;
            }
            double waitSeconds = Math.max(0, unit.commands.changeFromSeconds() - nowSeconds)
                    + unit.link.latencySeconds()
                    + stallSeconds;
            return deadlineSeconds - waitSeconds;
        }

        Figures.Direction figures(double targetWatts) {
            double usedWatts = Math.max(0, sign * targetWatts);
            double inTimeWatts = shown.watts(allowedShare(unmeasuredWatts / Math.max(1, usableWatts)));
            double untestedWatts = Math.max(0, hoped.watts(allowedShare(0)) - inTimeWatts);
            long sureWatts = Math.round(Math.max(0, inTimeWatts - SLEEPERS_MARGIN * Math.sqrt(sleepersSquares)));
            return new Figures.Direction(
                    Math.round(usableWatts),
                    now.firmWatts(),
                    Math.round(Math.max(0, usableWatts - usedWatts)),
                    coverTime.firmWatts(),
                    sureWatts,
                    Math.round(joules / HOUR_SECONDS),
                    Math.min(quarterHour.firmWatts(), sureWatts),
                    Math.min(fourHours.firmWatts(), sureWatts),
                    Math.round(untestedWatts),
                    allowedCoverTime.withheld());
        }
    }

    public PoolCensus(
            List<TrackedUnit> units,
            Collection<Maker> makers,
            Headcount counted,
            double nowSeconds,
            double listenedSeconds,
            PoolSettings settings,
            AreaLimiter areas) {
        deadlineSeconds = settings.getDeadlineMs() / 1e3;
        bandShare = settings.getBandPct() / 100;
        shardsInPool = Shards.slotsOf(settings).getModulus();
        swingShare = UnreadPower.leastSwingShare(units);
        this.makers = makers;
        this.nowSeconds = nowSeconds;
        this.listenedSeconds = listenedSeconds;
        diagnosis = new UnitDiagnosis(listenedSeconds);
        this.counted = counted;
        up = new Side(1, makers.size(), areas);
        down = new Side(-1, makers.size(), areas);
        new UnitPrefetch(units).forAll(this::add);
    }

    /** By what share of a target the setpoints may pass what has come by its deadline, if that target is all that is sold. */
    private double allowedShare(double unmeasuredShare) {
        return bandShare + OverdriveLimit.harmlessShare(bandShare, shardsInPool * steerable, unmeasuredShare);
    }

    /** @param leastSeconds for so long it does whatever the count */
    public boolean holdsFor(Headcount count, double atSeconds, double leastSeconds) {
        return atSeconds < nowSeconds + leastSeconds
                || (atSeconds < nowSeconds + GOOD_SECONDS && count.isLike(counted));
    }

    public Figures figures(
            Headcount count,
            double deliveredWatts,
            double doubtWatts,
            double heldWatts,
            double uncoveredWatts,
            double targetWatts) {
        List<Figures.Maker> byMaker = makers.stream()
                .map(maker -> new Figures.Maker(
                        maker.name,
                        count.answering[maker.number],
                        count.silent[maker.number],
                        count.setAside[maker.number]))
                .toList();
        return new Figures(
                byMaker.stream()
                        .mapToInt(maker -> maker.answering() + maker.silent())
                        .sum(),
                byMaker.stream().mapToInt(Figures.Maker::answering).sum(),
                Math.round(deliveredWatts),
                Math.round(count.baselineWatts()),
                // The survey may be older than the count, and presumes what a unit will give later.
                Math.round(
                        Math.abs(heldWatts) > Math.abs(count.lostFromSightWatts())
                                ? heldWatts
                                : count.lostFromSightWatts()),
                up.figures(targetWatts),
                down.figures(targetWatts),
                byMaker,
                diagnosis.suspects(),
                Math.round(uncoveredWatts),
                count.unread(),
                Math.round(count.unreadWatts() + doubtWatts),
                Optional.of(count.unheardBaseline()),
                Optional.empty());
    }

    private void add(TrackedUnit unit) {
        if (unit.isRetired()) {
            return;
        }
        diagnosis.add(unit);
        if (unit.isAnswering(listenedSeconds) && !unit.link.isDeaf()) {
            double chance = unit.link.trusted(nowSeconds) ? DROPOUT_CHANCE : PROBATION_DROPOUT_CHANCE;
            steerable++;
            up.add(unit, chance);
            down.add(unit, chance);
        }
    }
}
