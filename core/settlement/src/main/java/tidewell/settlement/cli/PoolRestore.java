package tidewell.settlement.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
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
import tidewell.input.InputException;
import tidewell.protocol.Shards;
import tidewell.protocol.saved.BackupMark;
import tidewell.protocol.saved.SavedPool;
import tidewell.settlement.Leap;
import tidewell.settlement.Question;
import tidewell.settlement.http.LogState;
import tidewell.settlement.proof.ChainAudit;
import tidewell.settlement.proof.Extent;
import tidewell.settlement.query.Times;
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
        return fleet.toBuilder()
                .setOrigin(BackupMark.newBuilder()
                        .setSavedUs(savedMicros())
                        .setLeap(fleet.getSettings().getLeap()))
                .setSettings(fleet.getSettings().toBuilder()
                        .setLeap(leap)
                        .clearRecordedLogs()
                        .addAllRecordedLogs(waiting))
                .build();
    }

    /** A backup of 0.4.0 or earlier does not say when it was taken, so its last record stands for that. */
    private long savedMicros() {
        return backup.entry().savedUs() > 0
                ? backup.entry().savedUs()
                : reached.stream()
                        .mapToLong(each -> ChronoUnit.MICROS.between(Instant.EPOCH, each.at()))
                        .max()
                        .orElse(0);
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
        if (own.blank()) {
            states.forEach(this::checkNotFromAnOlderBackup);
        }
        if (own.blank() || own.restoredFrom().equals(saved.head())) {
            return;
        }
        if (states.values().stream().noneMatch(LogState::lost)) {
            throw new InputException("it has a record of its own on this cluster, and is left as it is");
        }
        if (saved.segments() > 0
                && !remote.link(pool(), saved.segments()).hash().toString().equals(saved.head())) {
            throw new InputException("this backup is of another cluster");
        }
    }

    /** An earlier restore may have ended between the shards and the pool's own log. */
    private void checkNotFromAnOlderBackup(int number, LogState state) {
        if (!state.restoredFrom().isEmpty() && state.segments() < extent(number).segments()) {
            throw new InputException(
                    "%s was restored from an older backup: move its log and archive away on each node, and restore again"
                            .formatted(log(number).name()));
        }
    }

    /** The pool's own log comes last, since it takes targets from then on. Returns what to tell the user. */
    String upload(Function<String, DoubleConsumer> progress) throws IOException {
        for (int number : lacking) {
            send(number, progress);
        }
        for (int number : waiting.stream().sorted(Comparator.reverseOrder()).toList()) {
            RemotePool log = log(number);
            send(number, progress);
            log.client()
                    .post(
                            log.path("segments/" + extent(number).segments() + "/restore?leap=" + leap),
                            Map.of(),
                            JsonNode.class);
        }
        if (!waiting.isEmpty() && !waiting.contains(Shards.NONE)) {
            // The pool's own chain may vouch for segments that are lost, until it notes its shards again.
            remote.checkpoint(Question.EVERYTHING);
        }
        return "pool " + pool() + ": " + backup.entry().extent(pool()).segments() + " segments, "
                + fleet.getSlotsCount() + " units";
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
