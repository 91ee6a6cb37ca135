package tidewell.node.oncall;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import tidewell.catalog.Catalog;
import tidewell.common.Folders;
import tidewell.common.Words;
import tidewell.dispatch.overload.CpuStrain;
import tidewell.node.clock.AgreedClock;
import tidewell.node.pool.HostedPool;
import tidewell.node.pool.HostedPools;
import tidewell.node.pool.ReplicaSighting;
import tidewell.node.pool.SharedPoolServices;
import tidewell.node.runtime.Machine;
import tidewell.node.runtime.TaskFailures;
import tidewell.protocol.Clock;
import tidewell.protocol.Shards;
import tidewell.replication.ReplicaStatus;
import tidewell.web.identity.Credentials;
import tidewell.web.identity.Identity;

/** Looks this node over. */
public final class SelfCheck {
    /**
     * What there is to look at.
     *
     * @param catalogFailure what stopped this node's part in the catalog, if anything has
     */
    public record Subject(
            SharedPoolServices services,
            Path data,
            HostedPools pools,
            Catalog catalog,
            Supplier<Optional<String>> catalogFailure,
            BooleanSupplier catalogIsStuck,
            TaskFailures failures,
            AgreedClock clock,
            Optional<Credentials> credentials,
            IntSupplier links) {}

    private final Subject subject;
    private final SharedPoolServices services;
    private final Usage usage;
    private final PoolViews poolViews = new PoolViews();
    private final String self;
    private final String processId =
            HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
    private final long startedMillis;

    public SelfCheck(Subject subject) {
        this.subject = subject;
        this.services = subject.services();
        this.usage = new Usage(subject.data(), services.clock());
        this.self = "node " + services.node();
        this.startedMillis = services.clock().nowMillis();
    }

    /** It blocks for a moment, while the pools' threads say how they stand. */
    public NodeStatus status() {
        subject.pools().refresh().join();
        long nowMillis = services.clock().nowMillis();
        List<PoolView> views = poolViews.of(subject.pools().all().stream()
                .map(pool -> PoolView.Basis.of(pool, subject.catalog().directory(), nowMillis))
                .toList());
        List<Finding> findings = findings(nowMillis);
        Long folderBytes = usage.folderBytes();
        return new NodeStatus(
                services.node(),
                processId,
                Release.VERSION,
                ready(subject.pools(), subject.catalog()),
                services.clock().wallMicros(),
                (nowMillis - startedMillis) / 1_000,
                usage.cpuSeconds(),
                services.machine().busyShare().orElse(null),
                usage.peakResidentBytes() >> 20,
                folderBytes,
                usage.freeBytes(),
                subject.links().getAsInt(),
                strain().shed(nowMillis).stream().map(Words::of).toList(),
                views.stream().filter(view -> !Shards.isShard(view.pool())).toList(),
                views.stream().filter(view -> Shards.isShard(view.pool())).toList(),
                findings);
    }

    /** {@link #status}, as far as this reader may see it. */
    byte[] statusJson(Identity reader) {
        return poolViews.json(status().seenBy(reader));
    }

    /** A node that holds no replica may only not have heard of its pools yet. */
    public static boolean ready(HostedPools pools, Catalog catalog) {
        List<HostedPool> hosted = pools.all();
        return (catalog.informed() || !hosted.isEmpty())
                && !catalog.holdsBack()
                && !catalog.isCatchingUp()
                && hosted.stream()
                        .allMatch(pool -> pool.readyAndWhole()
                                || catalog.directory()
                                        .isYetToServe(pool.placement().pool()));
    }

    Machine machine() {
        return services.machine();
    }

    CpuStrain strain() {
        return services.machine().tickLength().strain();
    }

    /** Why a restart of the process would help, if it would. */
    Optional<String> needsRestart() {
        long nowMillis = services.clock().nowMillis();
        return subject.catalogFailure()
                .get()
                .map(cause -> "its part in the catalog failed: " + cause)
                .or(() -> Optional.of("the thread of the catalog is stuck")
                        .filter(_ -> subject.catalogIsStuck().getAsBoolean()))
                .or(() -> subject.pools().all().stream()
                        .filter(pool -> stuck(pool, nowMillis))
                        .map(pool -> "the thread of " + pool.placement().pool() + " is stuck")
                        .findAny());
    }

    private static boolean stuck(HostedPool pool, long nowMillis) {
        return pool.sighting()
                .filter(seen -> nowMillis - seen.takenMillis() > ReplicaSighting.STALE_MILLIS)
                .isPresent();
    }

    private List<Finding> findings(long nowMillis) {
        var found = new ArrayList<Finding>();
        checkDisk(found);
        Folders.openToAll(subject.data())
                .ifPresent(problem ->
                        found.add(Finding.warning("on " + self + ", " + problem, "Give the folder mode 700.")));
        checkClock(found);
        checkStrangers(found);
        checkReleases(found);
        checkHistories(found);
        subject.pools().all().forEach(pool -> checkPool(pool, nowMillis, found));
        subject.pools()
                .all()
                .forEach(pool -> pool.sighting()
                        .flatMap(ReplicaSighting::loads)
                        .ifPresent(loads -> found.addAll(LoadFindings.of(
                                pool.placement().pool(),
                                loads,
                                subject.catalog().directory()))));
        subject.catalog().seatStatus().ifPresent(seat -> checkWait("the catalog", seat, found));
        subject.failures()
                .causes()
                .forEach((task, cause) -> found.add(Finding.critical(
                        "a background task of " + self + " failed (" + task + "): " + cause,
                        "Keep the node's log for a bug report, and restart it.")));
        checkRecord(found);
        subject.credentials()
                .ifPresent(credentials -> found.addAll(CredentialFindings.of(self, credentials, subject.catalog())));
        return Finding.merge(found.stream());
    }

    /** A full disk stops every log on it, and a finding for each would crowd all others off the screen. */
    private void checkDisk(List<Finding> found) {
        var problems = new TreeMap<String, String>();
        for (HostedPool pool : subject.pools().all()) {
            pool.sighting()
                    .flatMap(seen -> seen.log().diskProblem())
                    .ifPresent(problem -> problems.put(pool.placement().pool(), problem));
        }
        problems.values().stream()
                .findFirst()
                .or(() -> subject.catalog().seatStatus().flatMap(ReplicaStatus::diskProblem))
                .ifPresent(problem -> found.add(Finding.critical(
                        self + " has trouble with its disk: " + problem,
                        "Free space, or replace the disk. Restart no other node until then.",
                        problems.keySet().toArray(String[]::new))));
    }

    private void checkReleases(List<Finding> found) {
        for (int node : services.peers().ofOtherReleases()) {
            found.add(Finding.critical(
                    "node " + node + " runs a release that cannot work with that of " + self
                            + ", and they ignore each other",
                    "Restart the one with the older release on the newer."));
        }
    }

    private void checkStrangers(List<Finding> found) {
        services.peers()
                .strangers()
                .forEach(
                        node -> found.add(
                                Finding.critical(
                                        "node " + node + " belongs to another founding of the cluster than " + self
                                                + ", and they ignore each other",
                                        "Stop the one that holds the cluster from before a restore, or a new and empty one. Move its data folder away before it starts again.")));
    }

    private void checkHistories(List<Finding> found) {
        if (subject.catalogIsStuck().getAsBoolean()) {
            found.add(Finding.critical(
                    "the catalog on " + self + " is stuck",
                    "Check its disk and that of its witness, then restart the node."));
        }
        if (subject.catalog().isCatchingUp()) {
            found.add(Finding.warning(
                    self + " is still catching up with the catalog",
                    "Wait, and see that the catalog has a leader. Stop no other node meanwhile."));
        }
        subject.catalog().doubt().ifPresent(doubt -> found.add(Finding.warning(doubt.problem(), doubt.action())));
        subject.catalog()
                .waits()
                .forEach(wait -> found.add(new Finding(Finding.CRITICAL, wait.problem(), wait.action(), wait.logs())));
        for (int node : subject.catalog().parted()) {
            found.add(
                    Finding.critical(
                            "the catalog has two histories, of which nodes %d and %d hold one each"
                                    .formatted(Math.min(node, services.node()), Math.max(node, services.node())),
                            "If only a minority of the catalog's members had old disks, empty the nodes that had. Otherwise restore the cluster."));
        }
    }

    private void checkRecord(List<Finding> found) {
        services.archive()
                .diskWarning()
                .ifPresent(warning -> found.add(Finding.warning(
                        self + ": " + warning, "Check the disk: free space, enlarge it, or lower retention_days.")));
        services.archive()
                .troubles()
                .forEach((pool, troubles) -> troubles.forEach(trouble -> found.add(new Finding(
                        trouble.critical() ? Finding.CRITICAL : Finding.WARNING,
                        trouble.problem(),
                        trouble.action(),
                        List.of(pool)))));
    }

    Duration clockError() {
        return subject.clock().machineError();
    }

    private static String aheadOrBehind(Duration error) {
        return Math.max(1, error.abs().plusMillis(500).toSeconds()) + (error.isNegative() ? " s behind" : " s ahead");
    }

    private void checkClock(List<Finding> found) {
        Duration error = clockError();
        String off = "the clock of %s is %s".formatted(self, aheadOrBehind(error));
        Duration leap = subject.clock().leap();
        if (!leap.isZero()) {
            found.add(
                    Finding.critical(
                            "most nodes' clocks have stepped, and are " + aheadOrBehind(leap) + ", by the time that "
                                    + self + " keeps",
                            "It closes up by 18 s an hour, and statements mark this time. If the step was wrong, mend NTP. If it was right and is large, restart all nodes together."));
        } else if (subject.clock().wallTrust() == Clock.Trust.DISPUTED) {
            found.add(
                    Finding.critical(
                            (error.isZero() ? "the clock of " + self + " disagrees with another's" : off)
                                    + ", and no majority of clocks says which is right",
                            "Statements mark this time. Mend NTP, and start any node that is down. If this is the only node and its clock is right, restart it."));
        } else if (!error.isZero()) {
            found.add(Finding.critical(
                    off,
                    "The record goes by the other nodes' time. Mend NTP on this machine before a second clock fails."));
        }
    }

    private void checkPool(HostedPool pool, long nowMillis, List<Finding> found) {
        String name = pool.placement().pool();
        pool.recentFailure()
                .ifPresent(cause -> found.add(Finding.warning(
                        "a replica on " + self + " failed lately: " + cause,
                        "It starts afresh by itself. Keep the node's log for a bug report.",
                        name)));
        if (stuck(pool, nowMillis)) {
            found.add(Finding.critical(
                    "a replica on " + self + " is stuck",
                    "Check the machine's CPU and memory, then restart the node.",
                    name));
        }
        pool.sighting().ifPresent(seen -> {
            if (seen.log().need() == ReplicaStatus.Need.WORD_FOR_EMPTY_DISK
                    && seen.log().lastIndex() == 0
                    && subject.catalog().directory().isYetToServe(name)) {
                found.add(Finding.warning(
                        "a new log does not start until it hears from " + awaited(seen.log()),
                        "Bring that back, or remove it with `tidewell nodes remove`.",
                        name));
                return;
            }
            checkWait("its pools", seen.log(), found, name);
            if (seen.disputesDefinition()) {
                found.add(Finding.critical(
                        "the catalog has lost changes that a pool's log has taken, so no further change reaches it",
                        "Take a backup, and restore the cluster from it.",
                        name));
            }
            if (seen.log().phase() == ReplicaStatus.Phase.CATCHING_UP || !seen.whole()) {
                found.add(Finding.warning(
                        self + " is still catching up", "Wait. Stop no other replica of these pools meanwhile.", name));
            }
        });
    }

    private static String awaited(ReplicaStatus log) {
        return (log.waitingFor().size() > 1 ? "nodes " : "node ") + Text.list(log.waitingFor());
    }

    private void checkWait(String of, ReplicaStatus log, List<Finding> found, String... pools) {
        log.conflict()
                .ifPresent(conflict -> found.add(Finding.critical(
                        conflict,
                        "Stop that node, move its data folder away, and start it empty while the others run. If it is then named again, it had the only vote: move that log out of pools/ on all nodes, and restore a backup.",
                        pools)));
        String nodes = awaited(log);
        String vouch = "tidewell vouch " + services.node();
        switch (log.need()) {
            case NOTHING -> {}
            case WORD_FOR_DISK ->
                found.add(Finding.warning(
                        self + " has restarted, and takes no part in " + of + " until it hears from " + nodes,
                        "Bring them back, with disks that take writes. If that cannot be, and this node's disk was neither replaced nor restored, run `"
                                + vouch + "`.",
                        pools));
            case WORD_FOR_EMPTY_DISK ->
                found.add(Finding.warning(
                        self + " began with an empty disk, and takes no part in " + of + " until it hears from "
                                + nodes,
                        "Bring them back, empty if need be. To go on without what only they and this node held, see `"
                                + vouch + " --damaged`.",
                        pools));
            case WORD_FOR_DAMAGE ->
                found.add(Finding.critical(
                        self + " found damage in " + of
                                + (log.beyondRepair()
                                        ? ", and knows of no replica that is sure to have what it lost"
                                        : ", and takes no part until it hears from " + nodes),
                        (log.beyondRepair()
                                        ? "Start any node that has one. Or stop the replicas' nodes, move each such log's folder out of pools/ (for the catalog, the whole data folder), start them and restore a backup."
                                        : "Bring them back, and it repairs itself.")
                                + " To go on with what is left, and lose the rest, see `" + vouch + " --damaged`.",
                        pools));
            case WORD_FOR_LOST_VOTERS ->
                found.add(Finding.critical(
                        self + " cannot take a returned replica back into " + of + " without " + nodes,
                        "Bring that back, with a disk that takes writes. If it is gone for good, run `" + vouch
                                + " --gone "
                                + log.waitingFor().stream().map(String::valueOf).collect(Collectors.joining(","))
                                + "`.",
                        pools));
        }
    }
}
