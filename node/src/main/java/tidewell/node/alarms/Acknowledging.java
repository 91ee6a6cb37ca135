package tidewell.node.alarms;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import tidewell.node.peer.Calls;
import tidewell.node.pool.HostedPool;
import tidewell.node.pool.HostedPools;
import tidewell.protocol.log.Acknowledgement;
import tidewell.protocol.log.LoggedAlarm;
import tidewell.settlement.ledger.PoolLedger;

/** Gets an acknowledgement into the log of each pool that an incident has hit, through the nodes that told of its alarms. */
final class Acknowledging {
    /** Time for a failover, and for the coordinator's next turns at its ledger. */
    private static final Duration LOG_WAIT = Duration.ofSeconds(6);

    private static final Duration LOG_POLL = Duration.ofMillis(200);

    record Request(
            String by, String note, long givenUs, String incident, boolean ofCritical, Map<String, List<Long>> alarms) {
        Acknowledgement acknowledgement() {
            return Acknowledgement.newBuilder()
                    .setBy(by)
                    .setNote(note)
                    .setGivenUs(givenUs)
                    .setIncident(incident)
                    .setOfCritical(ofCritical)
                    .build();
        }
    }

    record Stored(List<String> pools) {}

    private static final Calls.Kind<Request, Stored> ACKNOWLEDGE =
            new Calls.Kind<>("acknowledge", Request.class, Stored.class);

    private final HostedPools pools;
    private final Calls calls;

    Acknowledging(HostedPools pools, Calls calls) {
        this.pools = pools;
        this.calls = calls;
        calls.answer(ACKNOWLEDGE, this::storeHere);
    }

    /** Returns the pools whose logs have committed it. */
    List<String> give(Incident incident, String by, String note, long nowMicros) {
        var asked = new ArrayList<CompletableFuture<Stored>>();
        incident.alarms().stream()
                .collect(groupingBy(
                        PoolAlarm::node,
                        groupingBy(PoolAlarm::pool, mapping(it -> it.logged().getId(), toList()))))
                .forEach((node, alarms) -> {
                    var request = new Request(
                            by,
                            note,
                            nowMicros,
                            incident.name(),
                            incident.worst().getCritical(),
                            alarms);
                    asked.add(
                            node == calls.self()
                                    ? storeHere(request)
                                    : calls.ask(node, ACKNOWLEDGE, request, LOG_WAIT.plusSeconds(2))
                                            .exceptionally(_ -> new Stored(List.of())));
                });
        return asked.stream()
                .flatMap(answer -> answer.join().pools.stream())
                .sorted()
                .toList();
    }

    private CompletableFuture<Stored> storeHere(Request request) {
        return CompletableFuture.supplyAsync(() -> insist(request), Thread::startVirtualThread);
    }

    private Stored insist(Request request) {
        Acknowledgement wanted = request.acknowledgement();
        var open = new TreeMap<>(request.alarms);
        for (long polls = LOG_WAIT.dividedBy(LOG_POLL); polls > 0; polls--) {
            open.entrySet()
                    .removeIf(pool -> pools.find(pool.getKey())
                            .flatMap(HostedPool::ledger)
                            .filter(ledger -> hasOrIsAsked(ledger, pool.getValue(), wanted))
                            .isPresent());
            if (open.isEmpty()) {
                break;
            }
            LockSupport.parkNanos(LOG_POLL.toNanos());
        }
        return new Stored(request.alarms.keySet().stream()
                .filter(pool -> !open.containsKey(pool))
                .toList());
    }

    /** True if the log has it for all these alarms. */
    private static boolean hasOrIsAsked(PoolLedger ledger, List<Long> alarms, Acknowledgement wanted) {
        var lacking = new ArrayList<>(alarms);
        lacking.removeAll(ledger.alarms().stream()
                .filter(alarm -> alarm.getAcknowledgementsList().stream().anyMatch(given -> repeats(wanted, given)))
                .map(LoggedAlarm::getId)
                .toList());
        if (!lacking.isEmpty()) {
            ledger.acknowledge(lacking, wanted);
        }
        return lacking.isEmpty();
    }

    /** So a request that is sent again adds nothing. */
    private static boolean repeats(Acknowledgement wanted, Acknowledgement given) {
        return wanted.toBuilder().setGivenUs(given.getGivenUs()).build().equals(given);
    }
}
