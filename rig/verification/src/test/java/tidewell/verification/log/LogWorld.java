package tidewell.verification.log;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import tidewell.replication.ReplicaStatus;
import tidewell.replication.model.LogLimits;
import tidewell.verification.world.Check;
import tidewell.verification.world.Cluster;
import tidewell.verification.world.Keeper;
import tidewell.verification.world.NodeFaults;
import tidewell.verification.world.Run;
import tidewell.verification.world.Timeline;
import tidewell.verification.world.Weather;

/** The log alone, under faults that come far thicker than a pool could work through. */
public final class LogWorld {
    private static final long FAULTS_MILLIS = 20_000;
    private static final long RECOVERY_MILLIS = 30_000;

    /** To found the log, or to remove a dead voter: this long, and so many trips over slow links. */
    private static final long SETTLING_MILLIS = 2_000;

    private static final int SETTLING_TRIPS = 10;
    private static final long REST_MILLIS = 17_000;

    private LogWorld() {}

    static Cluster<Scribe> cluster(Timeline timeline, int replicas, LogLimits limits) {
        return cluster(timeline, replicas, limits, _ -> {});
    }

    static Cluster<Scribe> cluster(Timeline timeline, int replicas, LogLimits limits, Consumer<Cluster<Scribe>> setUp) {
        var cluster = new Cluster<>(
                timeline,
                replicas,
                limits,
                (_, _, _) -> new Scribe(timeline.random().nextLong()));
        setUp.accept(cluster);
        cluster.wanted().forEach(cluster::start);
        return cluster;
    }

    public static Run run(long seed) {
        var timeline = new Timeline(seed);
        var limits = new LogLimits((int) timeline.spread(5, 400), timeline.spread(100, 50_000));
        var cluster = cluster(timeline, 3 + (int) (seed % 3), limits);
        var counts = new TreeMap<String, Long>();
        // Some groups are left to rest before the faults, and get their next entry in the midst of them.
        long restMillis = timeline.chance(0.15) ? REST_MILLIS : 0;
        timeline.run(restMillis);
        long quietUntilMillis =
                restMillis == 0 ? 0 : restMillis + timeline.random().nextLong(FAULTS_MILLIS);
        timeline.every(timeline.spread(30, 500), () -> {
            if (timeline.nowMillis() >= quietUntilMillis) {
                cluster.running().forEach(replica -> replica.life.execute(replica.tenant::write));
            }
            cluster.onLoop(timeline.anyOf(cluster.wanted()), replica -> read(cluster, replica, counts));
        });
        timeline.every(
                100,
                () -> cluster.leader()
                        .filter(leader ->
                                leader.log.voters().size() < cluster.wanted().size())
                        .ifPresent(_ -> counts.merge("looks with a voter removed", 1L, Long::sum)));
        long delayMillis = timeline.chance(0.25) ? timeline.spread(10, 300) : 0;
        if (delayMillis > 0) {
            cluster.weather(Weather.slow(delayMillis));
        }
        long settlingMillis = SETTLING_MILLIS + SETTLING_TRIPS * delayMillis;
        var faults = new NodeFaults(cluster);
        // An even number of voters keeps its dead.
        boolean oneStaysDead = timeline.chance(0.3) && cluster.wanted().size() % 2 == 1;
        if (oneStaysDead) {
            timeline.run(settlingMillis);
            int dead = timeline.anyOf(cluster.wanted());
            cluster.crash(dead);
            faults.leaveAlone(dead);
            timeline.run(settlingMillis);
        }
        faults.begin(timeline.spread(150, 2_000));
        timeline.run(FAULTS_MILLIS);
        faults.end();

        int before = cluster.chronicle.sequence().size();
        if (oneStaysDead) {
            boolean resumed =
                    timeline.runUntil(() -> cluster.chronicle.sequence().size() > before, RECOVERY_MILLIS);
            timeline.require(resumed, Check.RECOVERS, "not without the dead node: %s", statuses(cluster));
            counts.put("runs with one dead throughout", 1L);
            cluster.wanted().forEach(cluster::start);
        }
        // On slow links the followers are never level with a leader that keeps writing.
        cluster.weather(Weather.LAN);
        boolean recovered = timeline.runUntil(
                () -> cluster.chronicle.sequence().size() > before && cluster.settled(), RECOVERY_MILLIS);
        timeline.require(recovered, Check.RECOVERS, "%s", statuses(cluster));
        counts.put("entries", (long) cluster.chronicle.sequence().size());
        counts.put("elections", (long) cluster.chronicle.elections());
        return new Run(seed, timeline, counts);
    }

    /** The same faults, while a person resizes the group and gives true words to the replicas that wait. */
    public static Run runWithAKeeper(long seed) {
        var timeline = new Timeline(seed);
        var limits = new LogLimits((int) timeline.spread(5, 400), timeline.spread(100, 50_000));
        var cluster = cluster(timeline, 1 + 2 * (int) (seed % 3), limits);
        var counts = new TreeMap<String, Long>();
        timeline.runUntil(cluster::settled, RECOVERY_MILLIS);
        timeline.every(timeline.spread(30, 500), () -> {
            cluster.running().forEach(replica -> replica.life.execute(replica.tenant::write));
            cluster.onLoop(timeline.anyOf(cluster.wanted()), replica -> read(cluster, replica, counts));
        });
        var faults = new NodeFaults(cluster);
        faults.makeNoMoves();
        var keeper = new Keeper(cluster, faults, counts);
        faults.begin(timeline.spread(300, 3_000));
        timeline.run(2 * FAULTS_MILLIS);
        faults.end();
        keeper.end();

        int before = cluster.chronicle.sequence().size();
        boolean recovered = timeline.runUntil(
                () -> cluster.chronicle.sequence().size() > before && cluster.settled(), 2 * RECOVERY_MILLIS);
        timeline.require(recovered, Check.RECOVERS, "%s", statuses(cluster));
        return new Run(seed, timeline, counts);
    }

    private static List<ReplicaStatus> statuses(Cluster<Scribe> cluster) {
        return cluster.running().stream().map(replica -> replica.log.status()).toList();
    }

    private static void read(Cluster<Scribe> cluster, Cluster.Replica<Scribe> replica, Map<String, Long> counts) {
        int committed = cluster.chronicle.sequence().size();
        replica.log.whenCurrent(current -> {
            counts.merge(current ? "reads" : "reads refused", 1L, Long::sum);
            cluster.timeline.require(
                    !current || replica.position() >= committed,
                    Check.DURABLE,
                    "node %d read at entry %d of %d",
                    replica.node,
                    replica.position(),
                    committed);
        });
    }
}
