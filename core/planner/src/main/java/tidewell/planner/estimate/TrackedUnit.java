package tidewell.planner.estimate;

import tidewell.protocol.Stamp;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Report;

/** All that is believed of one unit, kept up to date by its reports and commands. */
public final class TrackedUnit {

    /** Commands are remembered this much longer than the dead time, which may itself be wrong. */
    private static final double MEMORY_SECONDS = 1;

    /** No battery gives more than it is asked, so a gain above this is more likely a meter that reads high. */
    private static final double HIGHEST_HONEST_GAIN = 1.02;

    /** A reading within this many deviations of the meter's noise is no news. */
    private static final double NOISE_DEVIATIONS = 3;

    /** After this many steady readings under load, one goes the long way, so that the gain is still learned. */
    private static final int STEADY_RUN = 11;

    public final int slot;
    public final Maker maker;
    public final float nameplateWatts;
    public final UnitLink link;
    public final SentCommands commands;
    public final Response response;
    public final Charge charge;
    public final Meter meter;

    private Unit enrolled;
    private boolean retired;
    private boolean active;
    private boolean withdrawn;
    private byte steadyReadings;

    // Delivery at the newest report: the best guess, and the bounds that the meter can vouch for.
    private float watts;
    private float leastWatts;
    private float mostWatts;

    /** While the unit is silent: the last moment at which a command is thought to have reached it. */
    public double cutSeconds;

    /** While the unit is silent: whether it is thought to have lost power. */
    public boolean presumedTripped;

    public TrackedUnit(Unit unit, Maker maker, CommandDelays delays) {
        link = new UnitLink(delays);
        this.maker = maker;
        enrolled = unit;
        slot = unit.getSlot();
        stand(unit);
        nameplateWatts = Math.max(1, Math.max(unit.getDischargeW(), unit.getChargeW()));
        commands = new SentCommands(nameplateWatts);
        response = new Response(nameplateWatts);
        charge = new Charge(unit.getDischargeW(), unit.getChargeW(), unit.getCapacityWh());
        meter = new Meter(nameplateWatts, Stagger.phase(slot));
    }

    /** Takes a change that leaves the battery as it was. Otherwise what was learned is void, and this says false. */
    public boolean amend(Unit unit) {
        if (!unit.getMaker().equals(enrolled.getMaker())
                || unit.getDischargeW() != enrolled.getDischargeW()
                || unit.getChargeW() != enrolled.getChargeW()
                || unit.getCapacityWh() != enrolled.getCapacityWh()) {
            return false;
        }
        enrolled = unit;
        stand(unit);
        return true;
    }

    private void stand(Unit unit) {
        active = unit.getStanding() == Unit.Standing.ACTIVE;
        retired = unit.getStanding() == Unit.Standing.RETIRED;
    }

    /** Returns how much more the unit delivered than was predicted. */
    public double heard(
            Report report,
            double heardSeconds,
            Trajectory trajectory,
            Response.Prediction expected,
            Evidence evidence,
            SuddenLoss suddenLoss) {
        boolean rebooted = link.everHeard() && link.isNewBoot(report);
        double fromSeconds = link.reportSeconds();
        double fromLeastWatts = leastWatts;
        double fromMostWatts = mostWatts;
        link.heard(report, heardSeconds);
        double sinceSeconds = link.reportSeconds() - fromSeconds;
        boolean unbroken = !rebooted && sinceSeconds <= UnitLink.GAP_SECONDS;
        boolean witnessed = unbroken && link.isTimed();
        long stamp = Stamp.of(report.getEpoch(), report.getRevision());
        boolean commandsKnown = evidence.knowsCommands(this, stamp, link.appliedSeconds(report));
        if (!witnessed) {
            allowReading(report);
            evidence.unseen(this, commandsKnown, fromSeconds, link.reportSeconds());
        }
        if (rebooted) {
            commands.rebooted(link.fenceSeconds());
        }
        commands.reported(report, link);
        presumedTripped = false;
        withdrawn = report.getWithdrawn();
        charge.reported(report, watts, Math.min(sinceSeconds, SentCommands.LONGEST_HOLD_SECONDS));
        double surprisedWatts = 0;
        double turnedWatts = 0;
        if (!unbroken) {
            readAfresh(report);
        } else if (!readSteady(report, fromSeconds, suddenLoss)) {
            steadyReadings = 0;
            surprisedWatts = read(report, fromSeconds, trajectory, expected, suddenLoss);
            turnedWatts = trajectory.turnedWatts(response.deadSeconds());
        }
        if (witnessed) {
            evidence.seen(this, fromSeconds, fromLeastWatts, fromMostWatts, turnedWatts);
        }
        commands.forgetBefore(link.reportSeconds() - response.deadSeconds() - MEMORY_SECONDS);
        return surprisedWatts;
    }

    /** After a silence there is no prediction to judge a reading by. */
    private void readAfresh(Report report) {
        if (isPlausible(report) && !meter.isFaulty(link.reportSeconds())) {
            believe(report.getDeliveredW());
        } else {
            believe(0);
            allowAnyOrder();
        }
    }

    /**
     * The short way for most readings: those of a healthy unit that stands at an unchanged setpoint, and meters just
     * that. Any other is left unread, and this says false.
     */
    private boolean readSteady(Report report, double fromSeconds, SuddenLoss suddenLoss) {
        double atSeconds = link.reportSeconds();
        double setpointWatts =
                commands.steadyWatts(fromSeconds - response.deadSeconds() - response.deadDoubtSeconds(), atSeconds);
        double goalWatts = response.gain() * setpointWatts;
        int reading = report.getDeliveredW();
        boolean steady = Math.abs(reading - goalWatts) < NOISE_DEVIATIONS * noiseWatts()
                && (setpointWatts == 0 ? Math.abs(watts) < noiseWatts() : response.hasSettled(watts, goalWatts))
                && steadyReadings < STEADY_RUN
                && report.hasDeliveredW()
                && meter.isHealthy(fromSeconds)
                && !withdrawn
                && charge.allows(goalWatts)
                && !metersHigh();
        if (steady) {
            steadyReadings = (byte) (setpointWatts == 0 ? 0 : steadyReadings + 1);
            meter.agreed(reading);
            suddenLoss.add(atSeconds, watts, 0);
            believe(setpointWatts == 0 ? 0 : reading);
        }
        return steady;
    }

    private double read(
            Report report,
            double fromSeconds,
            Trajectory trajectory,
            Response.Prediction expected,
            SuddenLoss suddenLoss) {
        double atSeconds = link.reportSeconds();
        commands.write(trajectory.schedule, atSeconds, Double.POSITIVE_INFINITY);
        limit(trajectory);
        trajectory.span(watts, fromSeconds, atSeconds);
        response.predict(trajectory, expected);
        int reading = report.getDeliveredW();
        int sign = reading > 0 ? 1 : -1;
        int step = trajectory.schedule.stepAt(atSeconds - response.deadSeconds());
        double askedWatts = Math.max(sign * watts, commands.furthestWatts(sign, Double.NEGATIVE_INFINITY));
        boolean wasHealthy = meter.isHealthy(fromSeconds);
        var verdict = meter.judge(report, expected, askedWatts, trajectory.goalWatts(step, response.gain()), atSeconds);
        boolean fell = verdict == Meter.Verdict.SHORT && !Meter.mayCountKilowatts(reading, expected.watts());
        double shortWatts = fell ? expected.watts() - reading : 0;
        suddenLoss.add(atSeconds, watts, trajectory.cutWatts() + shortWatts);
        switch (verdict) {
            case SOUND -> {
                // A reading that has just broken through a ceiling was predicted under it, and would mislead.
                if (wasHealthy || meter.hasCeiling()) {
                    response.learn(expected, reading);
                }
                boolean atRest = Math.abs(expected.watts()) < noiseWatts() && trajectory.schedule.watts(step) == 0;
                believe(atRest && Math.abs(reading) < NOISE_DEVIATIONS * noiseWatts() ? 0 : reading);
                if (metersHigh()) {
                    allow(watts / response.gain());
                }
            }
            case SHORT -> {
                believe(reading);
                // A meter that counts in kilowatts looks just like a battery that has stopped.
                allow(expected.watts());
            }
            case REJECTED -> {
                believe(expected.watts());
                allowAnyOrder();
                allowReading(report);
            }
        }
        // A limit that has fallen is in the prediction already, and is as much of a surprise.
        return watts - expected.watts() - trajectory.cutWatts();
    }

    private boolean isPlausible(Report report) {
        return report.hasDeliveredW() && Math.abs((double) report.getDeliveredW()) <= 2 * nameplateWatts;
    }

    private void allowReading(Report report) {
        allow(isPlausible(report) ? report.getDeliveredW() : 0);
    }

    private void allowAnyOrder() {
        double sinceSeconds = link.reportSeconds() - response.deadSeconds() - MEMORY_SECONDS;
        allow(commands.furthestWatts(1, sinceSeconds));
        allow(-commands.furthestWatts(-1, sinceSeconds));
    }

    private void believe(double deliveredWatts) {
        watts = leastWatts = mostWatts = (float) deliveredWatts;
    }

    private void allow(double possibleWatts) {
        leastWatts = Math.min(leastWatts, (float) possibleWatts);
        mostWatts = Math.max(mostWatts, (float) possibleWatts);
    }

    /** Each part of a unit has this method, which reads from both ends of its memory for the {@code ReportBatch}. */
    public double touch() {
        return cutSeconds + steadyReadings;
    }

    /** Writes what limits the unit's power into the trajectory. */
    public void limit(Trajectory trajectory) {
        trajectory.limit(limitWatts(1), limitWatts(-1));
    }

    private double limitWatts(int sign) {
        return withdrawn ? 0 : Math.min(charge.limitWatts(sign), meter.ceilingWatts(sign));
    }

    /** The most that may be asked of the unit in the direction of the sign. */
    public double usableWatts(int sign) {
        return isSetAside() || !link.everHeard() ? 0 : Math.min(meter.ceilingWatts(sign), charge.usableWatts(sign));
    }

    public boolean isAnswering(double listenedSeconds) {
        return link.answering(listenedSeconds) && !maker.isQuiet();
    }

    /** It may answer, but is given no load. */
    public boolean isSetAside() {
        return !active || withdrawn || meter.isFaulty(link.reportSeconds());
    }

    public boolean isActive() {
        return active;
    }

    public boolean isRetired() {
        return retired;
    }

    public boolean metersHigh() {
        return response.leastGain() > HIGHEST_HONEST_GAIN;
    }

    public String name() {
        return enrolled.getName();
    }

    public double watts() {
        return watts;
    }

    public double leastWatts() {
        return leastWatts;
    }

    public double mostWatts() {
        return mostWatts;
    }

    public double noiseWatts() {
        return Response.METER_NOISE * nameplateWatts;
    }
}
