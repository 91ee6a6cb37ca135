package tidewell.gateway;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidewell.agent.Agent;
import tidewell.gateway.api.Api.Answer;
import tidewell.gateway.api.Api.Order;
import tidewell.gateway.api.Api.Reading;
import tidewell.gateway.api.Backoff;
import tidewell.gateway.api.MakerFile;
import tidewell.gateway.journal.SharedJournal;

/** What one battery should have, and so what is to be written to it next, and when. */
final class Orders {
    /** Of a battery that may go in a batch of any size. */
    static final int ANY_BATCH = Integer.MAX_VALUE;

    /** Of one that has failed when it was alone. */
    static final int FAILS_ALONE = 0;

    private static final long LONG_AGO = Long.MIN_VALUE / 2;
    private static final long FAILED_MILLIS = 500;
    private static final long REFUSED_MILLIS = 2_000;
    private static final long MOST_PAUSE_MILLIS = 15_000;

    /** Before a release that the API has taken is sent a second time. */
    private static final long REPEAT_MILLIS = 5_000;

    private static final long MOST_REPEAT_MILLIS = 30_000;

    /** So many in a row, with answers for others between them, are for this battery alone. */
    private static final int OWN_WAITS = 2;

    /** The write in flight, with what to go back to if the API does not act on it. */
    private record Flight(Order before, long beforeMillis, long overtakenMillis, boolean confirmed, boolean spent) {}

    final PossibleLoad possible;

    private final String id;
    private final MakerFile maker;
    private final SharedJournal.@Nullable Account account;
    private final Consumer<String> complaints;
    private final Order release;
    private final DaysWrites writes;
    private final double marginWatts;

    /** Apart, so that a load which is refused does not hold up its release. */
    private final Backoff loads = new Backoff();

    private final Backoff releases = new Backoff();

    /** Of releases that the API has taken, and no reading has borne out. */
    private final Backoff repeats = new Backoff();

    private Order wanted;
    private double baselineWatts;
    private boolean guessed;
    private long holdEndsMillis;
    private long sendByMillis;

    /** A keep-alive renews a load, but gives one that is not yet in place no more time to leave. */
    private long beginByMillis;

    private long token;

    private Order last;
    private long lastMillis = LONG_AGO;
    /** The API has taken the last write. */
    private boolean confirmed = true;

    /** Until then a write before the last may still reach the battery, and undo it. */
    private long overtakenUntilMillis = LONG_AGO;

    private @Nullable Flight flight;
    private long triedMillis = LONG_AGO;
    private long freeMillis = LONG_AGO;
    private int batchLimit = ANY_BATCH;
    private int waits;
    private boolean unread;

    /** @param row null for a battery that has left the table, and is only to be released */
    Orders(
            String id,
            @Nullable UnitRow row,
            MakerFile maker,
            SharedJournal journal,
            long nowMillis,
            Consumer<String> complaints) {
        this.id = id;
        this.maker = maker;
        this.complaints = complaints;
        account = row == null ? null : journal.account(new SharedJournal.Name(row.pool(), row.unit()));
        marginWatts = CloudBattery.idleWatts(row == null ? 0 : row.ratedWatts());
        possible = new PossibleLoad(id, row, maker, journal, nowMillis);
        writes = new DaysWrites(id, maker, journal, nowMillis);
        wanted = last = release = new Order(id, 0, 0);
        if (possible.owesRelease(nowMillis) && possible.releases() == 0) {
            // A load may have been on its way as the last process ended, and not yet have been counted.
            confirmed = false;
            overtakenUntilMillis = nowMillis + maker.writeDelayMillis();
            writes.spend(nowMillis);
        }
    }

    /** The agent has just checked the fence. */
    void want(int offsetWatts, int powerWatts, long holdMillis, long nowMillis) {
        wanted = offsetWatts == 0 ? release : new Order(id, offsetWatts, powerWatts);
        holdEndsMillis = nowMillis + holdMillis;
        sendByMillis = nowMillis + Math.min(holdMillis, maker.waitMillis());
        token = account == null ? 0 : account.token();
    }

    /** What is wanted came with a command, and not with a keep-alive. */
    void commanded() {
        beginByMillis = sendByMillis;
    }

    /** What the next load is added to. */
    void standsAt(double watts, boolean isGuess) {
        baselineWatts = watts;
        guessed = isGuess;
    }

    boolean needsReadings() {
        return account != null || possible.isOpen();
    }

    void read(Reading reading, long requestMillis) {
        boolean wasUnread = unread;
        unread = Double.isNaN(reading.powerWatts());
        if (wasUnread && !unread) {
            hurry();
        }
        possible.read(reading, requestMillis);
    }

    /** The battery, or the whole API, is back. */
    void hurry() {
        loads.hurry();
        releases.hurry();
        repeats.hurry();
    }

    /** Null if nothing is to be written now. This is the check of the fence that comes just before a write. */
    @Nullable
    Order due(long nowMillis) {
        if (flight != null) {
            return null;
        }
        if (!wanted.isRelease() && nowMillis < holdEndsMillis && account != null) {
            boolean fenced = nowMillis >= sendByMillis() || token != account.token();
            boolean inPlace = possible.hasTaken(wanted.offsetWatts());
            if (!fenced && (inPlace ? isRewritten(nowMillis) : writes.waitMillis(nowMillis) == 0)) {
                boolean admitted = possible.admit(wanted, baselineWatts, guessed) && account.isTokenDurable();
                return admitted && isFree(loads, nowMillis) ? wanted : null;
            } else if (inPlace || (fenced && last.equals(wanted))) {
                return null;
            }
            // It cannot be written, and the load before it must not go on in its place.
        }
        possible.pass(nowMillis);
        return isReleaseDue(nowMillis) && isFree(releases, nowMillis) ? release : null;
    }

    /** A load that the API has taken is written again to renew it, and to follow the baseline if writes are not short. */
    private boolean isRewritten(long nowMillis) {
        int movedWatts = Math.abs(wanted.powerWatts() - last.powerWatts());
        return !confirmed
                || isRepeatDue(nowMillis)
                || runsOutBefore(holdEndsMillis)
                || (writes.isLimited() ? movedWatts > marginWatts && writes.hasOneToSpare(nowMillis) : movedWatts > 0);
    }

    private boolean isReleaseDue(long nowMillis) {
        // Only one that no reading asks for is spaced out to spare the day's writes.
        boolean again = possible.beliesRelease()
                ? nowMillis >= Math.min(repeats.dueMillis(), lastMillis + MOST_REPEAT_MILLIS)
                : possible.lacksReading(nowMillis) && nowMillis >= repeats.dueMillis();
        return possible.owesRelease(nowMillis) && (!isReleased() || isRepeatDue(nowMillis) || again);
    }

    private boolean isReleased() {
        return confirmed && last.isRelease();
    }

    private boolean mayBeOvertaken() {
        return lastMillis < overtakenUntilMillis;
    }

    private boolean isRepeatDue(long nowMillis) {
        return mayBeOvertaken() && nowMillis >= overtakenUntilMillis;
    }

    private boolean runsOutBefore(long millis) {
        Integer seconds = maker.settings().timerSeconds();
        return seconds != null && lastMillis + 1_000L * seconds - maker.writeDelayMillis() < millis;
    }

    private boolean isFree(Backoff backoff, long millis) {
        return millis >= Math.max(freeMillis, backoff.dueMillis());
    }

    /** Whether a load that is wanted now is in place, or can be expected to be written in time. */
    boolean takes(int offsetWatts, boolean apiTakesLoads, long nowMillis) {
        return (possible.hasTaken(offsetWatts) && !runsOutBefore(nowMillis + Agent.MAX_HOLD_MILLIS))
                || (apiTakesLoads && isFree(loads, nowMillis + maker.waitMillis() - 1));
    }

    long sendByMillis() {
        return possible.hasTaken(wanted.offsetWatts()) ? sendByMillis : beginByMillis;
    }

    long triedMillis() {
        return triedMillis;
    }

    /** A batch that fails is halved, until the batteries that it failed for are alone. */
    int batchLimit() {
        return batchLimit;
    }

    /** The last such write has failed for this battery itself. */
    boolean isFailing(Order order) {
        return (order.isRelease() ? releases : loads).isFailing() || waits >= OWN_WAITS;
    }

    /** It is one more of a release that has failed, or has not been borne out. */
    boolean isRetry(Order order) {
        return order.isRelease() && (releases.isFailing() || (isReleased() && !mayBeOvertaken()));
    }

    void sent(Order order, long nowMillis) {
        // An outage must not use up the day's writes, so the tries of what is always written count as one.
        boolean spends = confirmed
                || lastMillis == LONG_AGO
                || !(order.isRelease() ? last.isRelease() : possible.hasTaken(order.offsetWatts()));
        flight = new Flight(last, lastMillis, overtakenUntilMillis, confirmed, spends);
        if (spends) {
            writes.spend(nowMillis);
        }
        if (order.isRelease() && possible.beliesRelease() && possible.isReleasedAgain()) {
            complaints.accept("a battery shows its load after two releases that the API took. It is released again");
        }
        if (!order.equals(last)) {
            overtakenUntilMillis = Math.max(overtakenUntilMillis, lastMillis + maker.writeDelayMillis());
        }
        if (!order.isRelease()) {
            possible.loadLeft(nowMillis);
        }
        last = order;
        triedMillis = lastMillis = nowMillis;
        confirmed = false;
    }

    /** @param inOutage a failure then says nothing of this battery */
    void answered(Answer answer, int batch, boolean inOutage, long nowMillis) {
        Backoff backoff = last.isRelease() ? releases : loads;
        waits = answer instanceof Answer.Wait ? waits : 0;
        switch (answer) {
            case Answer.Done done
            when done.failedIds().contains(id) -> {
                undo(nowMillis);
                batchLimit = ANY_BATCH;
                backoff.failed(nowMillis, REFUSED_MILLIS, MOST_PAUSE_MILLIS);
            }
            case Answer.Done _ -> {
                confirmed = true;
                batchLimit = ANY_BATCH;
                backoff.succeeded();
                mayHaveActed(nowMillis);
            }
            case Answer.Refused _ -> {
                undo(nowMillis);
                blame(backoff, batch, REFUSED_MILLIS, nowMillis);
            }
            case Answer.Wait waiting -> {
                undo(nowMillis);
                if (batch == 1 && waiting.millis() > 0) {
                    waits++;
                    freeMillis = nowMillis + waiting.millis();
                }
            }
            case Answer.Failed _ -> {
                // It may still be on its way, so it counts as in flight.
                freeMillis = lastMillis + maker.settings().delayMillis();
                mayHaveActed(nowMillis);
                if (!inOutage) {
                    blame(backoff, batch, FAILED_MILLIS, nowMillis);
                }
            }
        }
        flight = null;
    }

    private void mayHaveActed(long nowMillis) {
        if (!last.isRelease()) {
            possible.loadAnswered(last, confirmed, lastMillis);
            repeats.succeeded();
            return;
        }
        possible.releaseLeft();
        if (confirmed) {
            possible.releaseTaken(lastMillis);
            repeats.failed(nowMillis, REPEAT_MILLIS, Math.max(MOST_REPEAT_MILLIS, writes.millisPerWrite()));
        }
    }

    private void blame(Backoff backoff, int batch, long leastMillis, long nowMillis) {
        batchLimit = batch == 1 || batchLimit == FAILS_ALONE ? FAILS_ALONE : Math.ceilDiv(batch, 2);
        if (batchLimit == FAILS_ALONE) {
            backoff.failed(nowMillis, leastMillis, MOST_PAUSE_MILLIS);
        }
    }

    private void undo(long nowMillis) {
        if (flight != null) {
            possible.loadRefused();
            last = flight.before();
            lastMillis = flight.beforeMillis();
            overtakenUntilMillis = flight.overtakenMillis();
            confirmed = flight.confirmed();
            if (flight.spent()) {
                writes.refund(nowMillis);
            }
        }
    }

    /** How long a new load must wait for the day's writes. */
    int waitMillis(long nowMillis) {
        return writes.waitMillis(nowMillis);
    }

    /** Whether a gateway that stops should wait for it. A slow API's next reading is too far off. */
    boolean awaitsRelease(long nowMillis) {
        return possible.owesRelease(nowMillis)
                && (!isReleased() || mayBeOvertaken() || (!maker.isSlow() && possible.awaitsReading(nowMillis)));
    }
}
