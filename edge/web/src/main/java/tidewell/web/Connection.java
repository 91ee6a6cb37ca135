package tidewell.web;

import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import java.io.IOException;

/** A client's connection, for a thread that may block. */
interface Connection extends Places.Tenant {
    /** What a client sends, in order: each head is followed by pieces, of which the last says so. */
    sealed interface Input {}

    record Head(HttpRequest request, Arrival arrival) implements Input {}

    record Piece(byte[] bytes, boolean last) implements Input {}

    record Malformed(String cause) implements Input {}

    /** {@link #read} throws in its place. */
    record End() implements Input {}

    /** When a request reached this machine, at the earliest. */
    interface Arrival {
        long millisAgo();

        /** The part of that in which its connection's handshake waited. The request may have been made only afterwards. */
        default long presumedMillis() {
            return 0;
        }
    }

    /** Closes the connection, and throws, if nothing comes before the deadline. */
    Input read(long deadlineNanos) throws IOException;

    /** Returns once the system has the bytes, so a slow reader holds up its own response and fills no memory. */
    void write(HttpObject part) throws IOException;

    /** For a small response, after which the next request is read. It need not wait, and a failure shows in {@link #read}. */
    default void writeAndReadOn(HttpObject whole) throws IOException {
        write(whole);
    }

    long waitedNanos();

    /** A request has begun or ended. */
    void forgetWaits();

    void markOperating();

    /** From now on, what it writes waits behind no other kind of request. */
    default void putAhead() throws IOException {}

    /** The client has closed its side at least. It may still be waiting for its answer. */
    default boolean hasHungUp() {
        return false;
    }

    long ageMillis();

    long millisSince(Arrival arrival) throws IOException;

    /** While this is set, any end of the connection is a reset, even the death of the process. */
    void resetOnClose(boolean reset) throws IOException;

    void close();
}
