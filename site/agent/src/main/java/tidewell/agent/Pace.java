package tidewell.agent;

import tidewell.protocol.unit.Report;

/**
 * Which of a unit's turns to report it uses. A turn comes once in its shortest period. At a slower pace it uses every
 * n-th, counted from a random one, so that units that were commanded together do not report together.
 */
final class Pace {
    private final int leastPeriodMillis;
    private long turn;
    private int turnsPerReport = 1;
    private boolean hasNews;

    Pace(int leastPeriodMillis, long bootId) {
        this.leastPeriodMillis = leastPeriodMillis;
        // Boot ids are often made odd so as not to be zero.
        turn = bootId >>> 1;
    }

    void follow(int paceMillis, boolean setpointChanged) {
        long periodMillis = Math.min(Integer.toUnsignedLong(paceMillis), Agent.MAX_PERIOD_MILLIS);
        int turns = (int) Math.max(1, periodMillis / leastPeriodMillis);
        hasNews |= setpointChanged || turns != turnsPerReport;
        turnsPerReport = turns;
    }

    boolean takeTurn() {
        boolean due = ++turn % turnsPerReport == 0 || hasNews;
        hasNews = false;
        return due;
    }

    void state(Report.Builder report) {
        int periodMillis = turnsPerReport * leastPeriodMillis;
        report.setLeastPeriodMs(leastPeriodMillis)
                .setPeriodMs(periodMillis == Agent.REPORT_PERIOD_MILLIS ? 0 : periodMillis);
    }
}
