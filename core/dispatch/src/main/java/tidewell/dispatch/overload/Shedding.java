package tidewell.dispatch.overload;

/** Until when one kind of work is shed. That outlasts its cause, since it also hides it. */
final class Shedding {
    private final int firstMillis;
    private final int longestMillis;
    private long lengthMillis;
    private volatile long endsMillis = Long.MIN_VALUE;

    Shedding(int firstMillis, int longestMillis) {
        this.firstMillis = firstMillis;
        this.longestMillis = longestMillis;
    }

    boolean lasts(long nowMillis) {
        return nowMillis < endsMillis;
    }

    /** Strain that comes back soon was only hidden, so the work is then shed for twice as long. */
    void prolong(long lateMillis, long nowMillis) {
        if (!lasts(nowMillis)) {
            boolean back = nowMillis < endsMillis + CpuStrain.FIRST_RELIEF_MILLIS;
            lengthMillis = back ? Math.min(2 * lengthMillis, longestMillis) : firstMillis;
        }
        // The next tick may be as late as this one, and nothing else would prolong it.
        endsMillis = nowMillis + Math.max(lengthMillis, Math.min(2 * lateMillis, CpuStrain.FIRST_RELIEF_MILLIS));
    }
}
