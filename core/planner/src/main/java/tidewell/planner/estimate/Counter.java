package tidewell.planner.estimate;

import tidewell.planner.tuning.EstimateTuning;
import tidewell.protocol.RecordRow;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Stamp;

/**
 * Follows one unit's energy counter through its records, closed and open. That may show a fault seconds before a late meter
 * does. But no agent promises that its counter is prompt or fine, so it corrects the estimate, and proves nothing.
 */
final class Counter {
    /** A mean over less time than this counts only in part. */
    private static final double TELLING_SECONDS = 0.45;

    /** A list of so many may leave out the newest. */
    private static final int MOST_LISTED = 64;

    /** No record lasts longer than a hold, so more than this at once is a backlog. */
    private static final double LONGEST_SECONDS = 2 * SentCommands.LONGEST_HOLD_SECONDS;

    /** No unit delivers more nameplates than this, even if its baseline is at the other limit. */
    private static final double MOST_NAMEPLATES = 2.5;

    /** A counter that has shown more is coarse or jumps, and is passed over for this long. */
    private static final float PASSED_OVER_SECONDS = 120;

    /** Less than this share of the nameplate says little of a counter's gain. */
    private static final double TELLING_SHARE = 0.02;
    /** A counter that stands still under load and then shows this many times the load is refreshed only now and then. */
    private static final double CATCHING_UP_TIMES = 1.5;

    /** A counter that stops for good moves a little only once: in the report in which it does. */
    private static final int TELLING_CREEPS = 2;
    /** A small load is itself within the noise, so the counter must show far less than that. */
    private static final double ENDED_SHARE = 0.25;

    private final CounterGain gain = new CounterGain();

    /** How much longer it is passed over. */
    private float passedOverSeconds;

    // Of the newest record, as it was last seen.
    private long stamp = Stamp.NONE;
    private float joules;
    private float seconds;

    // What the newest report has added. Joules are not a number if readings stood in for the counter.
    private float newJoules;
    private float newSeconds;

    private float offWatts;
    private boolean stoodStill;
    /** In how many reports since its last load it has moved by no more than a meter's noise. */
    private int creeps;

    /** The meter has shown this much more than was believed, which the counter may have shown first. */
    void metered(double surpriseWatts) {
        offWatts -= (float) Math.clamp(surpriseWatts, Math.min(0, offWatts), Math.max(0, offWatts));
    }

    /** A sound meter has shown the unit's power up to a time. */
    void meteredUntil(double untilSeconds, double nowSeconds, double nameplateWatts) {
        gain.metered(untilSeconds, nowSeconds, TELLING_SHARE * nameplateWatts);
    }

    /** Takes a report, and what the unit is believed to have delivered as it made the last one and this one. */
    void read(ReportRow report, double sinceSeconds, double fromWatts, double toWatts, double nameplateWatts) {
        newJoules = newSeconds = 0;
        for (int i = 0; i < report.getRecordsCount(); i++) {
            add(report.getRecords(i));
        }
        if (report.hasOpenRecord()) {
            add(report.getOpenRecord());
        }
        boolean current =
                report.hasOpenRecord() || (report.getSetpointW() != 0 && report.getRecordsCount() < MOST_LISTED);
        double loadWatts =
                Math.max(Math.abs((double) report.getSetpointW()), Math.max(Math.abs(fromWatts), Math.abs(toWatts)));
        double tellingWatts = TELLING_SHARE * nameplateWatts;
        double mostWatts =
                stoodStill ? CATCHING_UP_TIMES * (loadWatts + tellingWatts) : MOST_NAMEPLATES * nameplateWatts;
        boolean leapt = Math.abs(newJoules) > mostWatts * Math.max(newSeconds, TELLING_SECONDS);
        // A record's mean is in whole watts.
        stoodStill = newSeconds > 0 && Math.abs(newJoules) <= 1 + seconds && Math.abs(toWatts) > tellingWatts;
        passedOverSeconds = leapt ? PASSED_OVER_SECONDS : Math.max(0, passedOverSeconds - Math.max(0, newSeconds));
        watchForRest(report, nameplateWatts);
        if (!current || Float.isNaN(newJoules) || newSeconds > LONGEST_SECONDS || passedOverSeconds > 0) {
            offWatts = 0;
        } else if (newSeconds > 0) {
            double believedWatts =
                    toWatts + (fromWatts - toWatts) * newSeconds / Math.max(newSeconds, sinceSeconds) / 2;
            double share = Math.min(1, newSeconds / TELLING_SECONDS);
            gain.add(newJoules / newSeconds, believedWatts, newSeconds);
            offWatts += (float) (share * (gain.unexplainedWatts(newJoules / newSeconds, believedWatts) - offWatts));
        }
    }

    private void watchForRest(ReportRow report, double nameplateWatts) {
        double noiseJoules = EstimateTuning.NOISE_DEVIATIONS * UnitResponse.METER_NOISE * nameplateWatts * newSeconds;
        boolean itsOwn = !report.getRecordsFromReadings() && !Float.isNaN(newJoules) && passedOverSeconds == 0;
        if (!itsOwn || report.getSetpointW() != 0 || Math.abs(newJoules) > noiseJoules) {
            creeps = 0;
        } else if (hasMoved()) {
            creeps = Math.min(creeps + 1, TELLING_CREEPS);
        }
    }

    /** A record's mean is in whole watts. */
    private boolean hasMoved() {
        return Math.abs(newJoules) > 1 + seconds;
    }

    /** Whether it shows that a load of this size has ended. One that stands quite still may be frozen, and does not. */
    boolean showsEndOf(double loadWatts) {
        return creeps == TELLING_CREEPS && hasMoved() && Math.abs(newJoules) < ENDED_SHARE * loadWatts * newSeconds;
    }

    private void add(RecordRow record) {
        long recordStamp = Stamp.of(record.getEpoch(), record.getRevision());
        if (recordStamp < stamp) {
            return;
        }
        if (recordStamp > stamp) {
            stamp = recordStamp;
            joules = seconds = 0;
        }
        float recordSeconds = Integer.toUnsignedLong(record.getInForceMs()) * 1e-3f;
        float recordJoules = record.getDeliveredW() * recordSeconds;
        newJoules += record.getBridged() ? Float.NaN : recordJoules - joules;
        newSeconds += recordSeconds - seconds;
        joules = recordJoules;
        seconds = recordSeconds;
    }

    double touch() {
        return (double) stamp + offWatts;
    }

    double touchGain() {
        return gain.touch();
    }

    /** How much more it has lately counted than is believed of the unit, apart from its own lasting error. */
    double offWatts() {
        return offWatts;
    }

    void recall(Lesson lesson) {
        gain.recall(lesson);
        passedOverSeconds = lesson.real(passedOverSeconds);
    }
}
