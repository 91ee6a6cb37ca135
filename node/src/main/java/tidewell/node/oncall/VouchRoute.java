package tidewell.node.oncall;

import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.catalog.Catalog;
import tidewell.catalog.directory.NodeAddress;
import tidewell.catalog.wire.CatalogRequest;
import tidewell.catalog.wire.Outcome;
import tidewell.catalog.wire.PoolEdits;
import tidewell.node.peer.Calls;
import tidewell.node.pool.HostedPool;
import tidewell.node.pool.HostedPools;
import tidewell.node.runtime.Machine;
import tidewell.protocol.Clock;
import tidewell.protocol.Shards;
import tidewell.replication.ReplicaStatus;
import tidewell.replication.VouchWord;
import tidewell.settlement.Leap;
import tidewell.web.Access;
import tidewell.web.HttpException;
import tidewell.web.Request;
import tidewell.web.Response;
import tidewell.web.Router;
import tidewell.web.identity.Identity;

/** A person's word for a node's disk, and for voters that are gone. */
final class VouchRoute {
    private static final Duration PATIENCE = Duration.ofSeconds(8);

    /** A word for damage lapses after this. Later, the catalog may be back only because the node with the lost entries is. */
    private static final Duration LEAP_PATIENCE = Duration.ofSeconds(4);

    /** A replica that has not answered by then is restarting or stuck, and is left out of the answer. */
    private static final long REPLICA_PATIENCE_SECONDS = 3;

    private static final Logger LOG = LoggerFactory.getLogger(VouchRoute.class);

    /** The groups on a node that were waiting for this word, and whether any did not take it since it is damaged or began empty. */
    record Vouched(int node, List<String> pools, boolean catalog, boolean damaged) {}

    record Signed(String person, VouchWord word) {}

    private static final Calls.Kind<Signed, Vouched> VOUCH = new Calls.Kind<>("vouch", Signed.class, Vouched.class);

    private final HostedPools pools;
    private final Catalog catalog;
    private final Calls calls;
    private final Clock clock;
    private final Machine machine;

    VouchRoute(HostedPools pools, Catalog catalog, Calls calls, Clock clock, Machine machine) {
        this.machine = machine;
        this.clock = clock;
        this.pools = pools;
        this.catalog = catalog;
        this.calls = calls;
        calls.answer(VOUCH, this::vouchHere);
    }

    void mount(Router router) {
        router.action("/v1/nodes/{node}/vouch", Access.VOUCH, List.of("gone", "damaged"), this::vouch);
    }

    private Response vouch(Request request) {

        int node = known(String.valueOf(request.pathLong("node")));
        // A node that does not know yet what is revoked trusts no other identity.
        if (!Access.ADMINISTER.isHeldBy(request.identity())
                && !request.identity().equals(Identity.node(node))) {
            return Response.error(
                    403, request.identity() + " may not do this: it needs an admin identity, or that of node " + node);
        }
        List<Integer> gone = request.query("gone").stream()
                .flatMap(list -> Arrays.stream(list.split(",", -1)))
                .map(this::known)
                .toList();
        if (gone.contains(node)) {
            return Response.error(400, "node " + node + " cannot be both vouched for and gone");
        }
        String person = request.identity().toString();
        return calls.ask(node, VOUCH, new Signed(person, new VouchWord(gone, request.flag("damaged"))), PATIENCE)
                .thenApply(Response::json)
                .exceptionally(_ -> Response.error(
                        504,
                        "node " + node
                                + " did not answer, and may or may not take this word: ask it directly, with --node"))
                .join();
    }

    private int known(String number) {
        return catalog.directory().nodes().stream()
                .map(NodeAddress::id)
                .filter(id -> id.toString().equals(number))
                .findAny()
                .orElseThrow(
                        () -> HttpException.notFound("there is no node " + number + ": `tidewell status` lists them"));
    }

    private CompletableFuture<Vouched> vouchHere(Signed signed) {
        VouchWord word = signed.word();
        boolean seatDamaged =
                catalog.seatStatus().filter(log -> log.need().isForALoss()).isPresent();
        var seat = inTime(catalog.vouch(word));
        var started =
                catalog.vouchForOnlyVoters().completeOnTimeout(List.of(), REPLICA_PATIENCE_SECONDS, TimeUnit.SECONDS);
        List<HostedPool> hosted = pools.all();
        List<HostedPool> damaged = hosted.stream().filter(this::mayLackEntries).toList();
        CompletableFuture<Boolean> leapt = word.acceptsDamage() && !damaged.isEmpty()
                ? machine.within(LEAP_PATIENCE, seat.thenCompose(_ -> leap(damaged)), false)
                : CompletableFuture.completedFuture(false);
        Map<String, CompletableFuture<Boolean>> byPool = new TreeMap<>();
        for (HostedPool pool : hosted) {
            // No log may go on with damage that was not seen in time for the leap.
            var fit = damaged.contains(pool) ? leapt : CompletableFuture.completedFuture(false);
            byPool.put(
                    pool.placement().pool(),
                    fit.thenCompose(hasLeapt -> inTime(pool.vouch(new VouchWord(word.gone(), hasLeapt)))));
        }
        return CompletableFuture.allOf(byPool.values().toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> started)
                .thenCombine(seat, (onlyVoters, seatWaited) -> {
                    var waited = byPool.entrySet().stream()
                            .filter(pool -> pool.getValue().join())
                            .map(Map.Entry::getKey);
                    var vouched = new Vouched(
                            calls.self(),
                            Stream.concat(waited, onlyVoters.stream())
                                    .sorted()
                                    .distinct()
                                    .toList(),
                            seatWaited,
                            (seatDamaged && !word.acceptsDamage()) || (!damaged.isEmpty() && !leapt.join()));
                    LOG.warn("{} vouched for this node's disk with {}: {}", signed.person(), word, vouched);
                    return vouched;
                });
    }

    /** A new log that waits for a founder has had no entry to lose. */
    private boolean mayLackEntries(HostedPool pool) {
        return pool.sighting()
                .map(seen -> seen.log().need())
                .filter(need -> need == ReplicaStatus.Need.WORD_FOR_DAMAGE
                        || (need == ReplicaStatus.Need.WORD_FOR_EMPTY_DISK
                                && !catalog.directory()
                                        .isYetToServe(pool.placement().pool())))
                .isPresent();
    }

    /** Units remember the tokens and epochs that these logs have lost, and would refuse them a second time. */
    private CompletableFuture<Boolean> leap(List<HostedPool> damaged) {
        long latest = damaged.stream()
                .mapToLong(pool -> pool.placement().settings().getLeap())
                .max()
                .orElseThrow();
        var edits = PoolEdits.newBuilder()
                .setLostEntries(true)
                .setLeap(Leap.beyond(latest, Instant.ofEpochSecond(clock.wallSeconds())));
        damaged.stream()
                .map(pool -> Shards.poolOf(pool.placement().pool()))
                .distinct()
                .forEach(name -> edits.addEditsBuilder().getSettingsBuilder().setName(name));
        return catalog.submit(CatalogRequest.newBuilder().setPools(edits).build())
                .thenApply(outcome -> outcome.getStatus() == Outcome.Status.DONE);
    }

    private static CompletableFuture<Boolean> inTime(CompletableFuture<Boolean> changed) {
        return changed.completeOnTimeout(false, REPLICA_PATIENCE_SECONDS, TimeUnit.SECONDS);
    }
}
