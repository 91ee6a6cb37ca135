package tidewell.desk.record.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import tidewell.common.InputException;
import tidewell.settlement.proof.AuditFailure;
import tidewell.settlement.segment.DamageException;

/** Keeps one pool's trouble from the others, and remembers the first that each had. Any thread may use it. */
final class Attempts {
    interface Work<T> {
        T run() throws IOException;
    }

    private final SortedMap<String, String> problems = new ConcurrentSkipListMap<>();

    /** Empty if it failed. */
    <T> Optional<T> of(String pool, Work<T> work) {
        try {
            return Optional.of(work.run());
        } catch (AuditFailure | DamageException | InputException known) {
            fail(pool, String.valueOf(known.getMessage()));
        } catch (IOException | UncheckedIOException other) {
            fail(pool, other.toString());
        }
        return Optional.empty();
    }

    void fail(String pool, String problem) {
        problems.putIfAbsent(pool, problem);
    }

    /** By pool. */
    SortedMap<String, String> problems() {
        return problems;
    }
}
