package tidewell.verification.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import tidewell.verification.machine.Program;
import tidewell.verification.machine.WebCall;
import tidewell.verification.node.Books.Asked;
import tidewell.verification.world.Check;
import tidewell.verification.world.Timeline;
import tidewell.web.Json;
import tools.jackson.databind.JsonNode;

/** Sends one pool its targets, retries each anywhere, falls silent now and then, and repeats old ones. */
final class Operator {
    private static final long RETRY_MILLIS = 400;
    /** A tick or two, and the time in which a new process learns its peers' clocks. */
    private static final long TIME_TO_SPEAK_MICROS = 400_000;

    /** A target cannot state a greater age. */
    private static final long OLDEST_AGE_MICROS = 86_400_000_000L;

    /** The table of docs/reference/http-api.md. */
    private static final Map<Integer, String> ANSWER_BY_STATUS =
            Map.of(200, "accepted", 409, "refused", 422, "refused", 423, "refused", 503, "refused", 504, "unknown");

    private final Town town;
    private final Timeline timeline;
    private final Books books;
    private final Ears ears;
    private final Program program;
    private double chanceOfSilence;
    private LongSupplier signal = this::wander;

    Operator(Town town, Books books, Ears ears) {
        this.town = town;
        this.books = books;
        this.ears = ears;
        timeline = town.timeline;
        program = town.program("the operator of " + books.name);
        chanceOfSilence = timeline.anyOf(List.of(0.0, 0.05, 0.3));
        timeline.every(books.periodMillis, this::sendNext);
        timeline.every(timeline.spread(1_000, 20_000), this::repeatAnOldOne);
    }

    /** From now on it asks for this each period. */
    void follow(LongSupplier watts) {
        signal = watts;
        chanceOfSilence = 0;
        books.silentUntilMicros = 0;
    }

    void stop() {
        books.silentUntilMicros = Books.NEVER;
    }

    /** One in twenty is more than the units have. */
    private long wander() {
        long limitWatts = Books.SOLD_WATTS * (timeline.chance(0.05) ? 5 : 1);
        return timeline.random().nextLong(-limitWatts, limitWatts);
    }

    private void sendNext() {
        if (timeline.nowMicros() >= books.silentUntilMicros) {
            books.targets.add(new Asked(books.targets.size(), signal.getAsLong(), timeline.nowMicros()));
            insist(books.targets.getLast());
            if (timeline.chance(chanceOfSilence)) {
                books.silentUntilMicros = timeline.nowMicros() + timeline.spread(3_000_000, 150_000_000);
            }
        }
    }

    private void insist(Asked target) {
        if (target.epoch == 0
                && target.equals(books.targets.getLast())
                && timeline.nowMicros() < books.deadlineMicros(target)) {
            offer(target);
            timeline.after(RETRY_MILLIS, () -> insist(target));
        }
    }

    private void repeatAnOldOne() {
        if (!books.targets.isEmpty() && books.silentUntilMicros != Books.NEVER) {
            offer(books.targets.get(books.targets.size() - (int) timeline.spread(1, books.targets.size())));
        }
    }

    /** A restored pool has forgotten which seqs it took, so none from before is sent again. */
    private void offer(Asked target) {
        if (target.dueMicros < books.lastLossMicros() || timeline.nowMicros() - target.dueMicros > OLDEST_AGE_MICROS) {
            return;
        }
        int node = nextNodeFor(target);
        long sentMicros = timeline.nowMicros();
        double kw = target.watts / (books.offtakePositive ? -1e3 : 1e3);
        String body = "{\"seq\":" + target.seq + ",\"target_kw\":" + kw + ",\"age_ms\":"
                + (sentMicros - target.dueMicros) / 1_000 + "}";
        target.attemptsNotRefused++;
        var call = new WebCall(
                program,
                "POST",
                Nodes.address(node, "/v1/pools/" + books.name + "/targets"),
                Map.of("Content-Type", List.of("application/json")),
                body.getBytes(UTF_8));
        var _ = call.reply.thenAccept(reply -> program.execute(() -> answered(target, node, sentMicros, reply)));
    }

    /** As the manual asks, a retry goes to another node. One that was added may not have started yet. */
    private int nextNodeFor(Asked target) {
        List<Integer> ids = town.nodes.ids();
        int node = town.nodes.any();
        target.lastNode = node == target.lastNode ? ids.get((ids.indexOf(node) + 1) % ids.size()) : node;
        return target.lastNode;
    }

    private void answered(Asked target, int node, long sentMicros, WebCall.Reply reply) {
        JsonNode json = Json.MAPPER.readTree(reply.body().toByteArray());
        String answer = json.path("answer").asString("with an error");
        town.count("targets " + answer);
        timeline.require(
                answer.equals(ANSWER_BY_STATUS.get(reply.status()))
                        || (reply.status() == 404 && sentMicros < books.definedMicros),
                Check.NO_EXCEPTION,
                "%s: node %d answered %s with %d %s",
                books.name,
                node,
                target,
                reply.status(),
                json);
        if (!answer.equals("accepted")) {
            target.attemptsNotRefused -= answer.equals("refused") ? 1 : 0;
            return;
        }
        long epoch = json.path("epoch").asLong();
        timeline.require(
                target.epoch == 0 || target.epoch == epoch,
                Check.DURABLE,
                "%s: %s was accepted again, as epoch %d",
                books.name,
                target,
                epoch);
        List<Integer> others =
                town.nodes.ids().stream().filter(other -> other != node).toList();
        timeline.require(
                !town.network.unheardSince(node, others, sentMicros),
                Check.MINORITY_REFUSES,
                "%s: node %d is cut off, and accepted %s",
                books.name,
                node,
                target);
        target.epoch = epoch;
        target.acceptedMicros = Math.min(target.acceptedMicros, timeline.nowMicros());
        if (timeline.nowMicros() < books.deadlineMicros(target) - TIME_TO_SPEAK_MICROS) {
            timeline.at(
                    books.deadlineMicros(target) + NoticeChecker.WAY_MICROS,
                    () -> target.watched |= ears.hasHeardSince(node, target.dueMicros));
        }
    }
}
