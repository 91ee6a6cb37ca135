package tidewell.dispatch.overload;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * How short of processor a node is, and so which work it sheds. The measure is how late its replicas' ticks run, since
 * those wait for targets, the log and commands. Any thread may use it. See journal/decisions/shedding.md.
 */
public final class CpuStrain {
    /** In the order in which it gives way. Whatever is shed, so is all before it. */
    public enum Work {
        /** Status is older, and queries take turns. */
        READING(25),
        /** Segments are cut later, and the series is settled later. */
        SEALING(32),
        /** Ticks are longer, and units report the less often the later those are. */
        REPORTS(40),
        /**
         * A pool revises each target about once, and takes each revision for its last. That costs more targets than ticks
         * which are a second late, so it waits until targets are late too, or about to lie unread.
         */
        REVISIONS(700);

        private final int lateMillis;

        Work(int lateMillis) {
            this.lateMillis = lateMillis;
        }
    }

    static final int FIRST_RELIEF_MILLIS = 20_000;

    /** What a starved node sheds costs targets, so it is tried without as soon as ticks are punctual. */
    static final int FIRST_DEEP_RELIEF_MILLIS = 3_000;

    /** So an overload costs no target for longer than this after its end. */
    static final int LONGEST_DEEP_RELIEF_MILLIS = 6_000;

    /** One stall, however long, is not a full machine. */
    static final int MOST_LATE_MILLIS = 200;

    private static final int LONGEST_RELIEF_MILLIS = 320_000;
    private static final int STARVED_MILLIS = 60;
    private static final double NEWEST_ROUND_WEIGHT = 0.1;

    /** A slow node is punctual once it has given up leads, and still slow. */
    private static final int REMEMBERED_MILLIS = 60_000;

    private final Map<Work, Shedding> byMean = new EnumMap<>(Work.class);
    private final LastingLateness starved = new LastingLateness(STARVED_MILLIS);
    private final LastingLateness behind = new LastingLateness(MOST_LATE_MILLIS);
    private final LastingLateness farBehind = new LastingLateness(Work.REVISIONS.lateMillis);
    private double lateMillis;
    /** Of one more than the lateness in milliseconds. */
    private volatile double rememberedLogarithm;

    private long tickedMillis;
    private long heldUpMillis = Long.MIN_VALUE;
    private volatile long lateTargetsUntilMillis = Long.MIN_VALUE;

    public CpuStrain() {
        for (Work work : List.of(Work.READING, Work.SEALING, Work.REPORTS)) {
            byMean.put(work, new Shedding(FIRST_RELIEF_MILLIS, LONGEST_RELIEF_MILLIS));
        }
    }

    /** @param replicas how many tick in one round */
    public synchronized void ticked(long plannedMillis, long nowMillis, int replicas) {
        lateMillis += (Math.clamp(nowMillis - plannedMillis, 0, MOST_LATE_MILLIS) - lateMillis)
                * NEWEST_ROUND_WEIGHT
                / replicas;
        rememberedLogarithm += (Math.log1p(lateMillis) - rememberedLogarithm)
                * Math.clamp(nowMillis - tickedMillis, 0, TickLength.SPARSE_MILLIS)
                / REMEMBERED_MILLIS;
        tickedMillis = nowMillis;
        starved.ticked(plannedMillis, nowMillis, lateMillis >= STARVED_MILLIS);
        if (starved.isSwamped()) {
            lateMillis = Math.max(lateMillis, STARVED_MILLIS);
        }
        behind.ticked(plannedMillis, nowMillis, lateMillis >= STARVED_MILLIS);
        farBehind.ticked(plannedMillis, nowMillis, lateMillis >= STARVED_MILLIS);
        byMean.forEach((work, shedding) -> {
            if (lateMillis >= work.lateMillis) {
                shedding.prolong(nowMillis - plannedMillis, nowMillis);
            }
        });
    }

    /**
     * One replica's ticks keep ending so late, for want of processor. Threads share that equally, so a large pool starves
     * while the small ones beside it are punctual, and it gets more only if they shed work too.
     */
    synchronized void heldUp(long byMillis, long nowMillis) {
        lateMillis = Math.max(lateMillis, STARVED_MILLIS);
        heldUpMillis = nowMillis;
        starved.prolong(byMillis, nowMillis);
        behind.prolong(byMillis, nowMillis);
        if (byMillis >= Work.REVISIONS.lateMillis || farBehind.holds(nowMillis)) {
            farBehind.prolong(byMillis, nowMillis);
        }
    }

    /** Until then the node sheds revisions whenever it is starved. */
    public void expectLateTargets(long untilMillis) {
        lateTargetsUntilMillis = Math.max(lateTargetsUntilMillis, untilMillis);
    }

    public synchronized double lateMillis() {
        return lateMillis;
    }

    /**
     * The geometric mean of the last minute or so, in which some seconds of catching up count for little. A node that has
     * just started has no such past, and may be starved now.
     */
    public int rememberedLateMillis(long nowMillis) {
        return Math.max((int) Math.expm1(rememberedLogarithm), isBehind(nowMillis) ? STARVED_MILLIS : 0);
    }

    /** Its ticks are punctual now, and not only for what a starved node sheds. */
    public boolean isAtEase(long nowMillis) {
        return lateMillis() < Work.REPORTS.lateMillis && !isStarved(nowMillis);
    }

    /** Most ticks are late, though reports are shed. */
    public boolean isStarved(long nowMillis) {
        return starved.holds(nowMillis) || isBehind(nowMillis);
    }

    /** And they have not become punctual again, as they have some seconds before it ends. */
    public synchronized boolean staysStarved(long nowMillis) {
        return starved.goesOn(nowMillis) || nowMillis < heldUpMillis + FIRST_DEEP_RELIEF_MILLIS;
    }

    /** They are so late that they take turns with the targets. */
    boolean isBehind(long nowMillis) {
        return behind.holds(nowMillis) || farBehind.holds(nowMillis);
    }

    public boolean sheds(Work work, long nowMillis) {
        return switch (work) {
            case READING -> isShedByMean(work, nowMillis) || sheds(Work.SEALING, nowMillis);
            case SEALING -> isShedByMean(work, nowMillis) || sheds(Work.REPORTS, nowMillis);
            case REPORTS -> isShedByMean(work, nowMillis) || isStarved(nowMillis);
            case REVISIONS ->
                farBehind.holds(nowMillis) || (nowMillis < lateTargetsUntilMillis && isStarved(nowMillis));
        };
    }

    private boolean isShedByMean(Work work, long nowMillis) {
        Shedding shedding = byMean.get(work);
        return shedding != null && shedding.lasts(nowMillis);
    }

    public List<Work> shed(long nowMillis) {
        return Arrays.stream(Work.values())
                .filter(work -> sheds(work, nowMillis))
                .toList();
    }
}
