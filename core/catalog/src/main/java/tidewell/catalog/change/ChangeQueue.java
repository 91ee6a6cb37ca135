package tidewell.catalog.change;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidewell.catalog.directory.CatalogContents;
import tidewell.catalog.directory.CatalogState;
import tidewell.catalog.wire.Delta;
import tidewell.catalog.wire.Outcome;
import tidewell.common.InputException;
import tidewell.protocol.Background;
import tidewell.protocol.Loop;
import tidewell.protocol.ReplicatedLog;

/**
 * Makes changes on the catalog's leader, one at a time. Each is worked out away from the loop, since a large one
 * takes longer than an election timeout, and is then logged a part at a time.
 */
public final class ChangeQueue {
    private static final int MAX_WAITING = 64;

    /** {@code work} runs on the worker, and {@code done} on the loop. */
    public record Job(Function<CatalogDraft, Outcome.Builder> work, Consumer<Outcome> done) {}

    private record Verdict(Outcome outcome, Deque<ByteString> entries) {}

    private final ReplicatedLog log;
    private final Supplier<CatalogContents> contents;
    private final Loop loop;
    private final Executor worker;
    private final Queue<Job> waiting = new ArrayDeque<>();

    private @Nullable Job current;
    private @Nullable Verdict logging;
    private long term;

    public ChangeQueue(ReplicatedLog log, Supplier<CatalogContents> contents, Loop loop, Executor worker) {
        this.log = log;
        this.contents = contents;
        this.loop = loop;
        this.worker = worker;
    }

    public static Outcome unavailable(String problem) {
        return Outcome.newBuilder()
                .setStatus(Outcome.Status.UNAVAILABLE)
                .setProblem(problem)
                .build();
    }

    public void submit(Job job) {
        if (waiting.size() >= MAX_WAITING) {
            job.done().accept(unavailable("the catalog has " + MAX_WAITING + " requests waiting. Try again."));
            return;
        }
        waiting.add(job);
        startNext();
    }

    public void tick() {
        if (logging != null && (!log.leads() || log.term() != term)) {
            finish(deposed());
        }
    }

    public void applied(ByteString entry, boolean changed) {
        var verdict = logging;
        if (verdict == null || !entry.equals(verdict.entries().peek())) {
            return;
        }
        verdict.entries().remove();
        if (verdict.entries().isEmpty()) {
            finish(changed || entry.equals(CatalogState.TRACE) ? verdict.outcome() : deposed());
        } else {
            propose(verdict);
        }
    }

    private void startNext() {
        if (current != null || waiting.isEmpty()) {
            return;
        }
        var job = waiting.remove();
        current = job;
        term = log.term();
        var base = contents.get();
        worker.execute(() -> {
            var verdict = judge(job, base);
            loop.execute(() -> propose(verdict));
        });
    }

    private static Verdict judge(Job job, CatalogContents base) {
        try {
            var draft = new CatalogDraft(base);
            var outcome = job.work().apply(draft);
            var delta = draft.delta();
            outcome.setVersion(
                    delta.map(Delta::getVersion).orElse(base.directory().version()));
            List<ByteString> otherwise = draft.leavesTrace() ? List.of(CatalogState.TRACE) : List.of();
            return new Verdict(
                    outcome.build(),
                    new ArrayDeque<>(delta.map(CatalogState::entries).orElse(otherwise)));
        } catch (InputException refusal) {
            var outcome = Outcome.newBuilder()
                    .setStatus(Outcome.Status.INVALID)
                    .setProblem(String.valueOf(refusal.getMessage()));
            return new Verdict(outcome.build(), new ArrayDeque<>());
        } catch (RuntimeException | Error failure) {
            Background.failed("working out a change of the catalog", failure);
            return new Verdict(
                    unavailable("the catalog's leader failed on this request: " + failure), new ArrayDeque<>());
        }
    }

    private void propose(Verdict verdict) {
        logging = verdict;
        var entry = verdict.entries().peek();
        if (entry == null) {
            finish(verdict.outcome());
        } else if (!log.leads() || log.term() != term || !log.propose(entry)) {
            finish(deposed());
        }
    }

    private void finish(Outcome outcome) {
        var job = Objects.requireNonNull(current);
        current = null;
        logging = null;
        job.done().accept(outcome);
        startNext();
    }

    private static Outcome deposed() {
        return unavailable(
                "the catalog changed its leader. The request took effect whole or not at all: send it again.");
    }
}
