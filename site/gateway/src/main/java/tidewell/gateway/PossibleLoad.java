package tidewell.gateway;

import org.jspecify.annotations.Nullable;
import tidewell.gateway.api.Api.Order;
import tidewell.gateway.api.Api.Reading;
import tidewell.gateway.api.MakerFile;
import tidewell.gateway.journal.LoadEntry;
import tidewell.gateway.journal.LoadEntry.Last;
import tidewell.gateway.journal.LoadEntry.Span;
import tidewell.gateway.journal.LoadEntry.Stage;
import tidewell.gateway.journal.SharedJournal;
import tidewell.protocol.Reverts;

/**
 * Whether a battery may have a load. It may from the moment that one may have left, until a reading from after its release
 * shows otherwise or its timer has passed. No answer of the API's ends that, and neither does a restart.
 */
final class PossibleLoad {
    private static final long LONG_AGO = Long.MIN_VALUE / 2;
    private static final long NEVER = Long.MAX_VALUE / 2;

    /** A proxy that gives up does not stop the server behind it, so a load that had no answer may land this much later. */
    private static final int UNANSWERED_MILLIS = 30_000;

    /** A smaller load does not show in a reading. */
    private static final double LEAST_SHOWN_WATTS = 50;

    /** A load that the API adds to a baseline moves with the house, so then a change of power says little. */
    private static final int RELEASES_OF_AN_OFFSET = 3;

    private final String id;
    private final @Nullable UnitRow row;
    private final MakerFile maker;
    private final SharedJournal journal;

    /** Null while it is sure to have no load. */
    private @Nullable LoadEntry entry;

    private long entryMark;

    /** When the last load may have left, and the same without the one in flight. */
    private long loadMillis = LONG_AGO;

    private long answeredLoadMillis = LONG_AGO;

    /** The last load that the API took, and when one with another offset last left. */
    private @Nullable Order taken;

    private long changedMillis = LONG_AGO;

    /** The releases that the API has taken since the last load, and when the last of them left. */
    private int releases;

    /** The last write to leave was a load. */
    private boolean loadsNow;

    private long releaseMillis = NEVER;

    /** The first reading that had had time to show its release: when it was asked for, and its power. */
    private long releasedReadMillis = NEVER;

    private double releasedWatts = Double.NaN;

    /** When the last reading was asked for, and whether it lay off the baseline as a load would. */
    private long readMillis = LONG_AGO;

    private boolean shown;

    /** @param row null for a battery that has left the table */
    PossibleLoad(String id, @Nullable UnitRow row, MakerFile maker, SharedJournal journal, long nowMillis) {
        this.id = id;
        this.row = row;
        this.maker = maker;
        this.journal = journal;
        entry = journal.loads().get(id);
        if (entry != null) {
            // The clock of the last process is gone, so all that it did counts as done just now.
            loadMillis = answeredLoadMillis = nowMillis;
            releases = entry.stage() == Stage.LOADED ? 0 : 1;
            releaseMillis = entry.stage() == Stage.LOADED ? NEVER : nowMillis;
        }
    }

    /** While it is, no reading is a baseline. */
    boolean isOpen() {
        return entry != null;
    }

    boolean isOf(SharedJournal.Name unit) {
        return entry != null && entry.unit().equals(unit);
    }

    /** From before the load, or NaN. */
    double baselineWatts() {
        return entry == null ? Double.NaN : entry.baselineWatts();
    }

    /** The file may have changed since the load. */
    int revertMillis() {
        return entry == null ? maker.revertMillis() : Reverts.longer(maker.revertMillis(), ownRevertMillis(entry));
    }

    private int ownRevertMillis(LoadEntry load) {
        return load.revertMillis() == SharedJournal.UNKNOWN_TIMER ? maker.revertMillis() : load.revertMillis();
    }

    /** Puts a load into the journal, and says whether it may leave, which is once that is on disk. */
    boolean admit(Order load, double baselineWatts, boolean guessed) {
        if (row == null) {
            return false;
        }
        keep(new LoadEntry(
                new SharedJournal.Name(row.pool(), row.unit()),
                row.ratedWatts(),
                revertMillis(),
                baselineWatts,
                guessed,
                entry == null ? Span.of(load.offsetWatts()) : entry.offsets().with(load.offsetWatts()),
                entry == null ? Span.of(load.powerWatts()) : entry.powers().with(load.powerWatts()),
                Stage.LOADED,
                entry == null ? Last.UNKNOWN : entry.last()));
        return journal.isDurable(entryMark);
    }

    private void keep(LoadEntry next) {
        // The baseline stays that from before the first load.
        boolean same = entry != null
                && entry.unit().equals(next.unit())
                && entry.revertMillis() == next.revertMillis()
                && entry.equals(entry.with(next.offsets(), next.powers(), next.stage()));
        if (!same) {
            entry = next;
            journal.keepLoad(id, next);
            entryMark = journal.mark();
        }
    }

    void loadLeft(long nowMillis) {
        loadMillis = Math.max(loadMillis, nowMillis);
        loadsNow = true;
    }

    void loadRefused() {
        loadMillis = answeredLoadMillis;
    }

    /** @param confirmed false if the API has not said whether it took it */
    void loadAnswered(Order load, boolean confirmed, long sentMillis) {
        loadMillis = answeredLoadMillis = Math.max(loadMillis, sentMillis + (confirmed ? 0 : UNANSWERED_MILLIS));
        if (taken == null || taken.offsetWatts() != load.offsetWatts()) {
            changedMillis = loadMillis;
            taken = confirmed ? load : null;
        } else if (confirmed) {
            taken = load;
        }
        releases = 0;
        releaseMillis = releasedReadMillis = NEVER;
        releasedWatts = Double.NaN;
        if (entry != null) {
            note(new Last(load.powerWatts(), entry.last().readWatts()));
        }
    }

    private void note(Last last) {
        if (entry != null && entry.guessed() && !last.equals(entry.last())) {
            entry = entry.with(last);
            journal.keepLoad(id, entry);
        }
    }

    void releaseLeft() {
        loadsNow = false;
        taken = null;
    }

    void releaseTaken(long sentMillis) {
        releases++;
        releaseMillis = sentMillis;
        if (entry != null && entry.stage() == Stage.LOADED && sentMillis >= loadMillis + maker.writeDelayMillis()) {
            keep(entry.with(entry.offsets(), entry.powers(), Stage.RELEASE_TAKEN));
        }
    }

    /** The API has taken a load with this offset, and nothing else has left since. */
    boolean hasTaken(int offsetWatts) {
        return taken != null && taken.offsetWatts() == offsetWatts;
    }

    int releases() {
        return releases;
    }

    /** The API has taken a release once more, after a reading that should have shown the first. */
    boolean isReleasedAgain() {
        return releaseMillis > releasedReadMillis;
    }

    void read(Reading reading, long requestMillis) {
        LoadEntry load = entry;
        boolean stated = maker.read().has("baseline_w");
        if (load == null || requestMillis < readMillis) {
            return;
        }
        double powerWatts = reading.powerWatts();
        double baselineWatts =
                stated ? reading.baselineWatts() : Double.isNaN(load.baselineWatts()) ? 0 : load.baselineWatts();
        double offsetWatts = powerWatts - baselineWatts;
        if (Double.isNaN(offsetWatts)) {
            return;
        }
        double marginWatts = CloudBattery.idleWatts(load.ratedWatts());
        readMillis = requestMillis;
        shown = !reading.withdrawn() && looksLoaded(offsetWatts, load.offsets(), marginWatts);
        if (releases == 0) {
            if (taken != null
                    && hasSettled(changedMillis)
                    && loadMillis == answeredLoadMillis
                    && Math.abs(offsetWatts - taken.offsetWatts()) <= marginWatts) {
                // It shows the last load, so it follows no earlier one.
                keep(load.with(Span.of(taken.offsetWatts()), Span.of(taken.powerWatts()), Stage.LOADED));
            }
            // Once a release has left, or this process has begun, a reading may show the house.
            if (loadsNow && !isNear(powerWatts, load.last().readWatts(), marginWatts / 2)) {
                note(new Last(load.last().writtenWatts(), powerWatts));
            }
            return;
        } else if (usuallyShows(releaseMillis)) {
            releasedReadMillis = Math.min(releasedReadMillis, requestMillis);
            releasedWatts = Double.isNaN(releasedWatts) ? powerWatts : releasedWatts;
            shown &= stated || !isOwnControl(load, powerWatts, baselineWatts, marginWatts);
        }
        if (!shown && hasSettled(Math.max(releaseMillis, loadMillis))) {
            close();
        } else if (load.stage() != Stage.LOADED) {
            keep(load.with(load.offsets(), load.powers(), shown ? Stage.RELEASE_TAKEN : Stage.RELEASE_SHOWN));
        }
    }

    private static boolean looksLoaded(double offsetWatts, Span loads, double marginWatts) {
        double furthestWatts = offsetWatts > 0 ? loads.highWatts() : -(double) loads.lowWatts();
        return furthestWatts > 0
                && Math.abs(offsetWatts) > Math.clamp(furthestWatts / 2, LEAST_SHOWN_WATTS, marginWatts);
    }

    /**
     * Its own control may have left the baseline from before the load. A load holds it at a power that was written, or short of
     * that at a limit, which only takes it back towards that baseline.
     */
    private boolean isOwnControl(LoadEntry load, double powerWatts, double baselineWatts, double marginWatts) {
        if (!maker.set().sendsTheBaseline() && releases < RELEASES_OF_AN_OFFSET) {
            return false;
        }
        boolean beyond = !load.powers().with((int) baselineWatts).has(powerWatts, marginWatts);
        // An earlier load could be there only if the last ones were lost too, and the readings had yet to show that.
        boolean left = !isNear(powerWatts, load.last().writtenWatts(), marginWatts)
                && !isNear(powerWatts, load.last().readWatts(), marginWatts)
                && (!load.powers().has(powerWatts, marginWatts) || isReleasedAgain());
        boolean grew = Math.abs(powerWatts - baselineWatts) > Math.abs(releasedWatts - baselineWatts) + marginWatts;
        return beyond || (load.guessed() && (left || grew));
    }

    private static boolean isNear(double watts, double otherWatts, double marginWatts) {
        return Math.abs(watts - otherWatts) <= marginWatts;
    }

    /** The last reading is sure to show what was written then. */
    private boolean hasSettled(long sentMillis) {
        return readMillis >= sentMillis + maker.writeDelayMillis() + maker.settleMillis();
    }

    /** That is enough to repeat a release, which does no harm. */
    private boolean usuallyShows(long sentMillis) {
        return readMillis >= sentMillis + maker.writeDelayMillis() + maker.usualSettleMillis();
    }

    /** While no load is wanted or in flight. It ends once no reading can show the timer's last moment. */
    void pass(long nowMillis) {
        long shownMillis = maker.settleMillis() + (long) maker.settings().delayMillis();
        if (entry != null && nowMillis >= timerEndsMillis() + shownMillis) {
            close();
        }
    }

    private void close() {
        entry = null;
        taken = null;
        journal.forgetLoad(id);
        loadMillis = answeredLoadMillis = LONG_AGO;
        releasedReadMillis = NEVER;
        releasedWatts = Double.NaN;
        shown = false;
    }

    private long timerEndsMillis() {
        return entry == null || loadMillis == LONG_AGO
                ? LONG_AGO
                : loadMillis + Math.min(NEVER, Reverts.outlastMillis(ownRevertMillis(entry), maker.writeDelayMillis()));
    }

    boolean owesRelease(long nowMillis) {
        return entry != null && entry.revertMillis() != 0 && nowMillis < timerEndsMillis();
    }

    /** A reading from after the last release still shows a load. */
    boolean beliesRelease() {
        return shown && usuallyShows(releaseMillis);
    }

    /** No reading has come that could bear the last release out, though one is overdue. */
    boolean lacksReading(long nowMillis) {
        long settledMillis = releaseMillis + maker.writeDelayMillis() + maker.usualSettleMillis();
        return nowMillis > Math.max(settledMillis, readMillis) + maker.freshMillis();
    }

    /** It is being read, and the journal does not yet have a reading that shows its release. */
    boolean awaitsReading(long nowMillis) {
        return entry != null
                && (entry.stage() != Stage.RELEASE_SHOWN || !journal.isDurable(entryMark))
                && nowMillis <= readMillis + maker.freshMillis();
    }

    /** At the start: how long it may have followed a load since the last process counted that. */
    long unwatchedMillis(long nowMillis) {
        return entry == null || entry.stage() == Stage.RELEASE_SHOWN
                ? 0
                : Math.min(journal.stoodMillis(), timerEndsMillis() - nowMillis);
    }

    /** The furthest offset in the direction of the sign that the battery may be following. It has no sign. */
    double mayGiveWatts(int sign, int ratedWatts, long nowMillis) {
        if (entry == null || !owesRelease(nowMillis)) {
            return 0;
        }
        double watts = sign > 0
                ? entry.offsets().highWatts()
                : -(double) entry.offsets().lowWatts();
        return Math.clamp(watts, 0, 2.0 * ratedWatts);
    }
}
