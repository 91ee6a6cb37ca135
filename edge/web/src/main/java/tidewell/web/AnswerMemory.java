package tidewell.web;

import org.jspecify.annotations.Nullable;
import tidewell.web.identity.Identity;

/** The memory of one request's answer, from before it is built until it has been read. */
final class AnswerMemory implements AutoCloseable {
    /** All the places for requests may hold this much. */
    private static final int SMALL_BYTES = 128 << 10;

    private final ReadingRoom room;
    private final Identity reader;
    private ReadingRoom.@Nullable Place place;

    AnswerMemory(ReadingRoom room, Identity reader) {
        this.room = room;
        this.reader = reader;
    }

    void expect(long bytes) throws InterruptedException {
        if (bytes > SMALL_BYTES && place == null) {
            place = room.enter(reader);
            place.reserve(bytes);
        }
    }

    /** One that was not expected cannot wait for room, since it would hold its memory all the same. */
    void built(long bytes) {
        if (place != null) {
            place.settle(bytes);
        } else if (bytes > SMALL_BYTES) {
            place = room.enter(reader);
            place.reserveNow(bytes);
        }
    }

    @Override
    public void close() {
        if (place != null) {
            place.close();
        }
    }
}
