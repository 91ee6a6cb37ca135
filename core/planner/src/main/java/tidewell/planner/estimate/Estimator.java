package tidewell.planner.estimate;

import tidewell.planner.estimate.MeterRegister.News;
import tidewell.planner.estimate.SentCommands.Unrecorded;
import tidewell.protocol.MeterError;
import tidewell.protocol.ReportRow;

/**
 * Takes each report through the parts of its {@link TrackedUnit}. Every report is dated, and says what the unit was told and
 * can do. One that bears out a {@link SettledPeriod} then goes the short way, and any other the long way.
 */
public final class Estimator {
    /** A limit that tapers, or a baseline that wanders, takes less than this share of nameplate between two reports. */
    private static final double SUDDEN_SHARE = 0.04;

    /** Reports that are further apart can hide the loss of all commands of a target. */
    private static final double UNCONFIRMED_SECONDS = 1.75;

    private final Evidence evidence;
    private final SuddenLoss suddenLoss;
    private final Trajectory trajectory = new Trajectory();
    private final UnitResponse.Prediction prediction = new UnitResponse.Prediction();

    // Of the unit in hand, before this report: when it last reported, and what it then delivered.
    private double fromSeconds;
    private double fromWatts;

    /** Up to when its last reading was known to be no recording, or NaN if that was no sure value anyway. */
    private double vouchedSeconds;

    /** Whether the response can be trusted to lead from that reading to this report's. */
    private boolean unbroken;

    /** Whether this report's reading can also be dated well enough to prove anything. */
    private boolean proves;

    public Estimator(Evidence evidence, SuddenLoss suddenLoss) {
        this.evidence = evidence;
        this.suddenLoss = suddenLoss;
    }

    /** Returns how much more the unit delivered than was predicted. */
    public double heard(TrackedUnit unit, ReportRow report, double heardSeconds) {
        if (isStray(unit, report, heardSeconds)) {
            return 0;
        }
        fromSeconds = unit.link.reportSeconds();
        fromWatts = unit.watts;
        vouchedSeconds = unit.delivery.isSure() ? unit.delivery.vouchedSeconds() : Double.NaN;
        boolean rebooted = unit.link.everHeard() && unit.link.isNewBoot(report);
        takeLink(unit, report, heardSeconds, rebooted);
        News news = takeRegister(unit, report);
        unbroken = unit.delivery.isUnbroken();
        proves = unbroken && unit.link.isTimed();
        boolean commandsKnown = evidence.knowsCommands(unit, report.stamp(), unit.link.appliedSeconds(report));
        if (news.isReading() && !unit.delivery.showsPower(report, news)) {
            unit.unasked.unread(report, evidence.mayLackCommands(unit));
        }
        if (news.isReading() && !proves) {
            followKind(unit);
            unit.delivery.allowReading(report);
            evidence.unseen(unit, commandsKnown, unit.register.readingSeconds());
        }
        Unrecorded unrecorded = unbroken && unit.link.reportSeconds() - fromSeconds > UNCONFIRMED_SECONDS
                ? unit.commands.unrecorded(report, unit.link)
                : Unrecorded.NONE;
        takeState(unit, report, rebooted);
        if (unbroken) {
            suddenLoss.reported(unit.link.reportSeconds());
        }
        unit.unchanged = proves && unit.settledPeriod.isBorneOutBy(report, news, unit);
        double surprisedWatts = 0;
        if (unit.unchanged) {
            goShortWay(unit, report, news);
        } else {
            surprisedWatts = goLongWay(unit, report, news);
        }
        if (unrecorded.fromSeconds() < unit.link.reportSeconds()) {
            allow(unit, unrecorded);
        }
        return surprisedWatts;
    }

    /** Many units may lose their commands together, so these doubts add up. Beside an unsure reading all setpoints count already. */
    private void allow(TrackedUnit unit, Unrecorded lost) {
        boolean sure = !Double.isNaN(vouchedSeconds) && unit.delivery.isSure();
        double sinceSeconds = sure ? lost.fromSeconds() : Math.max(lost.fromSeconds(), unit.delivery.seconds());
        evidence.bounded(-lost.belowWatts(), lost.aboveWatts(), sinceSeconds, unit.link.reportSeconds());
        evidence.unsure(lost.aboveWatts(), lost.belowWatts(), sinceSeconds, unit.link.reportSeconds());
    }

    private static boolean isStray(TrackedUnit unit, ReportRow report, double heardSeconds) {
        if (unit.link.isFromBefore(report)) {
            if (!unit.link.answering(heardSeconds)) {
                unit.identity.clockWentBack(heardSeconds);
            }
            return true;
        }
        // Boot ids have no order, so a straggler from a boot that was never heard would pass for a new one.
        return unit.ended && unit.isRetired() && report.getSetpointW() != 0;
    }

    private static void takeLink(TrackedUnit unit, ReportRow report, double heardSeconds, boolean rebooted) {
        LinkEstimate link = unit.link;
        if (rebooted) {
            unit.identity.bootChanged(link.bootId(), report.getBootId(), heardSeconds);
        }
        unit.disbelieved = (unit.disbelieved || rebooted) && unit.identity.isInDoubt(heardSeconds);
        if (!link.everHeard() && report.getEpoch() == 0) {
            unit.stalls.neverSteered();
        }
        if (!link.heard(report, heardSeconds)) {
            unit.delivery.broke(link.reportSeconds());
        }
        unit.maker.unitHeard(link);
    }

    /** A reading that is no later than the last is no news. */
    private static News takeRegister(TrackedUnit unit, ReportRow report) {
        MeterRegister register = unit.register;
        News news = register.read(report, unit.link, unit.kind);
        if (unit.statedDoubt == null && (report.getRecordsFromReadings() || report.hasDoubtW())) {
            unit.statedDoubt = new StatedDoubt();
        }
        if (unit.statedDoubt != null) {
            unit.statedDoubt.reported(
                    report, unit.nameplateWatts, register.spanFromSeconds(), unit.link.reportSeconds());
        }
        return register.readingSeconds() > unit.delivery.seconds() ? news : News.NONE;
    }

    /** Takes all that a report says but its meter reading and its records. */
    private void takeState(TrackedUnit unit, ReportRow report, boolean rebooted) {
        LinkEstimate link = unit.link;
        if (rebooted) {
            unit.commands.rebooted(link.fenceSeconds());
        }
        unit.commands.reported(report, link);
        unit.presumedTripped = false;
        unit.withdrawn = report.getWithdrawn();
        unit.meterError = (float) MeterError.share(unit.enrolledErrorPermille, report);
        double heldSeconds = link.periodSeconds() + SentCommands.LONGEST_HOLD_SECONDS;
        unit.charge.reported(report, fromWatts, Math.min(link.reportSeconds() - fromSeconds, heldSeconds));
    }

    private void goShortWay(TrackedUnit unit, ReportRow report, News news) {
        if (news.isReading()) {
            unit.delivery.stay(report.getDeliveredW(), report.getSetpointW(), unit.register.readingSeconds(), evidence);
        }
        carryOn(unit, true);
        takeCounter(unit, report, news.isReading());
    }

    private double goLongWay(TrackedUnit unit, ReportRow report, News news) {
        Delivery delivery = unit.delivery;
        unit.unsettle();
        followKind(unit);
        takeLimits(unit, report);
        double lostWatts = unit.cutWatts;
        double surprisedWatts = -unit.cutWatts;
        if (news.isReading()) {
            takeReading(unit, report, news);
            lostWatts += delivery.lostWatts();
            surprisedWatts += delivery.surpriseWatts();
        }
        boolean steady = unit.isSteady(unit.link.reportSeconds());
        if (steady && unit.register.isDisputedAt(unit.link.reportSeconds())) {
            delivery.strike(delivery.watts(), delivery.vouchedSeconds(), delivery.seconds(), evidence);
        }

        boolean sound = news == News.FRESH && unit.meter.health() == Meter.Health.SOUND;
        unit.exam.reported(report.getSetpointW(), fromSeconds);
        if (sound) {
            unit.exam.read(report, unit.register.spanFromSeconds(), unit.register.readingSeconds());
        }
        if (unit.episode != null) {
            continueEpisode(unit, unit.episode, report, news);
        }
        unit.kind.improveFit(trajectory, unit.link.heardSeconds());

        carryOn(unit, steady);
        unit.passAnchor();
        unit.counter.metered(surprisedWatts);
        takeCounter(unit, report, sound);
        if (unbroken && Math.abs(lostWatts) > SUDDEN_SHARE * unit.nameplateWatts) {
            noteLoss(unit, lostWatts);
        }
        settle(unit, steady, report.getSetpointW());
        return surprisedWatts;
    }

    private static void followKind(TrackedUnit unit) {
        if (!unit.stepped && unit.stepWatts() > 0) {
            // What the step cut off has been taken for weakness or failure.
            unit.stepped = true;
            unit.meter.excuse();
            unit.response.forgetGain();
        }
        if (unit.stalls.followKind()) {
            unit.response.followKind(unit.canBePrompt());
        }
    }

    private static void takeLimits(TrackedUnit unit, ReportRow report) {
        double atSeconds = unit.link.reportSeconds();
        unit.cutWatts = (float) (unit.watts - unit.limited(unit.watts));
        if (unit.isCut() && unit.register.isLate()) {
            // The next readings are still from before the cut.
            unit.delivery.broke(atSeconds);
        }
        if (unit.hasStopped()) {
            // Its meter may have shown that a moment before its agent saw it.
            unit.meter.excuse();
            unit.unasked.stopped();
        }
        boolean unloaded = report.getSetpointW() == 0 && unit.commands.newestWatts(atSeconds) == 0;
        unit.ended = unloaded && unit.isRetired();
        if (unloaded) {
            double baselineWatts = unit.charge.baselineWatts();
            unit.stalls.asked(baselineWatts, false, baselineWatts + unit.watts, atSeconds, unit.response);
        }
    }

    private void takeReading(TrackedUnit unit, ReportRow report, News news) {
        Delivery delivery = unit.delivery;
        double anchorSeconds = delivery.seconds();
        double anchorWatts = delivery.watts();
        if (unbroken) {
            delivery.amidLoss = suddenLoss.mayHideMore(unit.register.readingSeconds());
            delivery.read(report, news, trajectory, prediction, proves ? evidence : Evidence.NONE);
        } else {
            delivery.readAfresh(report, news, unit.register.readingSeconds());
            if (fromSeconds == Double.NEGATIVE_INFINITY && !unit.disbelieved) {
                unit.commands.presumeEarlier(delivery.watts() / unit.response.gain());
            }
        }
        if (vouchedSeconds < anchorSeconds && (!unbroken || delivery.isUnexpected())) {
            delivery.strike(anchorWatts, vouchedSeconds, anchorSeconds, evidence);
        }
    }

    private void continueEpisode(TrackedUnit unit, StepEpisode episode, ReportRow report, News news) {
        MeterRegister register = unit.register;
        if (!StepEpisode.isFree(unit, report.getSetpointW())) {
            episode.close();
        } else if (news == News.FRESH) {
            unit.commands.write(trajectory.schedule, unit.link.reportSeconds(), Double.POSITIVE_INFINITY);
            episode.read(
                    trajectory.schedule, report.getDeliveredW(), register.readingSeconds(), register.spanSeconds());
            unit.kind.fit.read();
        }
        if (!episode.isOpen(unit.link.reportSeconds())) {
            unit.kind.episodeEnded(episode);
            unit.episode = null;
        }
    }

    /** Carries delivery on from the newest reading to the newest report. */
    private void carryOn(TrackedUnit unit, boolean steady) {
        double anchorSeconds = unit.delivery.seconds();
        unit.watts = (float) unit.delivery.watts();
        unit.wattsPerSecond = (float) unit.delivery.wattsPerSecond();
        if (!steady && anchorSeconds > Double.NEGATIVE_INFINITY && anchorSeconds < unit.link.reportSeconds()) {
            unit.writePast(trajectory);
            trajectory.span(unit.watts, anchorSeconds, unit.link.reportSeconds());
            trajectory.moving(unit.wattsPerSecond);
            unit.watts = (float) unit.response.follow(trajectory);
            unit.wattsPerSecond = (float) trajectory.endWattsPerSecond();
        }
    }

    /** @param metered whether the report brought a new reading from a sound meter */
    private void takeCounter(TrackedUnit unit, ReportRow report, boolean metered) {
        double atSeconds = unit.link.reportSeconds();
        double nameplateWatts = unit.nameplateWatts;
        if (metered) {
            double untilSeconds = Math.min(unit.register.spanFromSeconds(), unit.register.vouchedSeconds());
            unit.counter.meteredUntil(untilSeconds, atSeconds, nameplateWatts);
        }
        unit.counter.read(report, atSeconds - fromSeconds, fromWatts, unit.watts, nameplateWatts);
        unit.unasked.counted();
        unit.countedOffWatts = (float) Math.clamp(unit.counter.offWatts(), -nameplateWatts, nameplateWatts);
    }

    private void noteLoss(TrackedUnit unit, double lostWatts) {
        unit.lostSeconds = unit.link.reportSeconds();
        boolean stated = Math.abs(unit.cutWatts) > Math.abs(lostWatts) / 2;
        if (stated || unit.isPrompt()) {
            double keptWatts = Math.signum(lostWatts) * (unit.watts + unit.charge.baselineWatts());
            suddenLoss.lost(unit.lostSeconds, lostWatts, keptWatts / unit.nameplateWatts, stated);
        }
    }

    private static void settle(TrackedUnit unit, boolean steady, int setpointWatts) {
        double totalWatts = unit.charge.baselineWatts() + unit.response.gain() * setpointWatts;
        boolean heads = unit.stalls.isHeadingFor(totalWatts, setpointWatts != 0);
        unit.renewedWatts = heads ? setpointWatts : Double.NaN;
        if (steady && heads) {
            unit.settledPeriod.beginIfClear(unit, setpointWatts);
        }
    }
}
