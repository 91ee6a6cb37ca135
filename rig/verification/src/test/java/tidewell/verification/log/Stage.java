package tidewell.verification.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tidewell.replication.RaftLog;
import tidewell.replication.format.Envelope;
import tidewell.replication.model.LogLimits;
import tidewell.verification.world.Cluster;
import tidewell.verification.world.Run;
import tidewell.verification.world.Timeline;

/** A settled group, for tests that script their faults. Node 0 leads it. */
final class Stage {
    static final int SNAPSHOT_ENTRIES = 50;
    static final int SNAPSHOT_BYTES = 100_000;

    private static final long SETTLING_MILLIS = 1_000;

    /** A sole founder first listens for members that it may have forgotten. */
    private static final long LISTENING_MILLIS = 2_000;

    final Timeline time;
    final Cluster<Scribe> cluster;

    private final long seed;

    Stage(int replicas) {
        this(replicas, 0);
    }

    Stage(int replicas, long seed) {
        this(replicas, seed, _ -> {});
    }

    /** For tests that look for an entry in the log's own file. {@link SharedSyncsTest} has their like for shared ones. */
    static Stage withOwnSyncs(int replicas) {
        return new Stage(replicas, 0, Cluster::shareNoSyncs);
    }

    private Stage(int replicas, long seed, Consumer<Cluster<Scribe>> setUp) {
        this.seed = seed;
        time = new Timeline(seed);
        cluster = LogWorld.cluster(time, replicas, new LogLimits(SNAPSHOT_ENTRIES, SNAPSHOT_BYTES), setUp);
        await(cluster::settled, SETTLING_MILLIS + (replicas == 1 ? LISTENING_MILLIS : 0));
        time.run(2_000);
    }

    static Envelope open(Cluster.Packet packet) {
        try {
            return Envelope.parseFrom(packet.bytes());
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    RaftLog log(int node) {
        return cluster.replica(node).log;
    }

    int committed() {
        return cluster.chronicle.sequence().size();
    }

    void await(BooleanSupplier condition, long limitMillis) {
        assertThat(time.runUntil(condition, limitMillis))
                .as(() -> "within " + limitMillis + " ms, in " + end())
                .isTrue();
    }

    /** Commits entries through whoever leads, one after the other. */
    void commit(int entries) {
        IntStream.range(0, entries).forEach(_ -> {
            await(() -> cluster.leader().isPresent(), 10_000);
            int before = committed();
            assertThat(cluster.leader().orElseThrow().tenant.write()).isTrue();
            await(() -> committed() > before, 10_000);
        });
    }

    /** Every replica that believes it leads keeps writing for this long. */
    void writeFor(long millis) {
        for (long passed = 0; passed < millis; passed += 50) {
            cluster.running().forEach(replica -> replica.life.execute(replica.tenant::write));
            time.run(50);
        }
    }

    void restart(int node, Runnable whileDown) {
        cluster.cutPower(node);
        whileDown.run();
        cluster.start(node);
    }

    void wipe(int node) {
        restart(node, () -> cluster.volume(node).replaceWith(Map.of()));
    }

    Run end() {
        return new Run(seed, time, Map.of());
    }

    /** The group settles, takes another entry, and has broken no check. */
    void assertWell() {
        await(cluster::settled, 10_000);
        commit(1);
        await(cluster::settled, 1_000);
        assertThat(time.findings()).isEmpty();
    }
}
