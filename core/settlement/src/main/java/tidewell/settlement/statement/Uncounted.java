package tidewell.settlement.statement;

/**
 * Energy in one direction that a unit may have given at any time of a span, and no counter dates. It is paid to nobody, and
 * widens the bounds of every period that the span touches.
 *
 * @param watts the most that its power can have been, with its sign
 * @param wattMillis the most that it can be in all, without a sign
 */
record Uncounted(long fromMillis, long toMillis, long watts, long wattMillis) {
    /** Takes the most that one period can have of it, with its sign. */
    interface Share {
        void take(int period, long wattMillis);
    }

    /** Among so many periods of one length. */
    void share(long firstMillis, long periodMillis, int periods, Share taker) {
        int first = Math.clamp(Math.floorDiv(fromMillis - firstMillis, periodMillis), 0, periods);
        int end = Math.clamp(Math.ceilDiv(toMillis - firstMillis, periodMillis), 0, periods);
        for (int period = first; period < end; period++) {
            long startMillis = firstMillis + period * periodMillis;
            long millis = Math.min(toMillis, startMillis + periodMillis) - Math.max(fromMillis, startMillis);
            taker.take(period, Long.signum(watts) * Math.min(wattMillis, Math.abs(watts) * millis));
        }
    }
}
