package tidewell.dispatch.notices;

/** How late a timer's ticks have been running. A process that is starved will be as late with its notices. */
public final class TickLateness {
    private static final int TICKS_REMEMBERED = 30;

    /** The last call has room for this much. */
    private static final int USUAL_MILLIS = 50;

    /** A notice waits for the tick, then for a thread that writes it, and the target waited once on its way in. */
    private static final int WAITS_PER_NOTICE = 3;

    private final long[] lateMillis = new long[TICKS_REMEMBERED];
    private int next;

    public void ticked(long late) {
        lateMillis[next] = late;
        next = (next + 1) % TICKS_REMEMBERED;
    }

    /**
     * How much earlier than usual a notice must be raised. One pause says nothing of the next tick, so the worst is
     * left out.
     */
    public long allowanceMillis() {
        long worst = 0;
        long second = 0;
        for (long late : lateMillis) {
            second = Math.max(second, Math.min(worst, late));
            worst = Math.max(worst, late);
        }
        return allowanceFor(second);
    }

    static long allowanceFor(long lateMillis) {
        return WAITS_PER_NOTICE * Math.max(0, lateMillis - USUAL_MILLIS);
    }
}
