package tidewell.drill.client;

import java.net.ConnectException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import tidewell.common.TableWriter;
import tidewell.drill.support.WallClock;
import tidewell.web.Json;
import tidewell.web.Line;
import tools.jackson.databind.JsonNode;

/** One offer of a target to one node: a row of {@code operator.csv}. */
record Attempt(DueTarget target, int node, long sentMicros, long answeredMicros, Outcome outcome) {
    private static final List<String> COLUMNS = List.of(
            "pool", "seq", "target_kw", "due_us", "sent_us", "answered_us", "node", "answer", "epoch", "reason");

    /** A node answers within about 3 s, and an acceptance after the target's 4 s changes nothing. */
    static final Duration TIMEOUT = Duration.ofSeconds(4);

    private static final int FORBIDDEN = 403;
    private static final int CONFLICT = 409;
    private static final int UNAVAILABLE = 503;

    sealed interface Outcome {}

    record Accepted(long epoch) implements Outcome {}

    /** The node said so, with this HTTP status, or nothing was sent. */
    record Refused(int status, String reason) implements Outcome {
        /** No other node would answer otherwise. */
        boolean forGood() {
            return status != UNAVAILABLE;
        }

        /** A conflict is not: an attempt that was held up may find that a later target has passed it. */
        boolean isMistake() {
            return forGood() && status != CONFLICT;
        }
    }

    record Unknown(String reason) implements Outcome {}

    private record Offer(long seq, double targetKw, long ageMs) {}

    /** It never fails, and completes within the timeout. */
    static CompletableFuture<Attempt> make(DueTarget target, int node, Line line) {
        long sentMicros = WallClock.nowMicros();
        return line.post("/v1/pools/" + target.pool() + "/targets", () -> offer(target), TIMEOUT)
                .thenApply(answer -> read(answer.status(), Json.MAPPER.readTree(answer.body())))
                .exceptionally(failure -> failure.getCause() instanceof ConnectException
                        ? new Refused(UNAVAILABLE, "no connection")
                        : new Unknown(String.valueOf(failure.getCause())))
                .thenApply(outcome -> new Attempt(target, node, sentMicros, WallClock.nowMicros(), outcome));
    }

    /** Made as the body is sent, so that the age counts the time spent on connecting. */
    private static byte[] offer(DueTarget target) {
        long ageMillis = Math.max(0, WallClock.nowMicros() - target.dueMicros()) / 1_000;
        return Json.MAPPER.writeValueAsBytes(new Offer(target.seq(), target.kw(), ageMillis));
    }

    private static Outcome read(int status, JsonNode json) {
        String reason = json.path("reason").asString(json.path("error").asString("status " + status));
        return switch (json.path("answer").asString("")) {
            case "accepted" -> new Accepted(json.required("epoch").asLong());
            case "refused" -> new Refused(status, reason);
            default -> status == FORBIDDEN ? new Refused(status, reason) : new Unknown(reason);
        };
    }

    boolean endsRetries() {
        return outcome instanceof Accepted || (outcome instanceof Refused refused && refused.forGood());
    }

    static void write(Collection<Attempt> attempts, Path file) {
        try (var table = TableWriter.create(file, COLUMNS)) {
            attempts.stream()
                    .sorted(Comparator.comparingLong(Attempt::sentMicros))
                    .forEach(attempt -> attempt.writeTo(table));
        }
    }

    private void writeTo(TableWriter table) {
        table.text(target.pool())
                .whole(target.seq())
                .number(target.kw())
                .whole(target.dueMicros())
                .whole(sentMicros)
                .whole(answeredMicros)
                .whole(node);
        switch (outcome) {
            case Accepted accepted ->
                table.text("accepted").whole(accepted.epoch).empty();
            case Refused refused -> table.text("refused").empty().text(refused.reason);
            case Unknown unknown -> table.text("unknown").empty().text(unknown.reason);
        }
        table.endRow();
    }
}
