package tidewell.verification.log;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import tidewell.replication.RaftLog;
import tidewell.replication.model.LogLimits;
import tidewell.verification.world.Cluster;
import tidewell.verification.world.Cluster.Packet;
import tidewell.verification.world.Timeline;

/** Three replicas with the entries and snapshots of a very large pool, on connections of limited speed. */
final class HeavyPool {
    static final int ENTRY_BYTES = 1_500_000;
    static final int STATE_BYTES = 30_000_000;

    private static final ByteString MEGABYTE = ByteString.copyFrom(new byte[1_000_000]);
    private static final ByteString PADDING = ByteString.copyFrom(new byte[ENTRY_BYTES]);

    /** As between nodes, a larger message takes a connection of its own, and so can be overtaken. */
    private static final int LARGEST_URGENT_BYTES = 2 << 20;

    private record Connection(int from, int to, boolean bulk) {}

    final Timeline time;
    final Cluster<Ballast> cluster;

    private final Map<Connection, Long> busyUntilMicros = new HashMap<>();
    private final long[] bytesTo = new long[3];
    private Predicate<Packet> lost = _ -> false;
    private int restores;
    private int written;

    HeavyPool(long seed, int megabytesPerSecond) {
        time = new Timeline(seed);
        cluster = new Cluster<>(time, 3, LogLimits.USUAL, (_, _, _) -> new Ballast());
        cluster.filter(packet -> {
            if (!lost.test(packet)) {
                carry(packet, megabytesPerSecond);
            }
            return false;
        });
        cluster.wanted().forEach(cluster::start);
        time.run(3_000);
    }

    void lose(Predicate<Packet> which) {
        lost = which;
    }

    void writeEvery(long millis) {
        time.every(millis, this::write);
    }

    void write() {
        var entry = ByteString.copyFromUtf8(written++ + "/").concat(PADDING);
        cluster.leader().ifPresent(leader -> leader.life.execute(() -> leader.log.propose(entry)));
    }

    /** Hands the node's loop a task of up to {@code longestMillis} that often. */
    void keepBusy(int node, long everyMillis, long longestMillis) {
        time.every(
                everyMillis,
                () -> cluster.onLoop(
                        node, replica -> replica.life.pause(time.random().nextLong(longestMillis))));
    }

    /** Each leader stands still for this long, soon after it was elected. */
    void stallEachLeader(long millis) {
        var terms = new HashSet<Long>();
        time.every(
                20,
                () -> cluster.leader()
                        .filter(leader -> terms.add(leader.log.term()))
                        .ifPresent(leader -> time.after(600, () -> leader.life.pause(millis))));
    }

    int committed() {
        return cluster.chronicle.sequence().size();
    }

    int behind(int node) {
        return committed() - cluster.replica(node).position();
    }

    int elections() {
        return cluster.chronicle.elections();
    }

    int restores() {
        return restores;
    }

    long bytesTo(int node) {
        return bytesTo[node];
    }

    private void carry(Packet packet, int bytesPerMicro) {
        int bytes = packet.bytes().size();
        bytesTo[packet.to()] += bytes;
        var connection = new Connection(packet.from(), packet.to(), bytes > LARGEST_URGENT_BYTES);
        long leftMicros = cluster.replica(packet.from()).life.trueMicros();
        long throughMicros = Math.max(leftMicros, busyUntilMicros.getOrDefault(connection, 0L)) + bytes / bytesPerMicro;
        busyUntilMicros.put(connection, throughMicros);
        time.at(throughMicros + 2_000, () -> cluster.deliver(packet));
    }

    final class Ballast implements Stateless {
        @Override
        public void start(RaftLog log) {}

        @Override
        public List<ByteString> snapshot() {
            return Collections.nCopies(STATE_BYTES / MEGABYTE.size(), MEGABYTE);
        }

        @Override
        public void restore(List<ByteString> chunks) {
            restores++;
        }
    }
}
