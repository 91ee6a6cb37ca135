package tidewell.node.alarms;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.NodeAddress;
import tidewell.catalog.directory.Placement;
import tidewell.node.peer.Calls;
import tidewell.node.pool.HostedPool;
import tidewell.node.pool.HostedPools;
import tidewell.protocol.LoggedAlarms;
import tidewell.protocol.log.LoggedAlarm;
import tidewell.settlement.ledger.PoolLedger;

/** Gathers every pool's recent alarms, each from one replica: its coordinator, or else the best that answers. */
final class AlarmPoll {
    private static final Duration PATIENCE = Duration.ofMillis(900);

    /** In one node's answer. Those that stand come on top. */
    private static final int MAX_ENDED_ALARMS = 2_000;

    record Result(List<PoolAlarm> alarms, List<String> unknownPools) {}

    /** With none, it asks for the pools that the node coordinates. */
    record Question(Set<String> pools) {}

    /** @param told the pools that it has answered for */
    record Answer(int node, List<String> ready, List<String> unready, List<String> told, List<Encoded> alarms) {}

    @SuppressWarnings("ArrayRecordComponent") // It is only sent.
    record Encoded(String pool, byte[] alarm) {}

    private static final Calls.Kind<Question, Answer> ALARMS = new Calls.Kind<>("alarms", Question.class, Answer.class);

    private final HostedPools pools;
    private final Calls calls;

    AlarmPoll(HostedPools pools, Calls calls) {
        this.pools = pools;
        this.calls = calls;
        calls.answer(ALARMS, asked -> CompletableFuture.supplyAsync(() -> answer(asked), Thread::startVirtualThread));
    }

    Result gather(Directory directory) {
        List<Answer> first =
                ask(directory.nodes().stream().collect(Collectors.toMap(NodeAddress::id, _ -> Set.<String>of())));
        Set<String> unknown =
                directory.pools().stream().map(Placement::pool).collect(Collectors.toCollection(TreeSet::new));
        var alarms = new ArrayList<PoolAlarm>();
        first.forEach(answer -> take(answer, unknown, alarms));

        // A replica that is not ready may only be cut off itself, so it is asked only if no other is.
        var replicas = new HashMap<String, Integer>();
        first.forEach(answer -> answer.ready.forEach(pool -> replicas.putIfAbsent(pool, answer.node)));
        first.forEach(answer -> answer.unready.forEach(pool -> replicas.putIfAbsent(pool, answer.node)));
        ask(unknown.stream()
                        .filter(replicas::containsKey)
                        .collect(Collectors.groupingBy(replicas::get, Collectors.toSet())))
                .forEach(answer -> take(answer, unknown, alarms));
        return new Result(alarms, List.copyOf(unknown));
    }

    private List<Answer> ask(Map<Integer, Set<String>> poolsByNode) {
        var asked = new ArrayList<CompletableFuture<Optional<Answer>>>();
        new TreeMap<>(poolsByNode)
                .forEach((node, wanted) -> asked.add((node == calls.self()
                                ? CompletableFuture.completedFuture(answer(new Question(wanted)))
                                : calls.ask(node, ALARMS, new Question(wanted), PATIENCE))
                        .handle((answer, _) -> Optional.ofNullable(answer))));
        return asked.stream().flatMap(answer -> answer.join().stream()).toList();
    }

    private static void take(Answer answer, Set<String> unknown, List<PoolAlarm> into) {
        for (Encoded each : answer.alarms) {
            if (unknown.contains(each.pool)) {
                try {
                    into.add(new PoolAlarm(each.pool, answer.node, LoggedAlarm.parseFrom(each.alarm)));
                } catch (InvalidProtocolBufferException garbled) {
                    throw new UncheckedIOException(garbled);
                }
            }
        }
        answer.told.forEach(unknown::remove);
    }

    private Answer answer(Question question) {
        var answer =
                new Answer(calls.self(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        var alarms = new ArrayList<PoolAlarm>();
        for (HostedPool hosted : pools.all()) {
            String pool = hosted.placement().pool();
            Optional<PoolLedger> ledger = hosted.ledger();
            if (hosted.placement().settings().hasShard() || ledger.isEmpty()) {
                continue;
            }
            var status = hosted.current().filter(it -> it.ready());
            (status.isPresent() ? answer.ready : answer.unready).add(pool);
            if (question.pools.isEmpty()
                    ? status.filter(it -> it.coordinator() == calls.self()).isPresent()
                    : question.pools.contains(pool)) {
                answer.told.add(pool);
                withUnlogged(ledger.get().alarms(), hosted.ownAlarm())
                        .forEach(alarm -> alarms.add(new PoolAlarm(pool, calls.self(), alarm)));
            }
        }
        long standing = alarms.stream().filter(it -> !it.logged().hasEndUs()).count();
        alarms.stream()
                .sorted(Comparator.comparingLong(PoolAlarm::endMicros).reversed())
                .limit(standing + MAX_ENDED_ALARMS)
                .forEach(it ->
                        answer.alarms.add(new Encoded(it.pool(), it.logged().toByteArray())));
        return answer;
    }

    /** The worst troubles keep themselves out of the log: it has no coordinator, or one that can commit nothing. */
    private static Stream<LoggedAlarm> withUnlogged(List<LoggedAlarm> logged, Optional<LoggedAlarm> own) {
        return Stream.concat(logged.stream(), own.stream())
                .collect(Collectors.toMap(LoggedAlarm::getId, alarm -> alarm, LoggedAlarms::worstOf))
                .values()
                .stream();
    }
}
