package tidewell.node.pool;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.node.peer.Calls;
import tidewell.protocol.Loop;
import tidewell.protocol.log.Notice;

/** Offers {@link KeptWarnings} to their pools' replicas, wherever those are now, until a log has them. */
public final class WarningCourier {
    private static final Duration EVERY = Duration.ofSeconds(2);
    private static final Logger LOG = LoggerFactory.getLogger(WarningCourier.class);

    private record Parcel(String pool, byte[] file) {}

    private static final Calls.Kind<Parcel, Boolean> LOGGED = new Calls.Kind<>("warnings", Parcel.class, Boolean.class);

    private final KeptWarnings kept;
    private final HostedPools pools;
    private final Calls calls;
    private final Function<String, List<Integer>> replicasOf;
    private final Map<Path, Set<String>> deliveredPools = new HashMap<>();
    private final Set<Path> unreadable = new HashSet<>();

    public WarningCourier(
            KeptWarnings kept, HostedPools pools, Calls calls, Function<String, List<Integer>> replicasOf) {
        this.kept = kept;
        this.pools = pools;
        this.calls = calls;
        this.replicasOf = replicasOf;
        calls.answer(LOGGED, this::take);
    }

    public void keepOffering(Loop loop) {
        loop.schedule(
                () -> {
                    keepOffering(loop);
                    List<Path> files = kept.files();
                    deliveredPools.keySet().retainAll(Set.copyOf(files));
                    files.stream().filter(file -> !unreadable.contains(file)).forEach(this::offer);
                },
                EVERY.toMillis());
    }

    private void offer(Path file) {
        try {
            Set<String> delivered = deliveredPools.computeIfAbsent(file, _ -> ConcurrentHashMap.newKeySet());
            Map<String, List<Notice>> owed = KeptWarnings.parse(Files.readAllBytes(file));
            owed.keySet().removeAll(delivered);
            if (owed.isEmpty()) {
                Files.delete(file);
            }
            for (var pool : owed.entrySet()) {
                offer(new Parcel(pool.getKey(), KeptWarnings.encode(Map.ofEntries(pool))), delivered);
            }
        } catch (IOException problem) {
            unreadable.add(file);
            LOG.warn("the notices in {} cannot be handed over: {}", file, problem.toString());
        }
    }

    private void offer(Parcel parcel, Set<String> delivered) {
        for (int node : replicasOf.apply(parcel.pool())) {
            var logged = node == calls.self() ? take(parcel) : calls.ask(node, LOGGED, parcel, EVERY);
            var _ = logged.thenAccept(all -> {
                if (all) {
                    delivered.add(parcel.pool());
                }
            });
        }
    }

    private CompletableFuture<Boolean> take(Parcel parcel) {
        var logged = new CompletableFuture<Boolean>();
        try {
            List<Notice> warnings = KeptWarnings.parse(parcel.file()).getOrDefault(parcel.pool(), List.of());
            pools.find(parcel.pool())
                    .ifPresent(pool -> pool.run(
                            replica -> logged.complete(replica.dispatch().log(warnings))));
        } catch (IOException unreadableHere) {
            logged.complete(false);
        }
        return logged;
    }
}
