package tidewell.web;

import java.net.InetAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.IntSupplier;

/**
 * The connections that have shown no good certificate yet. A newcomer is never refused, since it may be the operator.
 * When there is no room, the address that holds the most places loses its oldest. Any thread may use it.
 */
public final class Lobby<T> {
    private final IntSupplier places;
    private final Map<InetAddress, SequencedSet<T>> waiting = new LinkedHashMap<>();
    private int taken;

    public Lobby(int places) {
        this(() -> places);
    }

    public Lobby(IntSupplier places) {
        this.places = places;
    }

    /** Returns the connection that must make room, if one must. */
    public synchronized Optional<T> enter(InetAddress from, T connection) {
        waiting.computeIfAbsent(from, _ -> new LinkedHashSet<>()).add(connection);
        if (++taken <= places.getAsInt()) {
            return Optional.empty();
        }
        // Among equals this is the address that has been here the longest.
        var crowd = Collections.max(
                waiting.entrySet(),
                Comparator.comparingInt(address -> address.getValue().size()));
        T oldest = crowd.getValue().getFirst();
        leave(crowd.getKey(), oldest);
        return Optional.of(oldest);
    }

    public synchronized void leave(InetAddress from, T connection) {
        SequencedSet<T> its = waiting.get(from);
        if (its != null && its.remove(connection)) {
            taken--;
            if (its.isEmpty()) {
                waiting.remove(from);
            }
        }
    }
}
