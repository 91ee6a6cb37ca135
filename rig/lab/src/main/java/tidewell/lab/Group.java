package tidewell.lab;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tidewell.protocol.Layout;

/** The replicas of one of a pool's logs. Each log begins on the next machine, and is led from there. */
final class Group {
    static final int REPLICAS = 3;

    final int shard;
    final List<Integer> members;
    final IdealLog log;
    final Map<Integer, Node> nodeByMachine = new TreeMap<>();

    Group(int shard, int machines, Cluster cluster, SplittableRandom random, Consumer<ByteString> whenCommitted) {
        this.shard = shard;
        members = IntStream.range(0, REPLICAS)
                .mapToObj(i -> (shard + 1 + i) % machines)
                .toList();
        log = new IdealLog(cluster, members, random, whenCommitted);
    }

    Node node(int machine) {
        return Objects.requireNonNull(nodeByMachine.get(machine));
    }

    Node leader() {
        return node(log.leader());
    }

    List<Layout.Holder> holders() {
        return members.stream().map(id -> new Layout.Holder(id, "lab:" + id)).toList();
    }
}
