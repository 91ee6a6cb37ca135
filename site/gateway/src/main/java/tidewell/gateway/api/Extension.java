package tidewell.gateway.api;

import java.net.http.HttpRequest;
import java.util.function.Consumer;

/**
 * The parts of a maker's API that a file cannot describe. An implementation has a public constructor that takes a
 * {@code Map<String, String>} of its secrets. Only the class of what it throws is logged, since a message may hold one.
 */
public interface Extension {
    /** Gives the request as it is to be sent. It is called on many threads, and should not block. */
    default HttpRequest sign(HttpRequest request, String body) throws Exception {
        return request;
    }

    /**
     * Follows the maker's stream on a thread of its own, and passes on each battery's JSON, in the form of an item of
     * {@code read}. It is called again a few seconds after it returns or throws.
     */
    default void stream(Consumer<String> items) throws Exception {}
}
