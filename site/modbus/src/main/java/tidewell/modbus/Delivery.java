package tidewell.modbus;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.DoubleSummaryStatistics;
import java.util.OptionalDouble;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidewell.modbus.driver.BatteryReading;
import tidewell.modbus.driver.SiteReading;
import tidewell.modbus.driver.Standing;

/**
 * Splits a battery's metered power into baseline and delivery. A setpoint replaces the inverter's own control,
 * so what that would do cannot be seen meanwhile. The baseline follows the house if a site meter has shown that it does.
 * Otherwise it is what the inverter did last, until it is stale. What no second source bears out is stated as doubt.
 */
final class Delivery {
    /** A reading that is older is unknown, and so is the energy since. */
    static final long FRESH_MILLIS = 1_000;

    /** Two seconds' worth, since a register that is refreshed once a second shows a wrong value ten times. */
    static final int BASELINE_READINGS = 21;

    static final long MAX_BASELINE_AGE_MILLIS = 300_000;

    /** Longer than one wrong refresh lasts. */
    static final long ASTRAY_MILLIS = 1_200;
    /** The pool takes two reports in a row that no command explains for a wrong meter. */
    private static final long SUN_ASTRAY_MILLIS = 150;
    /** Less is not worth the rest that a new baseline takes. */
    static final double LEAST_CHANGE_WATTS = 300;

    /** Of the range of what was asked. */
    private static final double OVERSHOOT = 0.25;

    private static final int PEAKS_PER_BASELINE = 5;

    private record Replaced(OptionalDouble totalWatts, long fadedMillis) {}

    private final long settleMillis;
    private boolean setpointHasSun;
    /** Units that were steered together must not rest together. */
    private final long baselineAgeMillis;

    private final MeterProbe probe;
    private final Median latest = new Median(3);
    private final Median latestAc = new Median(3);
    private final Losses losses;
    private final Word word;
    private final OwnControl own;
    private final Connection connection;
    private final HouseSteps houseSteps;
    private final Curtailment curtailment = new Curtailment();
    private final Headroom headroom;
    private final Standing acRegister = new Standing();
    private final EnergyTotals tally = new EnergyTotals();
    private final CounterCheck inverterCounter = new CounterCheck();
    private final CounterCheck siteCounter = new CounterCheck();
    private final Lateness lateness;
    private final Reversal reversal = new Reversal();
    private final Median ownAc = new Median(BASELINE_READINGS);
    private final Median ownDc = new Median(BASELINE_READINGS);
    private final Deque<Replaced> fading = new ArrayDeque<>();
    /** The baseline stands for it while there is none. */
    private OptionalDouble askedWatts = OptionalDouble.empty();

    private OptionalDouble baselineWatts = OptionalDouble.empty();
    private double sunWatts;
    /** What the baseline and the sun are split from, anew with each reading, since more is learned of both. */
    private @Nullable BatteryReading atRest;

    private long staleFromMillis = Long.MIN_VALUE;
    private long sampledMillis = Long.MIN_VALUE / 2;
    private long readMillis = Long.MIN_VALUE / 2;
    private int setpointWatts;
    private double watts;
    /** The part of that which is reported as doubt. It still counts as energy, since the grid gets it. */
    private double unaskedWatts;

    /** How far the battery may have followed its house since the reading. */
    private double unshownStepWatts;

    /** Since the last rest. */
    private double sunChangeWatts;

    /** The part of the load that the sun took back as the battery stepped, which is not claimed. */
    private double unshownWatts;

    private boolean sunNeedsARest;
    private long sunBeyondDoubtMillis;
    private double doubtWatts;
    private boolean wasStill;
    private long loadedMillis;
    private final AtomicLong beliedJoules = new AtomicLong();
    private long followedMillis = Long.MIN_VALUE;
    private double ratedWatts;
    private double scaleWatts;
    private double lowestWatts = Double.NEGATIVE_INFINITY;
    private double highestWatts = Double.POSITIVE_INFINITY;
    /** Those two say nothing of an inverter whose own control passes them. */
    private boolean restedWithinLimits;

    /** When nothing last spoke against the baseline. */
    private long inStepMillis;

    /** The same for the sun alone. */
    private long sunInStepMillis;

    /** Until when a reading may be of a time at which it followed. */
    private long lateUntilMillis = Long.MIN_VALUE;

    /** From when on the meter shows the inverter's own control. At a start, an earlier setpoint may still be fading. */
    private long ownFromMillis = Long.MAX_VALUE;

    Delivery(Options options, Losses losses, RandomGenerator chance) {
        this.losses = losses;
        baselineAgeMillis = chance.nextLong(MAX_BASELINE_AGE_MILLIS / 2, MAX_BASELINE_AGE_MILLIS);
        settleMillis = options.settleMillis();
        word = new Word(options.control());
        own = new OwnControl(options, word);
        connection = new Connection(options);
        houseSteps = new HouseSteps(settleMillis + FRESH_MILLIS);
        probe = new MeterProbe(settleMillis, !options.hasCommandGap());
        lateness = new Lateness(settleMillis);
        headroom = new Headroom(lateness, baselineAgeMillis / PEAKS_PER_BASELINE, !options.hasCommandGap());
    }

    /** @param totalWatts the baseline included */
    void steered(int setpointWatts, double totalWatts, long nowMillis) {
        this.setpointWatts = setpointWatts;
        if (nowMillis >= ownFromMillis) {
            loadedMillis = nowMillis;
            lateness.loaded(totalWatts - baselineWatts.orElse(totalWatts), nowMillis);
        }
        ask(OptionalDouble.of(totalWatts), nowMillis);
        stillSteered();
    }

    /** Its registers show that it was steered at some time. That matters only until there is a baseline. */
    void onceSteered(long nowMillis) {
        if (baselineWatts.isEmpty()) {
            reversal.mayBeAgainst(nowMillis);
        }
    }

    /** Whether a setpoint is for the AC terminals, and not for the battery alone. */
    void setpointHasSun(boolean hasSun) {
        setpointHasSun = hasSun;
        curtailment.acIsHeld(hasSun);
    }

    void stillSteered() {
        ownFromMillis = Long.MAX_VALUE;
        forgetOwnReadings();
    }

    private void forgetOwnReadings() {
        ownAc.clear();
        ownDc.clear();
    }

    void released(long nowMillis) {
        setpointWatts = 0;
        ask(OptionalDouble.empty(), nowMillis);
        ownFromMillis = Math.min(ownFromMillis, nowMillis + settleMillis);
    }

    private void ask(OptionalDouble totalWatts, long nowMillis) {
        fading.removeIf(replaced -> replaced.fadedMillis() < nowMillis);
        if (!totalWatts.equals(askedWatts)) {
            fading.add(new Replaced(askedWatts, nowMillis + settleMillis + FRESH_MILLIS));
            askedWatts = totalWatts;
        }
    }

    /** The inverter has dropped a setpoint. What it does now is for its owner, whose wishes may have changed. */
    void abandoned(long nowMillis) {
        doubtWatts += Math.abs(watts);
        tally.claim(0, doubtWatts, 0, nowMillis);
        watts = unaskedWatts = unshownStepWatts = 0;
        lateUntilMillis = Long.MIN_VALUE;
        probe.abandoned();
        staleFromMillis = Long.MIN_VALUE;
    }

    /** Its timer has not ended a setpoint, so it has followed that for all the time that it was not read. */
    void outlasted(long nowMillis) {
        beliedJoules.addAndGet((long) Math.ceil(tally.outlastedJoules(nowMillis)));
    }

    /** The inverter refuses its release, so it misses the rest in which its baseline would have been taken anew. */
    void heldOn() {
        staleFromMillis = Long.MIN_VALUE;
    }

    /** It must be left to its own control until the baseline has been taken anew. */
    boolean stale(long nowMillis) {
        return nowMillis >= staleFromMillis;
    }

    /**
     * @param netWattHours by the inverter's counters, or NaN
     * @param following its registers say that it follows a setpoint
     */
    void metered(BatteryReading reading, double netWattHours, SiteReading site, boolean following, long nowMillis) {
        if (nowMillis - sampledMillis > FRESH_MILLIS) {
            latest.clear();
            latestAc.clear();
            forgetOwnReadings();
        }
        sampledMillis = nowMillis;
        inverterCounter.see(reading.acWatts(), netWattHours, nowMillis);
        siteCounter.see(site.watts(), site.netWattHours(), nowMillis);
        own.metered(site.watts(), nowMillis >= ownFromMillis, nowMillis);
        takeBaseline(reading, nowMillis);
        OptionalDouble acWatts = latestAc.with(reading.acWatts());
        latest.with(losses.batteryWatts(reading, atRest == null ? reading : atRest))
                .ifPresent(totalWatts -> split(reading, acWatts.orElseThrow(), totalWatts, following, nowMillis));
    }

    private void takeBaseline(BatteryReading reading, long nowMillis) {
        if (nowMillis - FRESH_MILLIS >= ownFromMillis) {
            probe.settled();
        }
        if (nowMillis >= ownFromMillis && reversal.mayBeWaiting(nowMillis)) {
            staleFromMillis = Long.MIN_VALUE;
        } else if (nowMillis >= ownFromMillis && !probe.isFrozen()) {
            OptionalDouble dcWatts = ownDc.with(reading.dcWatts());
            ownAc.with(reading.acWatts()).ifPresent(acWatts -> {
                atRest = new BatteryReading(acWatts, dcWatts.orElseThrow(), reading.otherWatts());
                double ownWatts = losses.batteryWatts(atRest, atRest);
                restedWithinLimits = isWithinLimits(ownWatts);
                own.rested(acWatts, ownWatts, each -> Math.clamp(each, lowestWatts, highestWatts), nowMillis);
                curtailment.rested(acWatts, ownWatts, nowMillis);
                staleFromMillis = own.isClear() ? nowMillis + baselineAgeMillis : staleFromMillis;
            });
        }
        if (atRest != null && !own.followsItsHouse()) {
            baselineWatts = OptionalDouble.of(losses.batteryWatts(atRest, atRest));
            sunWatts = atRest.acWatts() - baselineWatts.getAsDouble();
        }
    }

    /** @param totalWatts the battery's, which is a median like {@code acWatts} */
    private void split(BatteryReading reading, double acWatts, double totalWatts, boolean following, long nowMillis) {
        boolean resting = nowMillis >= ownFromMillis;
        double heldSunWatts = setpointHasSun ? acWatts - totalWatts : 0;
        own.steered(totalWatts + heldSunWatts, askedWatts.orElse(totalWatts) + heldSunWatts, resting, nowMillis);
        own.watchTheHouse(setpointWatts, resting);
        double unservedWatts = 0;
        double promptWatts = baselineWatts.orElse(totalWatts);
        if (own.followsItsHouse()) {
            double wantedWatts = own.followingWatts() - heldSunWatts;
            baselineWatts = OptionalDouble.of(Math.clamp(wantedWatts - own.fleetingWatts(), lowestWatts, highestWatts));
            unservedWatts = wantedWatts - Math.clamp(wantedWatts, lowestWatts, highestWatts);
            promptWatts = Math.abs(own.fleetingWatts()) > ratedWatts
                    ? baselineWatts.getAsDouble()
                    : HouseSteps.within(wantedWatts, baselineWatts.stream());
            sunWatts = acWatts - totalWatts;
        }
        connection.followed(totalWatts, latelyAsked(nowMillis).summaryStatistics(), resting);
        connection.see(
                own,
                baselineWatts.orElse(totalWatts),
                promptWatts,
                askedWatts.orElse(totalWatts),
                setpointHasSun ? sunWatts : 0,
                resting);
        boolean atTheGrid = own.followsItsHouse() && own.isMetered();
        double loadWatts =
                atTheGrid ? own.exportedWatts() + unservedWatts : totalWatts - baselineWatts.orElse(totalWatts);
        double madeUpWatts = following ? madeUpForTheSun(totalWatts, acWatts - totalWatts, nowMillis) : 0;
        watchTheSun(reading, acWatts, totalWatts, resting || atTheGrid ? 0 : loadWatts, following, nowMillis);
        watchTheHeadroom(acWatts, totalWatts, resting ? 0 : loadWatts, atTheGrid, nowMillis);
        weighTheSun(reading, loadWatts, madeUpWatts, nowMillis);
        double shownWatts = resting ? 0 : loadWatts - unshownWatts;
        reversal.see(totalWatts, baselineWatts, !resting, nowMillis);
        if (askedWatts.orElse(0) * baselineWatts.orElse(0) < 0) {
            reversal.mayBeAgainst(nowMillis);
        }
        lateness.shown(shownWatts, nowMillis);
        lateUntilMillis = following ? nowMillis + lateness.millis() : lateUntilMillis;
        watts = following ? shownWatts : leftOfASetpoint(shownWatts, nowMillis);
        houseSteps.asked(setpointWatts, askedWatts.orElse(baselineWatts.orElse(totalWatts)) - setpointWatts, nowMillis);
        unaskedWatts = atTheGrid
                ? houseSteps.unaskedWatts(watts, totalWatts - loadWatts, scaleWatts, nowMillis - lateness.millis())
                : 0;
        unshownStepWatts = atTheGrid && following
                ? houseSteps.unshownWatts(watts, baselineWatts.orElse(0), scaleWatts, nowMillis - lateness.millis())
                : 0;
        double explainedWatts = atTheGrid || madeUpWatts > 0 || isExplained(totalWatts, nowMillis) ? watts : 0;
        probe.see(reading, totalWatts, explainedWatts, following, nowMillis);
        staleFromMillis = probe.isFrozen() || connection.needsARest() ? Long.MIN_VALUE : staleFromMillis;

        double splitWatts = own.doubtWatts(totalWatts - loadWatts, loadWatts)
                + (atTheGrid
                        ? Math.abs(unservedWatts) + headroom.doubtWatts()
                        : doubtOfLosses(reading) + Math.max(curtailment.doubtWatts(), headroom.doubtWatts()));
        claim(probe.isInDoubt() ? 0 : explainedWatts, splitWatts + Math.abs(shownWatts - watts), following, nowMillis);
        boolean outdated = following
                && (cannotGiveItsBaseline(totalWatts, nowMillis)
                        || sunNeedsARest
                        || headroom.needsARest()
                        || own.hasOutdated(baselineWatts.orElse(0), loadWatts)
                        || Math.abs(unservedWatts) > LEAST_CHANGE_WATTS);
        inStepMillis = outdated ? inStepMillis : nowMillis;
        // Registers of different ages can pass a step of the battery off as one of the sun, but no more than that.
        double sunsOwnWatts = sunNeedsARest ? Math.abs(sunChangeWatts) - steppedWatts(nowMillis) : 0;
        sunInStepMillis = Math.max(madeUpWatts, sunsOwnWatts) > LEAST_CHANGE_WATTS ? sunInStepMillis : nowMillis;
        readMillis = nowMillis;
    }

    private void watchTheSun(
            BatteryReading reading,
            double acWatts,
            double totalWatts,
            double loadWatts,
            boolean following,
            long nowMillis) {
        if (atRest != null) {
            sunChangeWatts = acWatts - totalWatts - (atRest.acWatts() - losses.batteryWatts(atRest, atRest));
            curtailment.see(acWatts, totalWatts, loadWatts, sunChangeWatts, doubtOfLosses(reading), nowMillis);
        }
        if (following) {
            curtailment.loaded(acWatts, totalWatts);
        }
    }

    /** One that holds its meter at zero would export nothing without a charge. It would export a sun that its battery cannot take. */
    private void watchTheHeadroom(
            double acWatts, double totalWatts, double loadWatts, boolean atTheGrid, long nowMillis) {
        boolean sunny = curtailment.restedInTheSun() || (atTheGrid && sunWatts > own.slackWatts());
        boolean wouldStoreIt =
                atTheGrid && !own.isNearlyFull() && -lowestWatts >= Math.min(ratedWatts, curtailment.capWatts());
        if (sunny && loadWatts < 0 && !atTheGrid) {
            headroom.charging(acWatts, loadWatts, own.export(), nowMillis);
        } else if (sunny && loadWatts > 0 && !setpointHasSun && !wouldStoreIt) {
            headroom.discharging(
                    acWatts, totalWatts, loadWatts, curtailment.tradedWatts() > 0, own.export(), nowMillis);
        } else {
            headroom.free(nowMillis);
        }
    }

    /** A change of the sun that is small, or came with no step of the battery, is likelier a cloud, and is only in doubt. */
    private void weighTheSun(BatteryReading reading, double loadWatts, double madeUpWatts, long nowMillis) {
        double tradedWatts = curtailment.tradedWatts() - madeUpWatts;
        double largeWatts = Math.min(LEAST_CHANGE_WATTS, Math.abs(loadWatts) / 2);
        double byStepsWatts = Math.min(tradedWatts, Math.max(Math.abs(unshownWatts), steppedWatts(nowMillis)));
        unshownWatts = byStepsWatts > largeWatts ? Math.copySign(byStepsWatts, loadWatts) : 0;
        boolean inDoubt = tradedWatts > largeWatts || curtailment.mayHideTheSun();
        sunBeyondDoubtMillis = inDoubt ? sunBeyondDoubtMillis : readMillis;
        acRegister.see(reading.acWatts(), nowMillis);
        // One that has not moved at all is left to the probe, since it may be frozen.
        sunNeedsARest = inDoubt && acRegister.hasMovedAfter(sunBeyondDoubtMillis);
    }

    /** The range of the setpoints that the meter may still be on its way between. */
    private double steppedWatts(long nowMillis) {
        var asked = latelyAsked(nowMillis + settleMillis - lateness.millis()).summaryStatistics();
        return asked.getMax() - asked.getMin();
    }

    private double doubtOfLosses(BatteryReading reading) {
        return atRest == null ? 0 : losses.doubtWatts(reading, atRest) + losses.doubtWatts(atRest, atRest);
    }

    /** @param splitWatts how far the delivery may be off, if all registers tell the truth */
    private void claim(double claimedWatts, double splitWatts, boolean following, long nowMillis) {
        double anyWatts = ratedWatts + Math.abs(baselineWatts.orElse(0));
        var reach = reach(nowMillis);
        reach.accept(baselineWatts.orElse(0) + watts);
        double reachWatts = reach.getMax() - reach.getMin();
        followedMillis = following ? nowMillis : followedMillis;
        boolean loaded = watts != 0 || nowMillis <= followedMillis + lateness.millis();
        doubtWatts = loaded ? Math.min(splitWatts, anyWatts) : 0;
        if (loaded && (inverterCounter.isDisputed() || (own.isMetered() && siteCounter.isDisputed()))) {
            doubtWatts = anyWatts;
        } else if (loaded && (probe.isStill() || claimedWatts != watts)) {
            doubtWatts =
                    following && !probe.hasMovedSinceRest() ? anyWatts : Math.min(doubtWatts + reachWatts, anyWatts);
        }
        if (!following && reversal.mayBeWaiting(nowMillis)) {
            doubtWatts = Math.max(doubtWatts, Math.min(own.mayOweWatts(baselineWatts.orElse(0)), anyWatts));
        }
        tally.claim(claimedWatts, doubtWatts, loaded ? doubtWatts + reachWatts : 0, nowMillis);
        word.spared(loaded ? anyWatts - doubtWatts : 0, nowMillis);
        beliedJoules.addAndGet((long) Math.ceil(word.takeBeliedJoules() + curtailment.takeBeliedJoules()));

        // What a register showed since it last moved, or since its counter last agreed, is in doubt only now.
        boolean still = probe.isStill() || own.meterIsStill();
        if (loaded && still && !wasStill) {
            tally.doubt(doubtWatts * Math.min(Standing.STILL_MILLIS, nowMillis - loadedMillis) / 1_000);
        }
        wasStill = still;
        double siteJoules = siteCounter.takeDisputedJoules();
        tally.doubt(inverterCounter.takeDisputedJoules() + (own.isMetered() ? siteJoules : 0));
    }

    /** Once the meter has caught up with a release, that only fades. Any rise is then the house's. */
    private double leftOfASetpoint(double shownWatts, long nowMillis) {
        DoubleStream stillToShow = nowMillis < lateUntilMillis
                ? latelyAsked(nowMillis).map(each -> (1 + OVERSHOOT) * (each - baselineWatts.orElse(each)))
                : DoubleStream.empty();
        return HouseSteps.within(shownWatts, DoubleStream.concat(DoubleStream.of(watts), stillToShow));
    }

    /** Any thread may ask. */
    long takeBeliedJoules() {
        return beliedJoules.getAndSet(0);
    }

    /** The most that the device says its AC terminals give. */
    void capped(double watts) {
        curtailment.limited(watts, own.slackWatts());
        headroom.limited(own.slackWatts());
    }

    /** The nearest power of the battery that its site may have, and that would reach the AC side. */
    double within(double batteryWatts) {
        return connection.within(own.followsItsHouse() ? batteryWatts : curtailment.within(batteryWatts));
    }

    /** What the device says that the battery can take and give now. */
    void limited(double lowestWatts, double highestWatts, double ratedWatts, double scaleWatts) {
        this.ratedWatts = ratedWatts;
        this.scaleWatts = scaleWatts;
        own.rated(scaleWatts);
        this.lowestWatts = lowestWatts;
        this.highestWatts = highestWatts;
    }

    private boolean isWithinLimits(double totalWatts) {
        return totalWatts >= lowestWatts - LEAST_CHANGE_WATTS && totalWatts <= highestWatts + LEAST_CHANGE_WATTS;
    }

    /** It has got full or empty, and says so or does less than both its baseline and every recent setpoint. */
    private boolean cannotGiveItsBaseline(double totalWatts, long nowMillis) {
        double baseline = baselineWatts.orElse(0);
        double way = Math.signum(baseline);
        double leastWatts = latelyAsked(nowMillis).map(each -> way * each).reduce(way * baseline, Math::min);
        boolean fallsShort = leastWatts > LEAST_CHANGE_WATTS
                && leastWatts - way * totalWatts > Math.max(LEAST_CHANGE_WATTS, OVERSHOOT * leastWatts)
                && isExplained(totalWatts, nowMillis)
                && !reversal.mayBeWaiting(nowMillis);
        return fallsShort || (restedWithinLimits && !isWithinLimits(baseline));
    }

    /** The sun or the house has changed, or the battery cannot give its baseline. */
    boolean astray() {
        return readMillis - inStepMillis > ASTRAY_MILLIS || readMillis - sunInStepMillis > SUN_ASTRAY_MILLIS;
    }

    /** Where a setpoint includes the sun, the battery leaves it by as much as the sun changes. This has no sign. */
    private double madeUpForTheSun(double totalWatts, double sunNowWatts, long nowMillis) {
        var asked = latelyAsked(nowMillis).summaryStatistics();
        double offWatts = totalWatts - Math.clamp(totalWatts, asked.getMin(), asked.getMax());
        boolean makesUp = setpointHasSun && offWatts != 0 && (sunWatts - sunNowWatts) / offWatts > 1 - OVERSHOOT;
        return makesUp ? Math.abs(offWatts) : 0;
    }

    private DoubleStream latelyAsked(long nowMillis) {
        return Stream.concat(
                        Stream.of(askedWatts),
                        fading.stream()
                                .filter(replaced -> replaced.fadedMillis() >= nowMillis)
                                .map(Replaced::totalWatts))
                .mapToDouble(each -> each.orElse(baselineWatts.orElse(0)));
    }

    /** Whether a battery could show this on its way between standstill, its baseline and what it was lately asked. */
    private boolean isExplained(double totalWatts, long nowMillis) {
        var range = reach(nowMillis);
        double marginWatts = OVERSHOOT * (range.getMax() - range.getMin());
        return totalWatts >= range.getMin() - marginWatts && totalWatts <= range.getMax() + marginWatts;
    }

    private DoubleSummaryStatistics reach(long nowMillis) {
        return DoubleStream.concat(DoubleStream.of(0, baselineWatts.orElse(0)), latelyAsked(nowMillis))
                .summaryStatistics();
    }

    OptionalDouble baselineWatts(long nowMillis) {
        return nowMillis - readMillis <= FRESH_MILLIS && !probe.isFrozen() ? baselineWatts : OptionalDouble.empty();
    }

    /** However old. */
    OptionalDouble lastBaselineWatts() {
        return baselineWatts;
    }

    /** See {@link MeterProbe#nudged} and {@link Headroom}. */
    double nudged(double totalWatts, double ratedWatts) {
        double loadWatts = totalWatts - baselineWatts.orElse(totalWatts);
        return probe.nudged(totalWatts, ratedWatts) - Math.clamp(loadWatts, 0, headroom.nudgeWatts());
    }

    boolean isInVain(double totalWatts) {
        return probe.isInVain(totalWatts);
    }

    Connection connection() {
        return connection;
    }

    OwnControl ownControl() {
        return own;
    }

    /** As it was when a baseline that is held was taken. A steered inverter may curtail it, which would feed back. */
    double sunWatts() {
        return sunWatts;
    }

    /** What the battery can take without the grid: its inverter's sun, or what it took by itself at its last rest. */
    double offGridWatts() {
        return Math.max(Math.max(0, sunWatts), atRest == null ? 0 : -losses.batteryWatts(atRest, atRest));
    }

    OptionalDouble watts(long nowMillis) {
        return baselineWatts(nowMillis).isPresent() ? OptionalDouble.of(watts - unaskedWatts) : OptionalDouble.empty();
    }

    /** The most by which that may be off. */
    double doubtWatts() {
        return doubtWatts + Math.max(Math.abs(unaskedWatts), unshownStepWatts);
    }

    EnergyTotals tally() {
        return tally;
    }
}
