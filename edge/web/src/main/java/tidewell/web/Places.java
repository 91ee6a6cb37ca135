package tidewell.web;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * A limited number of places, which slow clients cannot use up. When all are taken, a newcomer gets the place of a
 * connection that is keeping the node waiting. The identity with the most places gives way first, and within it
 * whichever connection has been slowest. One that has carried targets or notices goes last.
 */
final class Places {
    /** A connection, as far as it matters here. */
    interface Tenant {
        /** How long it has kept the node waiting in its present request, or since its last. -1 if it is not now. */
        long stalledNanos();

        boolean operates();

        void evict();
    }

    private record Candidate(Tenant tenant, long placesOfIdentity, boolean operates, long stalledNanos) {}

    private static final Comparator<Candidate> FIRST_TO_GO = Comparator.comparingLong(Candidate::placesOfIdentity)
            .thenComparing(candidate -> !candidate.operates())
            .thenComparingLong(Candidate::stalledNanos);

    private final int count;
    private final long graceNanos;
    private final boolean sharedOut;
    private final Map<Tenant, String> identities = new HashMap<>();

    /**
     * Nobody loses a place before having stalled for the {@code grace}.
     *
     * @param sharedOut an identity gets a further place only while more are free than it holds, or from one that holds as many
     */
    Places(int count, Duration grace, boolean sharedOut) {
        this.count = count;
        this.sharedOut = sharedOut;
        graceNanos = grace.toNanos();
    }

    /** False if every place is in honest use. */
    synchronized boolean enter(Tenant newcomer, String identity) {
        int held = sharedOut ? Collections.frequency(identities.values(), identity) : 0;
        if (held >= count - identities.size()) {
            Optional<Tenant> slowest = slowest(held);
            if (slowest.isEmpty()) {
                return false;
            }
            leave(slowest.get());
            slowest.get().evict();
        }
        identities.put(newcomer, identity);
        return true;
    }

    synchronized void leave(Tenant tenant) {
        identities.remove(tenant);
    }

    private Optional<Tenant> slowest(int leastPlaces) {
        Map<String, Long> places =
                identities.values().stream().collect(Collectors.groupingBy(name -> name, Collectors.counting()));
        return identities.entrySet().stream()
                .map(place -> new Candidate(
                        place.getKey(),
                        places.getOrDefault(place.getValue(), 0L),
                        place.getKey().operates(),
                        place.getKey().stalledNanos()))
                .filter(candidate ->
                        candidate.stalledNanos() >= graceNanos && candidate.placesOfIdentity() >= leastPlaces)
                .max(FIRST_TO_GO)
                .map(Candidate::tenant);
    }
}
