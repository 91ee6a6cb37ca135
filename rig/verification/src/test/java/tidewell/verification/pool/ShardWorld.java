package tidewell.verification.pool;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tidewell.dispatch.wire.GroupMessage;
import tidewell.protocol.Layout;
import tidewell.protocol.Shards;
import tidewell.protocol.Wire;
import tidewell.protocol.log.Shard;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.Reports;
import tidewell.replication.model.LogLimits;
import tidewell.verification.world.Check;
import tidewell.verification.world.Cluster;
import tidewell.verification.world.Life;
import tidewell.verification.world.NodeFaults;
import tidewell.verification.world.Run;
import tidewell.verification.world.Timeline;
import tidewell.verification.world.Weather;

/**
 * A pool with shards in virtual time. Each log has machines and faults of its own, and so has the way between any two,
 * which is worse than sharing machines: a coordinator that is cut off from its own log still reaches the shards.
 */
public final class ShardWorld {
    private static final int REPLICAS = 3;
    private static final long WARM_UP_MILLIS = 1_500;
    private static final long FAULTS_MILLIS = 36_000;
    private static final long RECOVERY_MILLIS = 90_000;
    private static final long UNHEARD_MILLIS = 25_000;
    private static final long CATALOG_EVERY_MILLIS = 500;

    /** Real files make a run several times as slow. */
    private static final int ARCHIVED_ONE_IN = 8;

    private static final int REACHED_IN_A_ROW = 3;

    /** One end of the way between a pool and a shard. */
    private record End(int shard, int node) {}

    private final long seed;
    private final Timeline timeline;
    private final Handovers catalog;
    private final Map<Integer, Cluster<Host>> logs = new TreeMap<>();
    private final Map<End, Weather> weatherFrom = new HashMap<>();
    private final Map<End, Weather> weatherTo = new HashMap<>();

    /** Units that go unheard for longer than a handover, and so move with records unstored. */
    private final Map<Site, Long> unheardFromMillis = new HashMap<>();

    private final Audit audit;
    private final Operator operator;
    private final List<Site> sites;
    private final Optional<Archives> archives;

    /** As if every shard's leader were out of the successor's reach, so that the grants must be waited out. */
    private final boolean closesAreLost;

    private boolean calm;

    private ShardWorld(long seed, Optional<Archives> archives) {
        this.archives = archives;
        this.seed = seed;
        timeline = new Timeline(seed);
        closesAreLost = timeline.chance(0.5);
        catalog = new Handovers(timeline, timeline.anyOf(List.of(Handovers.Story.values())));
        logs.put(Shards.NONE, newLog(Shards.NONE));
        audit = new Audit(log(Shards.NONE), PoolWorld.POOL);
        for (var shard : catalog.shards()) {
            logs.put(shard.getNumber(), newLog(shard.getNumber()));
            audit.addShard(shard, log(shard.getNumber()));
        }
        operator = new Operator(log(Shards.NONE), audit, PoolWorld.POOL);
        sites = IntStream.range(0, Handovers.UNITS)
                .mapToObj(slot -> new Site(slot, timeline, audit, this::sendUp))
                .toList();
    }

    public static Run run(long seed) {
        if (seed % ARCHIVED_ONE_IN != 1) {
            return new ShardWorld(seed, Optional.empty()).runThroughFaults();
        }
        try (var archives = new Archives()) {
            return new ShardWorld(seed, Optional.of(archives)).runThroughFaults();
        }
    }

    private Run runThroughFaults() {
        logs.values().forEach(log -> log.wanted().forEach(log::start));
        timeline.every(CATALOG_EVERY_MILLIS, this::followCatalog);
        sites.forEach(Site::start);
        timeline.run(WARM_UP_MILLIS);
        operator.start();
        var nodeFaults = new ArrayList<NodeFaults>();
        logs.forEach((shard, log) -> {
            nodeFaults.add(new NodeFaults(log));
            nodeFaults.getLast().begin(timeline.spread(shard == Shards.NONE ? 1_500 : 4_000, 30_000));
        });
        var unitFaults = new UnitFaults(timeline, List.copyOf(logs.values()), sites);
        unitFaults.begin(timeline.spread(400, 8_000));
        spoilAWay(timeline.spread(1_000, 20_000));
        sites.stream()
                .filter(_ -> timeline.chance(0.15))
                .forEach(site -> unheardFromMillis.put(site, timeline.nowMillis() + timeline.spread(500, 20_000)));
        timeline.run(FAULTS_MILLIS);
        calm = true;
        nodeFaults.forEach(NodeFaults::end);
        unitFaults.end();
        return finish();
    }

    private Run finish() {
        timeline.require(
                timeline.runUntil(catalog::finished, RECOVERY_MILLIS), Check.RECOVERS, "a split has not ended");
        long recoveredMicros = timeline.nowMicros();
        timeline.require(
                timeline.runUntil(
                        () -> audit.truth.reachedInARowSince(recoveredMicros) >= REACHED_IN_A_ROW, RECOVERY_MILLIS),
                Check.RECOVERS,
                "true power does not follow moving targets");
        long calmMicros = timeline.nowMicros();
        boolean met = timeline.runUntil(() -> audit.saidToBeMetSince(calmMicros), RECOVERY_MILLIS);
        timeline.require(met, Check.RECOVERS, "no target is shown to be met");
        operator.stop();
        timeline.run(PoolWorld.POOL.getKeepTargetMs() + PoolWorld.POOL.getRampDownMs());
        boolean drains = timeline.runUntil(
                () -> sites.stream().allMatch(Site::drained)
                        && logs.values().stream().allMatch(Cluster::settled),
                RECOVERY_MILLIS);
        timeline.require(drains, Check.RECOVERS, "the units are not drained, or the replicas have not caught up");
        archives.filter(_ -> drains).ifPresent(_ -> logs.values().forEach(log -> Archives.check(log, audit)));
        logs.values().stream()
                .filter(log -> log.wanted().stream().anyMatch(node -> node >= REPLICAS))
                .forEach(_ -> audit.count("logs that moved"));
        audit.finish();
        return new Run(seed, timeline, audit.counts);
    }

    private Cluster<Host> log(int shard) {
        return Objects.requireNonNull(logs.get(shard));
    }

    private Cluster<Host> newLog(int shard) {
        var limits = new LogLimits((int) timeline.spread(10, 400), LogLimits.USUAL.bytes());
        return new Cluster<>(timeline, REPLICAS, limits, (node, life, wire) -> host(new End(shard, node), life, wire));
    }

    private Host host(End self, Life life, Wire wire) {
        var host = new Host(
                self.node(),
                life,
                wire,
                timeline.random().nextLong(),
                audit,
                self.shard(),
                (node, shard, message) -> carry(self, new End(shard, node), message, life.step()),
                archives);
        inform(self.shard(), host);
        return host;
    }

    private void carry(End from, End to, ByteString message, long sentMicros) {
        if (closesAreLost && message.byteAt(0) >> 3 == GroupMessage.CLOSE_BELOW_FIELD_NUMBER) {
            return;
        }
        Weather weather = calm ? Weather.LAN : weatherFrom.getOrDefault(from, weatherTo.getOrDefault(to, Weather.LAN));
        weather.carry(
                timeline,
                sentMicros,
                () -> log(to.shard())
                        .onLoop(to.node(), at -> at.tenant.replica.receiveFromGroup(from.node(), message)));
    }

    /** Hits all that one replica, most often a leader, sends to the other logs, or hears from them, or both. */
    private void spoilAWay(long gapMillis) {
        timeline.after(timeline.random().nextLong(2 * gapMillis), () -> {
            if (calm) {
                return;
            }
            spoilAWay(gapMillis);
            int shard = timeline.anyOf(List.copyOf(logs.keySet()));
            int anyone = timeline.anyOf(log(shard).wanted());
            var end = new End(
                    shard,
                    log(shard)
                            .leader()
                            .filter(_ -> timeline.chance(0.7))
                            .map(it -> it.node)
                            .orElse(anyone));
            long lateMicros = timeline.spread(100_000, 4_000_000);
            Weather weather = timeline.anyOf(List.of(
                    Weather.SILENCE, Weather.storm(timeline), new Weather(lateMicros, lateMicros + 1_000, 0, 0, 0)));
            var ways =
                    timeline.anyOf(List.of(List.of(weatherFrom), List.of(weatherTo), List.of(weatherFrom, weatherTo)));
            timeline.tell(end + " has " + weather + " with the other logs");
            ways.forEach(way -> way.put(end, weather));
            timeline.after(timeline.spread(200, 10_000), () -> ways.forEach(way -> way.remove(end)));
        });
    }

    /** A node hears of a change in its own time, so the logs seldom agree on who owns a bucket. */
    private void followCatalog() {
        catalog.step(shard -> log(shard).leader().flatMap(leader -> leader.tenant.replica.status()))
                .filter(shard -> isFirstLetGo(shard) && !calm)
                .ifPresent(shard -> sites.stream()
                        .filter(site -> Shards.owns(shard, site.slot) && timeline.chance(0.3))
                        .forEach(site -> unheardFromMillis.put(site, timeline.nowMillis())));
        logs.forEach((shard, log) -> log.running().stream()
                .filter(_ -> timeline.chance(0.7))
                .forEach(replica -> replica.life.execute(() -> inform(shard, replica.tenant))));
    }

    /** The units of a parent's last heir are released without being drained. */
    private boolean isFirstLetGo(Shard shard) {
        boolean last = shard.getNumber() == catalog.shards().size() - 1;
        return shard.getStage() == (last ? Shard.Stage.RELEASED : Shard.Stage.DRAINING);
    }

    private void inform(int shard, Host host) {
        host.replica.layout(layout(shard));
        host.replica.define(catalog.version(), catalog.settingsOf(shard), catalog.unitsOf(shard));
    }

    private Layout layout(int shard) {
        var buckets = IntStream.range(0, catalog.buckets()).mapToObj(bucket -> bucket(catalog.ownerOf(bucket), bucket));
        return new Layout(catalog.version(), holders(shard), holders(Shards.NONE), buckets.toList());
    }

    private Layout.Bucket bucket(int shard, int number) {
        return Layout.Bucket.heldBy(shard, holders(shard), number);
    }

    private List<Layout.Holder> holders(int shard) {
        return log(shard).wanted().stream()
                .map(node -> new Layout.Holder(node, shard + "-" + node))
                .toList();
    }

    /** Now and then a report takes the way of a node that has not heard of the unit's move. */
    private void sendUp(Site site, Report report) {
        long unheardMillis = timeline.nowMillis() - unheardFromMillis.getOrDefault(site, Long.MAX_VALUE);
        if (unheardMillis > 0 && unheardMillis < UNHEARD_MILLIS) {
            return;
        }
        int number = site.slot % catalog.buckets();
        int owner = !calm && timeline.chance(0.1) ? catalog.firstOwnerOf(number) : catalog.ownerOf(number);
        ByteString payload =
                Reports.newBuilder().setShard(number).addReports(report).build().toByteString();
        for (Layout.Holder holder : bucket(owner, number).holders()) {
            site.up.carry(
                    timeline,
                    timeline.nowMicros(),
                    () -> log(owner).onLoop(holder.node(), replica -> replica.tenant.reports(site, payload)));
        }
    }
}
