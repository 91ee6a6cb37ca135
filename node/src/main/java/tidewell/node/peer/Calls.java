package tidewell.node.peer;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidewell.node.runtime.Machine;
import tidewell.node.runtime.QuietLog;
import tidewell.web.Json;

/** Questions from one node to another. A payload is the call's 8-byte id, then JSON. */
public final class Calls {
    /** A kind of question, and the type of its answer. */
    public record Kind<Q, A>(String name, Class<Q> question, Class<A> answer) {}

    private final NodePeers peers;
    private final Machine machine;
    private final QuietLog unanswered;
    // A random start keeps a reply to an earlier process from being taken for one to this.
    private final AtomicLong ids;
    private final Map<Long, CompletableFuture<ByteString>> open = new ConcurrentHashMap<>();
    private final Map<String, BiFunction<Integer, ByteString, CompletableFuture<?>>> handlers =
            new ConcurrentHashMap<>();

    public Calls(NodePeers peers, Machine machine) {
        this.machine = machine;
        unanswered = new QuietLog(Calls.class, machine.clock());
        ids = new AtomicLong(machine.random().nextLong());
        this.peers = peers;
        peers.on(Part.CALL, this::called);
        peers.on(Part.REPLY, (_, reply) -> {
            CompletableFuture<ByteString> call = open.get(idOf(reply));
            if (call != null) {
                call.complete(reply.payload());
            }
        });
    }

    public int self() {
        return peers.self;
    }

    /** See {@link NodePeers#linked}. */
    public boolean linked(int node) {
        return peers.linked(node);
    }

    /** See {@link NodePeers#absent}. */
    public boolean absent(int node) {
        return peers.absent(node);
    }

    /** These nodes, with those last that could not be reached when last tried. */
    public List<Integer> nearestFirst(List<Integer> nodes) {
        var byAbsence = nodes.stream().collect(Collectors.partitioningBy(peers::absent));
        return Stream.of(false, true)
                .flatMap(absent -> byAbsence.getOrDefault(absent, List.of()).stream())
                .toList();
    }

    /** The next few after this one in a ring of these nodes, with those last that could not be reached. */
    public List<Integer> neighbours(List<Integer> rising, int count) {
        List<Integer> ring = rising.stream()
                .filter(node -> node != self())
                .sorted(Comparator.comparing(node -> node < self()))
                .toList();
        return nearestFirst(ring).stream().limit(count).toList();
    }

    /** The handler runs on an I/O thread, so it must not wait. */
    public <Q, A> void answer(Kind<Q, A> kind, Function<Q, CompletableFuture<A>> handler) {
        answerKnowingWho(kind, (_, question) -> handler.apply(question));
    }

    /** As {@link #answer}, for a handler that is also given the node that asks. */
    public <Q, A> void answerKnowingWho(Kind<Q, A> kind, BiFunction<Integer, Q, CompletableFuture<A>> handler) {
        handlers.put(kind.name(), (from, payload) -> handler.apply(from, unpack(payload, kind.question())));
    }

    /** The result fails if no answer comes in time, in which case the question may or may not have arrived. */
    public <Q, A> CompletableFuture<A> ask(int node, Kind<Q, A> kind, Q question, Duration patience) {
        long id = ids.incrementAndGet();
        var reply = new CompletableFuture<ByteString>();
        open.put(id, reply);
        peers.send(node, new Message(Part.CALL, kind.name(), pack(id, question)));
        return machine.within(patience, reply)
                .whenComplete((_, _) -> open.keySet().remove(id))
                .thenApply(payload -> unpack(payload, kind.answer()));
    }

    private void called(int from, Message call) {
        var handler = handlers.get(call.group());
        if (handler != null) {
            long id = idOf(call);
            var _ = handler.apply(from, call.payload())
                    .thenAccept(answer -> peers.send(from, new Message(Part.REPLY, call.group(), pack(id, answer))))
                    .exceptionally(failure -> {
                        unanswered.warn(
                                "node " + from + " gets no answer to its call `" + call.group() + "`: " + failure);
                        return null;
                    });
        }
    }

    private static long idOf(Message message) {
        return message.payload().asReadOnlyByteBuffer().getLong();
    }

    private static ByteString pack(long id, Object value) {
        byte[] json = Json.MAPPER.writeValueAsBytes(value);
        return ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES + json.length)
                .putLong(id)
                .put(json)
                .flip());
    }

    private static <T> T unpack(ByteString payload, Class<T> type) {
        return Json.MAPPER.readValue(payload.substring(Long.BYTES).newInput(), type);
    }
}
