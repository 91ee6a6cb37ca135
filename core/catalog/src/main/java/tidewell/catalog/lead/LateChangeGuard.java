package tidewell.catalog.lead;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import tidewell.catalog.wire.CatalogRequest;

/**
 * Keeps a change that was held up on its way, as in a paused node, from undoing one that was asked for after it. Its client
 * may have given it up, sent it again elsewhere, and corrected it since. Times are on this node's clock.
 */
public final class LateChangeGuard {
    /** Changes that are asked for this close together count as simultaneous. No client gives one up so soon. */
    private static final long TOGETHER_MILLIS = 1_000;

    private enum Subject {
        POOLS,
        UNITS,
        LIMITS,
        NODES
    }

    private final Map<Subject, Long> lastMillis = new ConcurrentHashMap<>();

    /** Another leader may have taken a change of any subject until then. */
    public void othersUntil(long millis) {
        for (Subject subject : Subject.values()) {
            lastMillis.merge(subject, millis, Math::max);
        }
    }

    /** Asks in the order in which requests are judged. {@code askedMillis} is the earliest that the client can have sent it. */
    public boolean admits(CatalogRequest request, long askedMillis, long receivedMillis) {
        Optional<Subject> subject = subjectOf(request);
        if (subject.isEmpty()) {
            return true;
        }
        if (lastMillis.getOrDefault(subject.get(), askedMillis) > askedMillis + TOGETHER_MILLIS) {
            return false;
        }
        lastMillis.merge(subject.get(), receivedMillis, Math::max);
        return true;
    }

    static boolean canOvertake(CatalogRequest request) {
        return subjectOf(request).isPresent();
    }

    private static Optional<Subject> subjectOf(CatalogRequest request) {
        if (request.getDryRun()) {
            return Optional.empty();
        }
        return switch (request.getKindCase()) {
            case POOLS, SCHEDULE, ENERGY_SCHEDULE, PREQUALIFICATION -> Optional.of(Subject.POOLS);
            case UNITS -> Optional.of(Subject.UNITS);
            case LIMITS -> Optional.of(Subject.LIMITS);
            case NODES -> Optional.of(Subject.NODES);
            // The first two change nothing that a client has set.
            case RESTORE, ENLIST, FIND_UNIT, LIST_UNITS, LIST_LABELS, SURVEY, WHERE_LOGS_ARE, KIND_NOT_SET ->
                Optional.empty();
        };
    }
}
