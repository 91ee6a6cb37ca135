package tidewell.gateway;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidewell.gateway.api.Api;
import tidewell.gateway.api.Api.Order;
import tidewell.gateway.api.MakerFile;
import tidewell.gateway.journal.SharedJournal;
import tidewell.protocol.Reverts;
import tidewell.protocol.WriteBudget;

/** What one battery should have, what it may have, and so what is to be written to it next. */
final class Orders {
    /** A battery that the API refuses is tried no more often. */
    private static final long REFUSED_MILLIS = 2_000;

    private final String id;
    private final MakerFile maker;
    private final SharedJournal journal;
    private final SharedJournal.@Nullable Account account;
    private final Order release;
    private final WriteBudget writes;

    /** The last write had no answer. Its repeats are no further writes, until one has. */
    private boolean unanswered;

    private Order wanted;
    private long holdEndsMillis;
    private long sendByMillis;
    private long token;
    private long loadedMark;

    private Order last;
    private long lastMillis;
    /** The API has taken the last write. */
    private boolean confirmed = true;

    /** Until then a write before the last may still reach the battery, and undo it. */
    private long overtakenUntilMillis = Long.MIN_VALUE;

    /** Forgets the write in flight, for the case that it is not acted on. Null while there is none. */
    private @Nullable Runnable undo;

    private long freeMillis = Long.MIN_VALUE;
    private long releasedMillis = Long.MIN_VALUE / 2;
    private long loadMillis;
    private boolean loaded;
    private boolean alone;

    /** The furthest offsets that were written since it was last sure to have the last alone. */
    private double lowestWatts;

    private double highestWatts;

    /** @param account null for a battery that is only to be released */
    Orders(
            String id,
            double ratedWatts,
            MakerFile maker,
            SharedJournal journal,
            SharedJournal.@Nullable Account account,
            long nowMillis) {
        this.id = id;
        this.maker = maker;
        this.journal = journal;
        this.account = account;
        writes = maker.writeBudget();
        wanted = last = release = new Order(id, 0, 0);
        loaded = journal.loadedIds().contains(id);
        lastMillis = loadMillis = loaded ? nowMillis : Long.MIN_VALUE / 2;
        if (loaded) {
            // Any load may have been on its way as the last process ended.
            confirmed = false;
            lowestWatts = -ratedWatts;
            highestWatts = ratedWatts;
        }
    }

    /** The agent has just checked the fence. */
    void want(int offsetWatts, int powerWatts, long holdMillis, long nowMillis) {
        wanted = offsetWatts == 0 ? release : new Order(id, offsetWatts, powerWatts);
        holdEndsMillis = nowMillis + holdMillis;
        sendByMillis = nowMillis + Math.min(holdMillis, maker.waitMillis());
        token = account == null ? 0 : account.token();
        if (offsetWatts != 0 && journal.setLoaded(id, true)) {
            loadedMark = journal.mark();
        }
        loaded |= offsetWatts != 0;
    }

    /** Null if nothing is to be written now. This is the check of the fence that comes just before a write. */
    @Nullable
    Order due(long nowMillis) {
        if (!loaded || undo != null || nowMillis < freeMillis) {
            return null;
        }
        boolean mayBeOvertaken = lastMillis < overtakenUntilMillis;
        boolean repeatIsDue = mayBeOvertaken && nowMillis >= overtakenUntilMillis;
        if (!wanted.isRelease() && nowMillis < holdEndsMillis && account != null) {
            boolean written = confirmed && last.equals(wanted);
            if (nowMillis < sendByMillis && token == account.token() && (!written || repeatIsDue || runsOutTooSoon())) {
                return account.isTokenDurable() && journal.isDurable(loadedMark) ? wanted : null;
            } else if (last.equals(wanted) || (confirmed && last.offsetWatts() == wanted.offsetWatts())) {
                return null;
            }
            // It can no longer be written, and the load before it must not go on in its place.
        } else if (confirmed && last.isRelease() && !mayBeOvertaken) {
            loaded = false;
            journal.setLoaded(id, false);
        }
        return confirmed && last.isRelease() && !repeatIsDue ? null : release;
    }

    private boolean runsOutTooSoon() {
        Integer seconds = maker.settings().timerSeconds();
        return seconds != null && lastMillis + 1_000L * seconds - maker.writeDelayMillis() < holdEndsMillis;
    }

    long sendByMillis() {
        return sendByMillis;
    }

    /** The API has refused a batch that it was in, and may have done so for another's sake. */
    boolean goesAlone() {
        return alone;
    }

    void sent(Order order, long nowMillis) {
        Order lastBefore = last;
        long millisBefore = lastMillis;
        long overtakenBefore = overtakenUntilMillis;
        boolean confirmedBefore = confirmed;
        undo = () -> {
            last = lastBefore;
            lastMillis = millisBefore;
            overtakenUntilMillis = overtakenBefore;
            confirmed = confirmedBefore;
        };
        if (!order.equals(last) || !confirmed) {
            overtakenUntilMillis = lastMillis + maker.writeDelayMillis();
        }
        last = order;
        lastMillis = nowMillis;
        loadMillis = order.isRelease() ? loadMillis : nowMillis;
        confirmed = false;
        lowestWatts = Math.min(lowestWatts, order.offsetWatts());
        highestWatts = Math.max(highestWatts, order.offsetWatts());
    }

    void answered(Api.Answer answer, int batch, long nowMillis) {
        boolean failed = answer instanceof Api.Answer.Failed;
        if (failed
                ? !unanswered
                : answer instanceof Api.Answer.Done done && !done.failedIds().contains(id)) {
            writes.spend(nowMillis / 1e3);
        }
        unanswered = failed;
        switch (answer) {
            case Api.Answer.Done done when done.failedIds().contains(id) -> refused(1, nowMillis);
            case Api.Answer.Done _ -> {
                confirmed = true;
                alone = false;
                releasedMillis = last.isRelease() ? nowMillis : releasedMillis;
                if (lastMillis >= overtakenUntilMillis) {
                    lowestWatts = Math.min(0, last.offsetWatts());
                    highestWatts = Math.max(0, last.offsetWatts());
                }
            }
            case Api.Answer.Refused _ -> refused(batch, nowMillis);
            case Api.Answer.Wait _ -> Objects.requireNonNull(undo).run();
            // It may still be on its way, so it counts as in flight.
            case Api.Answer.Failed _ ->
                freeMillis = lastMillis + maker.settings().delayMillis();
        }
        undo = null;
    }

    private void refused(int batch, long nowMillis) {
        Objects.requireNonNull(undo).run();
        alone = true;
        freeMillis = batch > 1 ? freeMillis : nowMillis + REFUSED_MILLIS;
    }

    /** How long a new load must wait for the day's writes. */
    int waitMillis(long nowMillis) {
        return (int) Math.ceil(writes.waitSeconds(nowMillis / 1e3) * 1_000);
    }

    /** The API has not confirmed a release that nothing can overtake. */
    boolean isLoaded() {
        return loaded;
    }

    /** It has had no load for so long, and since its release can have arrived. */
    boolean hasRested(long millis, long nowMillis) {
        return !loaded && nowMillis - releasedMillis >= millis + maker.writeDelayMillis();
    }

    /** The furthest offset in the direction of the sign that the battery may be following. It has no sign. */
    double mayGiveWatts(int sign, long nowMillis) {
        boolean ranOut = nowMillis - loadMillis > Reverts.outlastMillis(maker.revertMillis(), maker.writeDelayMillis());
        return ranOut ? 0 : sign > 0 ? highestWatts : -lowestWatts;
    }
}
