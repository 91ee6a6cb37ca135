package tidewell.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import tidewell.gateway.api.Api.Answer;
import tidewell.gateway.api.Api.Page;
import tidewell.gateway.api.Backoff;
import tidewell.gateway.api.MakerFile;

/**
 * Goes through the pages of all batteries, or asks for the one of a single battery. A page that fails backs off by itself, and
 * is passed over by the cursor that it last gave.
 */
final class Sweep {
    private static final long LEAST_PAUSE_MILLIS = 500;

    /** A page holds many batteries, and may be all that shows the API to be back. */
    private static final long MOST_PAGE_PAUSE_MILLIS = 4_000;

    private static final long MOST_BATTERY_PAUSE_MILLIS = 15_000;

    private static final class Place {
        final Backoff backoff = new Backoff();
        Page page;
        boolean readInRound;

        Place(Page page) {
            this.page = page;
        }
    }

    private final MakerFile maker;
    private final int mostPages;
    private final Consumer<String> complaints;
    private final List<Place> places = new ArrayList<>(1);

    /** Where the search for the next page begins. */
    private int at = 1;

    private long beganMillis = Long.MIN_VALUE / 2;
    private long dueMillis;

    /** @param id empty for all batteries */
    Sweep(String id, MakerFile maker, int mostPages, long nowMillis, Consumer<String> complaints) {
        this.maker = maker;
        this.mostPages = mostPages;
        this.complaints = complaints;
        places.add(new Place(Page.first(id)));
        dueMillis = nowMillis;
    }

    long dueMillis() {
        return dueMillis;
    }

    /** It is a single battery's, and has failed. */
    boolean isRetry() {
        return maker.read().readsEachAlone() && places.getFirst().backoff.isFailing();
    }

    /** Of the page that is being asked for. */
    boolean isFailing() {
        return places.get(at).backoff.isFailing();
    }

    /** The page to ask for, once that is due. */
    Page next(long nowMillis) {
        if (!seek(nowMillis)) {
            at = 0;
            if (nowMillis >= beganMillis + maker.read().everyMillis()) {
                beganMillis = nowMillis;
                places.forEach(place -> place.readInRound = false);
            }
            at = seek(nowMillis) ? at : 0;
        }
        return places.get(at).page;
    }

    private boolean seek(long nowMillis) {
        while (at < places.size()
                && (places.get(at).readInRound || places.get(at).backoff.dueMillis() > nowMillis)) {
            at++;
        }
        return at < places.size();
    }

    void answered(Answer answer, long nowMillis) {
        Place place = places.get(at++);
        if (answer instanceof Answer.Done done) {
            place.backoff.succeeded();
            place.readInRound = true;
            follow(done.next(), nowMillis);
        } else if (answer instanceof Answer.Wait waiting) {
            long ownMillis = maker.read().readsEachAlone() ? waiting.millis() : 0;
            if (ownMillis > 0) {
                place.backoff.failed(nowMillis, ownMillis, ownMillis);
            }
        } else {
            long mostMillis = maker.read().readsEachAlone() ? MOST_BATTERY_PAUSE_MILLIS : MOST_PAGE_PAUSE_MILLIS;
            place.backoff.failed(nowMillis, LEAST_PAUSE_MILLIS, mostMillis);
        }
        plan(nowMillis);
    }

    private void follow(Optional<Page> next, long nowMillis) {
        if (next.isPresent() && at >= mostPages) {
            complaints.accept("the API's pages do not end. Check read.next");
        } else if (next.isEmpty()) {
            places.subList(at, places.size()).clear();
            if (nowMillis - beganMillis > maker.freshMillis()) {
                complaints.accept(
                        "a round of readings took so long that some were overdue. Raise read.every_ms, or ask for larger pages");
            }
        } else if (at == places.size()) {
            places.add(new Place(next.get()));
        } else {
            places.get(at).page = next.get();
        }
    }

    /** The whole API is back. */
    void hurry(long nowMillis) {
        places.forEach(place -> place.backoff.hurry());
        dueMillis = Math.min(dueMillis, Math.max(nowMillis, dueMillisOfAny()));
    }

    private void plan(long nowMillis) {
        dueMillis = Math.max(nowMillis, seek(nowMillis) ? nowMillis : dueMillisOfAny());
    }

    private long dueMillisOfAny() {
        long roundMillis = beganMillis + maker.read().everyMillis();
        return places.stream()
                .mapToLong(place -> place.readInRound ? roundMillis : place.backoff.dueMillis())
                .min()
                .orElseThrow();
    }
}
