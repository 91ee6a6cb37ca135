package tidewell.node.pool;

import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import tidewell.catalog.directory.NodeAddress;
import tidewell.catalog.directory.Placement;
import tidewell.catalog.hosting.PoolHost;
import tidewell.catalog.hosting.ReplicaView;
import tidewell.catalog.wire.Poll;
import tidewell.common.Folders;
import tidewell.common.Names;
import tidewell.dispatch.overload.CpuStrain;
import tidewell.dispatch.status.PoolStatus;
import tidewell.node.peer.Message;
import tidewell.node.peer.Part;
import tidewell.node.runtime.NodeCounters;
import tidewell.node.runtime.WritePace;
import tidewell.protocol.Findings;
import tidewell.protocol.Shards;
import tidewell.protocol.kinds.KindFinding;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Unit;
import tidewell.replication.liveness.FailureDetector;

/** The pools and shards that this node replicates. The catalog starts, changes and drops them. */
public final class HostedPools implements PoolHost, AutoCloseable {
    private static final Duration REFRESH_PATIENCE = Duration.ofMillis(300);

    private final SharedPoolServices services;
    private final Consumer<NodeAddress> locate;
    private final WritePace pace;
    private final Logs logs;
    private final DroppedLogs dropped;
    private final Departures departures;
    private final Map<String, HostedPool> pools = new ConcurrentHashMap<>();
    private final Set<String> idleLogs = ConcurrentHashMap.newKeySet();
    private final Map<String, UnitIndex> indexByPool = new ConcurrentHashMap<>();
    private volatile List<HostedPool> byName = List.of();

    /** {@code locate} is told the address of each node of the cluster. */
    public HostedPools(SharedPoolServices services, Consumer<NodeAddress> locate) {
        this.services = services;
        this.locate = locate;
        dropped = new DroppedLogs(services.logs().resolveSibling("dropped"));
        departures = new Departures(services.logs().resolveSibling("departures"));
        Folders.list(services.logs(), "").stream()
                .filter(Files::isDirectory)
                .map(folder -> folder.getFileName().toString())
                .filter(name -> Names.poolProblem(Shards.poolOf(name)).isEmpty())
                .forEach(idleLogs::add);
        pace = new WritePace(services.clock(), () -> all().size());
        logs = new Logs(services, idleLogs, pace);
        for (Part part : List.of(Part.RAFT, Part.DISPATCH, Part.LEDGER, Part.SHARES)) {
            services.peers().on(part, this::receive);
        }
    }

    /** The catalog's log is vouched for by the same beats. */
    public FailureDetector detector() {
        return logs.logServices().detector();
    }

    public WritePace pace() {
        return pace;
    }

    public Optional<HostedPool> find(String pool) {
        return Optional.ofNullable(pools.get(pool));
    }

    UnitIndex index(String pool) {
        return indexByPool.computeIfAbsent(pool, _ -> new UnitIndex());
    }

    /** The pool's shards here that are ready, and have enrolled all that the catalog has given them. */
    List<Integer> shardsWithWholeRosters(String pool) {
        return pools.values().stream()
                .filter(hosted -> Shards.poolOf(hosted.placement().pool()).equals(pool) && hosted.hasWholeRoster())
                .map(hosted -> Shards.numberOf(hosted.placement().pool()))
                .toList();
    }

    /** Shards too, by name. */
    public List<HostedPool> all() {
        return byName;
    }

    private synchronized void list() {
        byName = pools.values().stream()
                .sorted(Comparator.comparing(pool -> pool.placement().pool()))
                .toList();
    }

    /** True when every pool's sighting is fresh, or false after a short wait for one that is busy. */
    public CompletableFuture<Boolean> refresh() {
        var each = pools.values().stream().flatMap(pool -> pool.life().stream()).map(ReplicaLife::refresh);
        return services.machine()
                .within(
                        REFRESH_PATIENCE,
                        CompletableFuture.allOf(each.toArray(CompletableFuture<?>[]::new))
                                .thenApply(_ -> true),
                        false);
    }

    private void receive(int from, Message message) {
        ReplicaLife life = find(message.group()).flatMap(HostedPool::life).orElse(null);
        if (life != null && !life.receive(from, message)) {
            services.counters().add(NodeCounters.Count.PEER_MESSAGES_SHED);
        }
    }

    @Override
    public void nodes(List<NodeAddress> nodes) {
        nodes.forEach(locate);
    }

    @Override
    public void host(Placement placement) {
        idleLogs.remove(placement.pool());
        HostedPool running = pools.get(placement.pool());
        if (running != null && placement.continues(running.placement(), services.node())) {
            running.place(placement);
        } else {
            if (running != null) {
                running.stop();
            }
            var pool = new HostedPool(
                    services, logs.logServices(), pace, placement, index(Shards.poolOf(placement.pool())));
            pool.start();
            pools.put(placement.pool(), pool);
            list();
        }
    }

    @Override
    public void define(long version, PoolSettings settings, List<Unit> unitsBySlot, LongUnaryOperator authors) {
        find(settings.getName()).ifPresent(pool -> pool.define(version, settings, unitsBySlot, authors));
    }

    @Override
    public void drop(String name) {
        HostedPool pool = pools.remove(name);
        if (pool != null) {
            list();
            pool.stop();
            index(Shards.poolOf(name)).dropped(Shards.numberOf(name));
        } else if (!idleLogs.remove(name)) {
            return;
        }
        logs.release(name);
        dropped.add(
                services.logs().resolve(name),
                Instant.EPOCH.plus(services.clock().wallMicros(), ChronoUnit.MICROS));
    }

    @Override
    public void noteDeparture(String pool, Departure.Noted departure) {
        departures.note(pool, departure);
    }

    @Override
    public Optional<Departure> departure(String pool) {
        return departures.of(pool);
    }

    @Override
    public void handOver(String pool, int node) {
        find(pool).ifPresent(hosted -> hosted.run(replica -> replica.dispatch().handOver(node)));
    }

    @Override
    public void nameHeirs(Map<String, Integer> heirs) {
        heirs.forEach((pool, heir) -> find(pool).flatMap(HostedPool::life).ifPresent(life -> life.nameHeir(heir)));
    }

    @Override
    public void kindsStored(Findings findings) {
        services.kinds().stored(findings);
    }

    @Override
    public List<KindFinding> takeKindsFound() {
        return services.kinds().takeFound();
    }

    @Override
    public Collection<String> idleLogs() {
        return idleLogs;
    }

    @Override
    public long heapBytes() {
        return services.machine().heapBytes();
    }

    @Override
    public Poll.Processor processor() {
        CpuStrain strain = services.machine().tickLength().strain();
        if (strain.staysStarved(services.clock().nowMillis())) {
            return Poll.Processor.STARVED;
        }
        boolean servesAll = !services.machine().tickLength().triage().hasSetAnyAside();
        return servesAll && strain.isAtEase(services.clock().nowMillis())
                ? Poll.Processor.AT_EASE
                : Poll.Processor.STRAINED;
    }

    @Override
    public int lateMillisOf(int node) {
        return node == services.node()
                ? services.machine()
                        .tickLength()
                        .strain()
                        .rememberedLateMillis(services.clock().nowMillis())
                : detector().lateMillisOf(node);
    }

    @Override
    public long unwrittenMillis() {
        return all().stream()
                .flatMap(pool -> pool.sighting().stream())
                .mapToLong(seen -> seen.log().unwrittenMillis())
                .reduce(0, Math::max);
    }

    @Override
    public List<ReplicaView> replicas() {
        return all().stream()
                .flatMap(pool ->
                        pool.sighting().map(seen -> view(pool.placement().pool(), seen)).stream())
                .toList();
    }

    private ReplicaView view(String pool, ReplicaSighting seen) {
        return new ReplicaView(
                pool,
                seen.log().leader(),
                seen.members(),
                seen.log().voters(),
                seen.ready(services.clock().nowMillis()),
                seen.whole(),
                seen.pool().map(PoolStatus::enrolmentVersion).orElse(0L),
                seen.pool().map(status -> status.figures().answering()).orElse(0),
                seen.pool().map(PoolStatus::epoch).orElse(0L),
                seen.log().lastIndex() == 0,
                seen.disputesDefinition(),
                seen.lost(),
                seen.log().beyondRepair(),
                seen.dated(),
                seen.statedOutlastMillis(),
                seen.loads(),
                seen.logId(),
                seen.awaitsCatalog(),
                seen.pool().map(PoolStatus::settings).orElse(PoolSettings.getDefaultInstance()));
    }

    @Override
    public void close() {
        pools.values().forEach(HostedPool::stop);
        logs.close();
    }
}
