package tidewell.node.pool;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.dispatch.notices.NoticeOutlet;
import tidewell.node.peer.Calls;
import tidewell.node.runtime.QuietLog;
import tidewell.protocol.Background;
import tidewell.protocol.Clock;
import tidewell.protocol.Loop;
import tidewell.protocol.log.Notice;

/**
 * Offers {@link KeptWarnings} to their pools' replicas, wherever those are now, until a log has them. Each pool has one
 * piece under way. The newest file goes first: a running replica offers those warnings too, and the others still know
 * them to be logged.
 */
public final class WarningCourier {
    private static final String TASK = "handing over warnings";
    private static final Duration EVERY = Duration.ofSeconds(2);

    /** A warning may wait for its epoch as long as the operator is silent, so its piece then lets the others go first. */
    private static final int OFFERS_IN_A_TURN = 3;

    private static final Logger LOG = LoggerFactory.getLogger(WarningCourier.class);

    /** Where a piece goes. Any thread may say that the log is done with it. */
    interface Recipient {
        void offer(String pool, List<Notice> piece, Runnable done);
    }

    private record Parcel(String pool, List<byte[]> warnings) {}

    private static final Calls.Kind<Parcel, Boolean> LOGGED = new Calls.Kind<>("warnings", Parcel.class, Boolean.class);

    /** Some of a pool's warnings in a file. */
    private static final class Piece {
        final Path file;
        final int first;
        int offers;
        volatile boolean done;

        Piece(Path file, int first) {
            this.file = file;
            this.first = first;
        }
    }

    private final KeptWarnings kept;
    private final Recipient recipient;
    private final BooleanSupplier starved;
    private final QuietLog failures;
    private final Map<Path, List<Piece>> piecesByFile = new HashMap<>();
    private final Map<String, Deque<Piece>> queuesByPool = new TreeMap<>();

    /** @param starved the node has set pools aside. It offers nothing meanwhile, since that is work for the very logs that are behind */
    WarningCourier(KeptWarnings kept, Recipient recipient, BooleanSupplier starved, Clock clock) {
        this.starved = starved;
        this.kept = kept;
        this.recipient = recipient;
        failures = new QuietLog(WarningCourier.class, clock);
    }

    /** This node's replicas take other nodes' pieces from then on. */
    public static WarningCourier of(
            KeptWarnings kept,
            HostedPools pools,
            Calls calls,
            Function<String, List<Integer>> replicasOf,
            Clock clock) {
        calls.answer(LOGGED, parcel -> take(parcel, pools));
        Recipient replicas = (pool, piece, done) -> {
            var parcel =
                    new Parcel(pool, piece.stream().map(Notice::toByteArray).toList());
            for (int node : replicasOf.apply(pool)) {
                var logged = node == calls.self() ? take(parcel, pools) : calls.ask(node, LOGGED, parcel, EVERY);
                var _ = logged.thenAccept(all -> {
                    if (all) {
                        done.run();
                    }
                });
            }
        };
        return new WarningCourier(
                kept,
                replicas,
                () -> pools.all().stream().flatMap(pool -> pool.life().stream()).anyMatch(ReplicaLife::isSetAside),
                clock);
    }

    public void keepOffering(Loop loop) {
        loop.schedule(
                () -> {
                    keepOffering(loop);
                    if (!starved.getAsBoolean()) {
                        offerAll();
                    }
                },
                EVERY.toMillis());
    }

    private void offerAll() {
        try {
            List<Path> files = kept.files();
            piecesByFile.keySet().retainAll(Set.copyOf(files));
            Background.forEach(TASK, files, this::takeStock);
        } catch (IOException problem) {
            failed(kept.folder(), problem);
        }
        var poolsByFile = new TreeMap<Path, Map<String, Piece>>();
        queuesByPool.forEach((pool, queue) -> next(queue)
                .ifPresent(piece -> poolsByFile
                        .computeIfAbsent(piece.file, _ -> new TreeMap<>())
                        .put(pool, piece)));
        Background.forEach(TASK, poolsByFile.entrySet(), file -> offer(file.getKey(), file.getValue()));
    }

    private void takeStock(Path file) {
        try {
            List<Piece> pieces = piecesByFile.get(file);
            if (pieces == null) {
                piecesByFile.put(file, enqueue(file));
            } else if (pieces.stream().allMatch(piece -> piece.done)) {
                Files.delete(file);
            }
        } catch (IOException problem) {
            failed(file, problem);
        }
    }

    private List<Piece> enqueue(Path file) throws IOException {
        KeptWarnings.Content content = KeptWarnings.read(file);
        if (!content.whole()) {
            LOG.warn("{} is damaged, so some of its notices may be missing from the record: check the disk", file);
        }
        var pieces = new ArrayList<Piece>();
        content.byPool().forEach((pool, warnings) -> {
            for (int first = 0; first < warnings.size(); first += NoticeOutlet.MAX_HANDED_OVER) {
                pieces.add(new Piece(file, first));
                queuesByPool.computeIfAbsent(pool, _ -> new ArrayDeque<>()).addFirst(pieces.getLast());
            }
        });
        return pieces;
    }

    private Optional<Piece> next(Deque<Piece> queue) {
        queue.removeIf(piece -> piece.done || !piecesByFile.containsKey(piece.file));
        Piece head = queue.peekFirst();
        if (head != null && ++head.offers % OFFERS_IN_A_TURN == 0) {
            queue.addLast(queue.removeFirst());
        }
        return Optional.ofNullable(head);
    }

    private void offer(Path file, Map<String, Piece> piecesByPool) {
        try {
            Map<String, List<Notice>> warnings = KeptWarnings.read(file).byPool();
            Background.forEach(TASK, piecesByPool.entrySet(), pool -> {
                Piece piece = pool.getValue();
                List<Notice> its = warnings.getOrDefault(pool.getKey(), List.of()).stream()
                        .skip(piece.first)
                        .limit(NoticeOutlet.MAX_HANDED_OVER)
                        .toList();
                recipient.offer(pool.getKey(), its, () -> piece.done = true);
            });
        } catch (IOException problem) {
            failed(file, problem);
        }
    }

    private void failed(Path path, IOException problem) {
        failures.warn("the notices in " + path + " cannot be handed over, which is tried again: " + problem);
    }

    private static CompletableFuture<Boolean> take(Parcel parcel, HostedPools pools) {
        var logged = new CompletableFuture<Boolean>();
        try {
            var warnings = new ArrayList<Notice>();
            for (byte[] warning : parcel.warnings()) {
                warnings.add(Notice.parseFrom(warning));
            }
            pools.find(parcel.pool())
                    .ifPresent(pool -> pool.run(
                            replica -> logged.complete(replica.dispatch().log(warnings))));
        } catch (InvalidProtocolBufferException unreadableHere) {
            logged.complete(false);
        }
        return logged;
    }
}
