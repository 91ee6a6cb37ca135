package tidewell.desk.record.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.DoubleConsumer;
import java.util.function.Function;
import tidewell.common.InputException;
import tidewell.desk.record.http.LogState;
import tidewell.protocol.Orders;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Order;
import tidewell.protocol.saved.SavedPool;
import tidewell.settlement.Leap;
import tidewell.settlement.Question;
import tidewell.settlement.proof.ChainAudit;
import tidewell.settlement.proof.Extent;
import tidewell.settlement.query.Times;
import tidewell.settlement.segment.Chain;
import tools.jackson.databind.JsonNode;

/** What a restore does for one pool. Only a log that is blank is written to, or one that lacks segments of this same backup. */
final class PoolRestore {
    private final RemotePool remote;
    private final Backup backup;
    private final SavedPool fleet;
    private final List<Leap.Reached> reached = new ArrayList<>();

    /** The logs that must take no target before they have their records. */
    private final Set<Integer> waiting = new TreeSet<>();

    /** The logs that an earlier run restored, but whose segments may have been lost before a peer had fetched them. */
    private final Set<Integer> lacking = new TreeSet<>();

    /** The shards that were restored before, and lack segments of this backup. */
    private final List<String> behind = new ArrayList<>();

    private long leap;

    PoolRestore(RemotePool remote, Backup backup, SavedPool fleet) {
        this.remote = remote;
        this.backup = backup;
        this.fleet = fleet;
        if (backup.entry().savedUs() > 0) {
            reached.add(new Leap.Reached(
                    fleet.getSettings().getLeap(), Times.instant(backup.entry().savedUs())));
        }
        backup.entry().logs().keySet().forEach(log -> waiting.add(Shards.numberOf(log)));
        if (backup.entry().uncopied() != null) {
            waiting.add(Shards.NONE);
            waiting.addAll(fleet.getSettings().getRecordedLogsList());
        }
    }

    String pool() {
        return remote.name();
    }

    /** Even with no record to wait for, it then takes no target before {@link #upload}. */
    void holdBack() {
        waiting.add(Shards.NONE);
    }

    /** Without this, the pool is made and stays lost. */
    PoolRestore checkRecord() throws IOException {
        for (ChainAudit.Result log : backup.checkRecord(List.of())) {
            reached.add(Leap.Reached.in(log.chain()));
        }
        return this;
    }

    /**
     * What the catalog is to be given.
     *
     * @param running the cluster's own pool of this name, if it has one
     */
    SavedPool prepare(Optional<SavedPool> running, Instant now) throws IOException {
        if (running.isPresent()) {
            survey(running.get());
        }
        leap = Leap.beyond(
                Math.max(
                        fleet.getSettings().getLeap(),
                        running.map(pool -> pool.getSettings().getLeap()).orElse(0L)),
                now);
        for (Leap.Reached each : reached) {
            leap = Math.max(leap, Leap.after(each, now));
        }
        return backup.withLoadsLeft(backup.withStatedTimers(fleet)).toBuilder()
                .setOrigin(backup.mark(fleet))
                .setSettings(fleet.getSettings().toBuilder()
                        .setLeap(leap)
                        .clearRecordedLogs()
                        .addAllRecordedLogs(waiting))
                .build();
    }

    private void survey(SavedPool running) throws IOException {
        SortedMap<Integer, LogState> states = states(running);
        states.forEach((number, state) -> {
            if (state.lost()) {
                waiting.add(number);
            } else if (!state.blank()) {
                waiting.remove(number);
                if (!state.whole() && state.restoredFrom().equals(extent(number).head())) {
                    lacking.add(number);
                }
            }
        });
        LogState own = states.firstEntry().getValue();
        Extent saved = backup.entry().extent(pool());
        for (var log : states.tailMap(0).entrySet()) {
            if (isFromAnOlderBackup(log.getKey(), log.getValue(), own)) {
                behind.add(log(log.getKey()).name());
            }
        }
        if (own.blank() && !behind.isEmpty()) {
            throw new InputException(
                    "an older backup was restored to %s: move those logs and archives away on each node, and restore again"
                            .formatted(String.join(", ", behind)));
        }
        // A pool that had no record was given none, so only its leap shows that it has been restored.
        boolean restoredEmpty = saved.segments() == 0
                && running.getSettings().getLeap() > fleet.getSettings().getLeap();
        if (own.blank() || restoredEmpty || own.restoredFrom().equals(saved.head())) {
            return;
        }
        // An earlier run may have restored a shard that was lost alone, and not have heard the answer.
        boolean hasItsShard = own.segments() >= saved.segments()
                && states.tailMap(0).entrySet().stream()
                        .anyMatch(shard -> shard.getValue()
                                .restoredFrom()
                                .equals(extent(shard.getKey()).head()));
        if (!hasItsShard && states.values().stream().noneMatch(LogState::lost)) {
            throw new InputException("it has a record of its own on this cluster, and is left as it is");
        }
        if (saved.segments() > 0
                && !remote.segment(pool(), saved.segments())
                        .link()
                        .hash()
                        .toString()
                        .equals(saved.head())) {
            throw new InputException("this backup is of another cluster");
        }
    }

    /** An earlier restore may have ended after this shard. A pool that takes targets has since made it longer. */
    private boolean isFromAnOlderBackup(int shard, LogState state, LogState own) throws IOException {
        Extent saved = extent(shard);
        if (state.restoredFrom().isEmpty() || state.restoredFrom().equals(saved.head()) || saved.segments() == 0) {
            return false;
        }
        return state.segments() < saved.segments()
                || (!own.blank()
                        && !remote.segment(log(shard).name(), saved.segments())
                                .link()
                                .hash()
                                .toString()
                                .equals(saved.head()));
    }

    /** A lost shard is silent, so its pool confirms no change before this. */
    PoolRestore uploadShards(Function<String, DoubleConsumer> progress) throws IOException {
        for (int number : lacking) {
            send(number, progress);
        }
        for (int number : waiting.stream()
                .filter(log -> log != Shards.NONE)
                .sorted(Comparator.reverseOrder())
                .toList()) {
            carryOn(number, progress);
        }
        return this;
    }

    private void carryOn(int number, Function<String, DoubleConsumer> progress) throws IOException {
        RemotePool log = log(number);
        send(number, progress);
        log.client()
                .post(
                        log.path("segments/" + extent(number).segments() + "/restore?leap=" + leap),
                        Map.of(),
                        JsonNode.class);
    }

    /** The pool's own log comes last, since it takes targets from then on. Returns what to tell the user. */
    String upload(Function<String, DoubleConsumer> progress) throws IOException {
        if (waiting.contains(Shards.NONE)) {
            carryOn(Shards.NONE, progress);
        }
        if (!waiting.isEmpty() && !waiting.contains(Shards.NONE)) {
            // The pool's own chain may vouch for segments that are lost, until it notes its shards again.
            remote.checkpoint(Question.EVERYTHING);
        }
        if (!behind.isEmpty()) {
            throw new InputException(
                    "an older backup was restored to %s, which may have a record of its own by now and is left as it is. Keep this backup for what that lacks. The rest is restored"
                            .formatted(String.join(", ", behind)));
        }
        return "pool " + pool() + ": " + backup.entry().extent(pool()).segments() + " segments, "
                + fleet.getSlotsCount() + " units" + (waiting.contains(Shards.NONE) ? savedOrder() : "");
    }

    private String savedOrder() throws IOException {
        long segments = extent(Shards.NONE).segments();
        Order order = segments == 0
                ? Order.getDefaultInstance()
                : Chain.in(backup.folder())
                        .asOf(segments)
                        .lastRevision()
                        .getAllocation()
                        .getOrder();
        if (!Orders.overrides(order)) {
            return "";
        }
        return ". It was %s. %s comes back stopped, and takes no target before `tidewell pools resume %s`"
                .formatted(
                        Orders.words(order),
                        order.getKind() == Order.Kind.STOP ? "So it" : "Unless that time is over, it",
                        pool());
    }

    private void send(int number, Function<String, DoubleConsumer> progress) throws IOException {
        RemotePool log = log(number);
        long segments = extent(number).segments();
        DoubleConsumer told = progress.apply(log.name());
        for (long segment = 1; segment <= segments; segment++) {
            byte[] file = Files.readAllBytes(backup.folderOf(log.name()).file(segment));
            log.client().call("PUT", log.path("segments/" + segment), "application/octet-stream", file, JsonNode.class);
            told.accept((double) segment / segments);
        }
    }

    private Extent extent(int number) {
        return backup.entry().extent(Shards.group(pool(), number));
    }

    boolean isLost(SavedPool running) throws IOException {
        return states(running).values().stream().anyMatch(LogState::lost);
    }

    /** By the logs' numbers, and so with the pool's own first. */
    private SortedMap<Integer, LogState> states(SavedPool running) throws IOException {
        var states = new TreeMap<Integer, LogState>();
        for (int number = Shards.NONE; number < running.getSettings().getShardsCount(); number++) {
            states.put(number, log(number).state());
        }
        return states;
    }

    private RemotePool log(int number) {
        return new RemotePool(remote.client(), Shards.group(pool(), number));
    }
}
