package tidewell.agent;

import tidewell.protocol.unit.Report;

/**
 * Dates a meter's value by when it was seen to change. A register does not say when it was refreshed, and a coarse one
 * often shows the same value again, so the times between changes are multiples of its period. The shortest are taken.
 */
final class MeterWatch {
    private static final int UNKNOWN = Integer.MAX_VALUE;
    private static final int LONGEST_SPAN_MILLIS = 10_000;
    /** A meter that changes at every look is always current. */
    private static final int CURRENT_MILLIS = Agent.LOOK_PERIOD_MILLIS * 3 / 2;
    /** After this many longer times in a row, the short one is put down to a glitch. */
    private static final int DOUBTS_TO_FORGET = 32;

    /** Fewer times between changes may all be multiples of the period. */
    private static final int SURE_GAPS = 4;

    private int watts;
    private int gaps;
    private long shownMillis;
    /** From asking for the value until it was shown. It may be of any moment in between. */
    private int awaitedMillis;

    private boolean sawChange;
    private int spanMillis = UNKNOWN;
    private int doubts;
    private int shortestDoubtMillis;

    MeterWatch(int watts, long nowMillis) {
        this.watts = watts;
        shownMillis = nowMillis;
    }

    void see(int nowWatts, long askedMillis, long nowMillis) {
        if (nowWatts != watts) {
            if (sawChange && nowMillis - shownMillis <= LONGEST_SPAN_MILLIS + Agent.LOOK_PERIOD_MILLIS) {
                learn((int) (nowMillis - shownMillis));
            }
            watts = nowWatts;
            shownMillis = nowMillis;
            awaitedMillis = Math.clamp(nowMillis - askedMillis, 0, LONGEST_SPAN_MILLIS);
            sawChange = true;
        }
    }

    /** The reading in the report is one more look. */
    void date(Report.Builder report, long nowMillis) {
        see(report.getDeliveredW(), nowMillis, nowMillis);
        report.setMeterAgeMs(Math.clamp(nowMillis - shownMillis, 0, Integer.MAX_VALUE));
        if (spanMillis != UNKNOWN) {
            report.setMeterSpanMs(Math.max(spanMillis <= CURRENT_MILLIS ? 0 : spanMillis, awaitedMillis));
        }
    }

    boolean knowsItsSpan() {
        return gaps >= SURE_GAPS;
    }

    private void learn(int gapMillis) {
        gaps = Math.min(gaps + 1, SURE_GAPS);
        if (gapMillis > 1.5 * spanMillis) {
            shortestDoubtMillis = doubts == 0 ? gapMillis : Math.min(shortestDoubtMillis, gapMillis);
            if (++doubts < DOUBTS_TO_FORGET) {
                return;
            }
            spanMillis = shortestDoubtMillis;
        } else if (gapMillis < 0.8 * spanMillis - Agent.LOOK_PERIOD_MILLIS) {
            spanMillis = gapMillis;
        } else {
            // Each end of a gap is seen up to one look late, which averages out.
            spanMillis += (gapMillis - spanMillis) / 4;
        }
        doubts = 0;
    }
}
