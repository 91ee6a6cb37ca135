package tidewell.verification.pool;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import tidewell.protocol.Layout;
import tidewell.protocol.Pools;
import tidewell.protocol.Shards;
import tidewell.protocol.Wire;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.Reports;
import tidewell.replication.model.LogLimits;
import tidewell.verification.world.Check;
import tidewell.verification.world.Cluster;
import tidewell.verification.world.Life;
import tidewell.verification.world.NodeFaults;
import tidewell.verification.world.Run;
import tidewell.verification.world.Timeline;

/** A whole pool in virtual time: log, replicas, planner and agents as they ship, an operator, and faults. */
public final class PoolWorld {
    private static final int UNITS = 6;
    private static final long WARM_UP_MILLIS = 1_000;
    private static final long FAULTS_MILLIS = 24_000;
    private static final long RECOVERY_MILLIS = 60_000;
    private static final int LONGEST_KEPT_MILLIS = 120_000;
    private static final long LAYOUT_EVERY_MILLIS = 500;

    /** A short wind-down ends each run sooner. */
    static final PoolSettings POOL = Pools.defaults("pool", UNITS * Battery.RATED_WATTS * 5L / 12).toBuilder()
            .setKeepTargetMs(5_000)
            .setRampDownMs(1_000)
            .build();

    private static final List<Unit> FLEET =
            IntStream.range(0, UNITS).mapToObj(PoolWorld::unit).toList();

    final Timeline timeline;
    final Cluster<Host> cluster;
    final List<Site> sites;

    private final long seed;
    private final PoolSettings pool;
    private final Audit audit;
    final Operator operator;
    private Layout layout = new Layout(0, List.of());

    PoolWorld(long seed) {
        this(seed, POOL);
    }

    PoolWorld(long seed, PoolSettings pool) {
        this.pool = pool;
        this.seed = seed;
        timeline = new Timeline(seed);
        cluster = new Cluster<>(
                timeline,
                seed % 2 == 0 ? 3 : 5,
                new LogLimits((int) timeline.spread(10, 400), LogLimits.USUAL.bytes()),
                this::host);
        audit = new Audit(cluster, pool);
        operator = new Operator(cluster, audit, pool);
        sites = IntStream.range(0, UNITS)
                .mapToObj(slot -> new Site(slot, timeline, audit, this::sendUp))
                .toList();
    }

    static Unit unit(int slot) {
        return Unit.newBuilder()
                .setSlot(slot)
                .setName("unit-" + slot)
                .setMaker("maker-" + slot % 3)
                .setDirect(true)
                .setDischargeW(Battery.RATED_WATTS)
                .setChargeW(Battery.RATED_WATTS)
                .setCapacityWh(2 * Battery.RATED_WATTS)
                .build();
    }

    public static Run run(long seed) {
        return new PoolWorld(seed).runThroughFaults();
    }

    Run runThroughFaults() {
        start();
        var nodeFaults = new NodeFaults(cluster);
        var unitFaults = new UnitFaults(timeline, List.of(cluster), sites);
        nodeFaults.begin(timeline.spread(700, 6_000));
        unitFaults.begin(timeline.spread(200, 4_000));
        timeline.run(Math.max(FAULTS_MILLIS, 3L * pool.getPeriodMs()));
        nodeFaults.end();
        unitFaults.end();
        return finish();
    }

    void start() {
        followMembers();
        timeline.every(LAYOUT_EVERY_MILLIS, this::followMembers);
        cluster.wanted().forEach(cluster::start);
        sites.forEach(Site::start);
        timeline.run(WARM_UP_MILLIS);
        operator.start();
    }

    /** Waits until targets are accepted again, lets the pool wind down, and checks the record. */
    Run finish() {
        long calmMicros = timeline.nowMicros();
        boolean accepts =
                timeline.runUntil(() -> operator.acceptedSince(calmMicros), RECOVERY_MILLIS + pool.getPeriodMs());
        timeline.require(accepts, Check.RECOVERS, "no target is accepted");
        operator.stop();
        // A day is too long to sit out.
        var last = pool.toBuilder()
                .setKeepTargetMs(Math.min(pool.getKeepTargetMs(), LONGEST_KEPT_MILLIS))
                .build();
        if (!last.equals(pool)) {
            cluster.running()
                    .forEach(replica -> replica.life.execute(() -> replica.tenant.replica.define(2, last, FLEET)));
        }
        timeline.run(Math.max(pool.getDeadlineMs(), last.getKeepTargetMs() + pool.getRampDownMs()));
        boolean drains =
                timeline.runUntil(() -> sites.stream().allMatch(Site::drained) && cluster.settled(), RECOVERY_MILLIS);
        timeline.require(drains, Check.RECOVERS, "the units are not drained, or the replicas have not caught up");
        audit.finish();
        audit.counts.put("elections", (long) cluster.chronicle.elections());
        return new Run(seed, timeline, audit.counts);
    }

    private Host host(int node, Life life, Wire wire) {
        var host = new Host(
                node, life, wire, timeline.random().nextLong(), audit, Shards.NONE, (_, _, _) -> {}, Optional.empty());
        host.replica.layout(layout);
        host.replica.define(1, pool, FLEET);
        return host;
    }

    /** Stands in for the catalog. */
    private void followMembers() {
        var holders = cluster.wanted().stream()
                .map(node -> new Layout.Holder(node, "node-" + node))
                .toList();
        if (!holders.equals(layout.replicas())) {
            layout = new Layout(layout.version() + 1, holders);
            cluster.running().forEach(replica -> replica.life.execute(() -> replica.tenant.replica.layout(layout)));
        }
    }

    private void sendUp(Site site, Report report) {
        int bucket = site.slot % layout.buckets().size();
        ByteString payload =
                Reports.newBuilder().setShard(bucket).addReports(report).build().toByteString();
        for (Layout.Holder holder : layout.holdersOf(bucket)) {
            site.up.carry(
                    timeline,
                    timeline.nowMicros(),
                    () -> cluster.onLoop(holder.node(), replica -> replica.tenant.reports(site, payload)));
        }
    }
}
