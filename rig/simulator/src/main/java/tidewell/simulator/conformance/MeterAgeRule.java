package tidewell.simulator.conformance;

import static tidewell.simulator.conformance.Finding.require;

import tidewell.agent.Agent;
import tidewell.protocol.unit.Report;

/**
 * The rule {@code meter-age}. A quick and noisy meter leaves a value and comes back to it between two reports, so a
 * repeated reading may truly be new. An agent whose repeats all look new keeps the rule only if it then lets a date stand.
 */
final class MeterAgeRule {
    interface Reporter {
        Report next() throws InterruptedException;
    }

    private static final String NEW_DATE = "it gives a repeated reading a new date";

    private static final int READINGS_WATCHED = 10;
    private static final int TELLING_REPEATS = 3;
    /** The slowest to show a flicker is a meter that picks one of two values at each look. It fails once in a million. */
    private static final int MOST_READINGS = 360;
    /** The rule's own hold has long ended by then, so a meter that comes to rest has done so. */
    private static final int LEAST_READINGS = 40;
    /** Noise repeats a value from one look to the next as often as from one report to the next, and that reading has an age. */
    private static final int REPEATS_WITH_NO_AGE = 24;
    /** No noise brings a meter back to one value at this many reports running. */
    private static final int HOPELESS_REPEATS = 40;
    /** A meter that is slow enough to explain the telling repeats cannot change at this many reports running. */
    private static final int TELLING_CHANGES = 4;
    /** An agent that dates each poll, and polls a little less often than it reports, keeps a date once. */
    private static final int TELLING_KEPT_DATES = 2;

    private MeterAgeRule() {}

    static void meterAge(Probe probe) throws InterruptedException {
        Report last = probe.nextReport();
        if (!last.hasMeterAgeMs()) {
            throw Finding.skipped("it sets no meter_age_ms, so its meter is taken to be always current");
        }
        int setpointWatts = last.getDeliveredW() > probe.watts / 2 ? 0 : probe.watts;
        probe.send(probe.nextEpoch(0), probe.command().setSetpointW(setpointWatts));
        judge(probe.nodes.last().report(), probe::nextReport);
    }

    static void judge(Report first, Reporter reporter) throws InterruptedException {
        Report last = first;
        int repeats = 0;
        int kept = 0;
        for (int i = 0; i < READINGS_WATCHED; i++) {
            Report report = reporter.next();
            if (bothRead(report, last)) {
                requireDated(report, last);
                repeats += report.getDeliveredW() == last.getDeliveredW() ? 1 : 0;
                kept += keepsItsDate(report, last) ? 1 : 0;
            }
            last = report;
        }
        if (repeats >= TELLING_REPEATS && kept == 0) {
            awaitADateThatStands(last, reporter);
        }
    }

    /** A meter that flickers to the end excuses the new dates, but does not show that they are right. */
    private static void awaitADateThatStands(Report first, Reporter reporter) throws InterruptedException {
        Report last = first;
        int kept = 0;
        int repeats = 0;
        int rises = 0;
        int falls = 0;
        int allRepeats = 0;
        boolean flickered = false;
        boolean aged = false;
        for (int i = 0; i < MOST_READINGS && !(i >= LEAST_READINGS && flickered && aged); i++) {
            Report report = reporter.next();
            int change = 0;
            if (bothRead(report, last)) {
                requireDated(report, last);
                change = Integer.compare(report.getDeliveredW(), last.getDeliveredW());
                allRepeats += change == 0 ? 1 : 0;
                aged |= report.getMeterAgeMs() != 0;
            }
            kept = bothRead(report, last) && keepsItsDate(report, last) ? kept + 1 : 0;
            repeats = change == 0 ? repeats + 1 : 0;
            boolean flickers = change != 0 && report.getMeterSpanMs() < Probe.periodMillis(report);
            rises = flickers ? rises + Math.max(change, 0) : 0;
            falls = flickers ? falls + Math.max(-change, 0) : 0;
            flickered |= rises > 0 && falls > 0 && rises + falls >= TELLING_CHANGES;
            if (kept >= TELLING_KEPT_DATES) {
                return;
            }
            require(repeats < HOPELESS_REPEATS && (aged || allRepeats < REPEATS_WITH_NO_AGE), NEW_DATE);
            last = report;
        }
        require(flickered, NEW_DATE);
        throw Finding.untested("its meter never holds a value from one report to the next: test it on a steadier one");
    }

    private static boolean bothRead(Report report, Report last) {
        return report.hasDeliveredW() && last.hasDeliveredW();
    }

    private static boolean keepsItsDate(Report report, Report last) {
        return report.getDeliveredW() == last.getDeliveredW() && shownMillis(report) <= last.getClockMs();
    }

    private static void requireDated(Report report, Report last) {
        require(report.hasMeterAgeMs(), "it dates only some of its readings");
        require(
                report.getDeliveredW() == last.getDeliveredW()
                        ? shownMillis(report) >= shownMillis(last) - Agent.LOOK_PERIOD_MILLIS
                        : shownMillis(report) >= last.getClockMs() - Agent.LOOK_PERIOD_MILLIS,
                "it dates a reading from before one that it had already reported");
    }

    private static long shownMillis(Report report) {
        return report.getClockMs() - Integer.toUnsignedLong(report.getMeterAgeMs());
    }
}
