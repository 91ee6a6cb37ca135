package tidewell.dispatch.overload;

import java.util.Arrays;
import java.util.List;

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
        /** Units report half as often, and ticks are longer. */
        REPORTS(40),
        /** Units report every 4 s, and a pool revises each target about once. */
        REVISIONS(60);

        private final int lateMillis;

        Work(int lateMillis) {
            this.lateMillis = lateMillis;
        }
    }

    /** Shedding outlasts its cause by this much, since it also hides it. */
    static final int FIRST_RELIEF_MILLIS = 20_000;

    /** Shedding revisions costs targets on a sharp signal, so it is tried without as soon as ticks are punctual. */
    static final int FIRST_DEEP_RELIEF_MILLIS = 3_000;

    /** So an overload costs no target for longer than this after its end. */
    static final int LONGEST_DEEP_RELIEF_MILLIS = 6_000;

    /**
     * A pool that sheds revisions cannot cover a maker's outage, and the work for targets is no less for it. So revisions
     * are shed only once under the first share of ticks is punctual, and until the second is.
     */
    private static final double STARVED_SHARE = 1 / 3.0;

    private static final double RECOVERED_SHARE = 2 / 3.0;

    private static final int LONGEST_RELIEF_MILLIS = 320_000;
    /** One stall, however long, is not a full machine. */
    private static final int MOST_LATE_MILLIS = 200;

    /** A node that ticks for this long and does not catch up sheds all at once. Its mean would take seconds to show it. */
    private static final int SWAMPED_MILLIS = 600;

    private static final int LONGEST_STEP_MILLIS = 100;

    private static final double NEWEST_ROUND_WEIGHT = 0.1;

    private static final class Shed {
        final Work work;
        long lengthMillis;
        volatile long endsMillis = Long.MIN_VALUE;

        Shed(Work work) {
            this.work = work;
        }

        /** Strain that comes back soon was only hidden, so the work is then shed for twice as long. */
        void prolong(long nowMillis, long lateMillis) {
            if (nowMillis >= endsMillis) {
                boolean back = nowMillis < endsMillis + FIRST_RELIEF_MILLIS;
                boolean deep = work == Work.REVISIONS;
                lengthMillis = back
                        ? Math.min(2 * lengthMillis, deep ? LONGEST_DEEP_RELIEF_MILLIS : LONGEST_RELIEF_MILLIS)
                        : deep ? FIRST_DEEP_RELIEF_MILLIS : FIRST_RELIEF_MILLIS;
            }
            // The next tick may be as late as this one, and nothing else would prolong it.
            endsMillis = nowMillis + Math.max(lengthMillis, Math.min(2 * lateMillis, FIRST_RELIEF_MILLIS));
        }
    }

    private final List<Shed> order = Arrays.stream(Work.values()).map(Shed::new).toList();
    private final PunctualShare punctual = new PunctualShare(Work.REVISIONS.lateMillis);
    private double lateMillis;
    private long behindMillis;
    private long tickedMillis;

    /** @param replicas how many tick in one round */
    public synchronized void ticked(long plannedMillis, long nowMillis, int replicas) {
        lateMillis += (Math.clamp(nowMillis - plannedMillis, 0, MOST_LATE_MILLIS) - lateMillis)
                * NEWEST_ROUND_WEIGHT
                / replicas;
        boolean behind = nowMillis - plannedMillis >= MOST_LATE_MILLIS;
        // A tick that was planned after the last one ran did not wait in the same stall.
        int stepMillis = behindMillis > 0 && plannedMillis > tickedMillis && nowMillis - plannedMillis > SWAMPED_MILLIS
                ? SWAMPED_MILLIS / 2
                : LONGEST_STEP_MILLIS;
        behindMillis = behind ? behindMillis + Math.clamp(nowMillis - tickedMillis, 0, stepMillis) : 0;
        tickedMillis = nowMillis;
        if (behindMillis >= SWAMPED_MILLIS) {
            lateMillis = Math.max(lateMillis, Work.REVISIONS.lateMillis);
        }
        punctual.ticked(nowMillis - plannedMillis, nowMillis);
        for (Shed shed : order) {
            boolean needed = shed.work == Work.REVISIONS
                    ? nowMillis - plannedMillis >= shed.work.lateMillis && isStarved(nowMillis < shed.endsMillis)
                    : lateMillis >= shed.work.lateMillis;
            if (needed) {
                shed.prolong(nowMillis, nowMillis - plannedMillis);
            }
        }
    }

    private boolean isStarved(boolean already) {
        return behindMillis >= SWAMPED_MILLIS
                || (already
                        ? punctual.get() < RECOVERED_SHARE
                        : lateMillis >= Work.REVISIONS.lateMillis && punctual.get() < STARVED_SHARE);
    }

    public synchronized double lateMillis() {
        return lateMillis;
    }

    public boolean sheds(Work work, long nowMillis) {
        for (Shed shed : order) {
            if (nowMillis < shed.endsMillis && shed.work.compareTo(work) >= 0) {
                return true;
            }
        }
        return false;
    }

    public List<Work> shed(long nowMillis) {
        return Arrays.stream(Work.values())
                .filter(work -> sheds(work, nowMillis))
                .toList();
    }
}
