package tidewell.replication.liveness;

import static tidewell.replication.liveness.RaftTime.TICK_MILLIS;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntSupplier;
import tidewell.protocol.Background;
import tidewell.protocol.Clock;
import tidewell.protocol.Loop;
import tidewell.protocol.Wire;
import tidewell.replication.format.Envelope;
import tidewell.replication.model.Envelopes;

/**
 * Knows which nodes and replicas are alive. At each tick it sends every peer one beat, which stands for the heartbeats
 * of all the logs that the two have in common, and for their answers. It wakes only the replicas for which a beat is
 * missing or differs. No safety rests on it: a beat neither votes, acknowledges nor confirms a read.
 */
public final class FailureDetector implements AutoCloseable {
    private final Clock clock;
    private final Loop timer;
    private final Wire wire;
    private final NodeTime time;
    private final Map<Integer, Neighbour> neighbours = new ConcurrentSkipListMap<>();
    private volatile IntSupplier ownLateMillis = () -> 0;
    private boolean wasLate;
    private volatile boolean closed;

    private FailureDetector(Clock clock, Loop timer, Wire wire) {
        this.clock = clock;
        this.timer = timer;
        this.wire = wire;
        time = new NodeTime(clock);
    }

    /** @param timer must be punctual, however busy the replicas' loops are */
    public static FailureDetector start(Clock clock, Loop timer, Wire wire) {
        var detector = new FailureDetector(clock, timer, wire);
        detector.scheduleBeat(clock.nowMillis());
        return detector;
    }

    /** Takes what another node's failure detector gave its wire. Any thread may call it. */
    public void receive(int node, ByteString message) {
        try {
            receive(node, Envelopes.decode(message));
        } catch (InvalidProtocolBufferException unreadable) {
            Background.failed("hearing other nodes", unreadable);
        }
    }

    public void receive(int node, Envelope beat) {
        neighbour(node).heard(beat, time.runMillis());
    }

    Neighbour neighbour(int node) {
        return neighbours.computeIfAbsent(node, _ -> new Neighbour(node, clock));
    }

    /** Each beat also says how late this node's routine work has lately been. */
    public void tellOfLateness(IntSupplier lateMillis) {
        ownLateMillis = lateMillis;
    }

    /** What another node has last said of that, or 0. */
    public int lateMillisOf(int node) {
        Neighbour neighbour = neighbours.get(node);
        return neighbour == null ? 0 : neighbour.lateMillis();
    }

    public NodeTime time() {
        return time;
    }

    @Override
    public void close() {
        closed = true;
    }

    private void scheduleBeat(long nowMillis) {
        long gapMillis = RaftTime.millisToTick(nowMillis);
        timer.schedule(() -> beat(nowMillis + gapMillis), gapMillis);
    }

    private void beat(long dueMillis) {
        if (closed) {
            return;
        }
        long nowMillis = clock.nowMillis();
        scheduleBeat(nowMillis);
        time.beat(nowMillis, nowMillis - dueMillis, longestWaitMillis());
        long runMillis = time.runMillis();
        for (Neighbour neighbour : neighbours.values()) {
            neighbour
                    .beat(runMillis, time.slownessMillis(), ownLateMillis.getAsInt())
                    .ifPresent(beat -> wire.send(neighbour.node, beat.toByteString()));
        }
        // After a stall the others' beats are still unread, and all replicas would seem to need a tick.
        wasLate = !wasLate && nowMillis - dueMillis > NodeTime.LATE_MILLIS;
        if (!wasLate) {
            wake(Math.floorDiv(nowMillis, TICK_MILLIS), runMillis);
        }
    }

    private long longestWaitMillis() {
        long longestMillis = 0;
        for (Neighbour neighbour : neighbours.values()) {
            for (PeerTie tie : neighbour.tiesByBond.values()) {
                longestMillis = Math.max(longestMillis, tie.ticker.waitingMillis());
            }
        }
        return longestMillis;
    }

    private void wake(long tickNumber, long runMillis) {
        for (Neighbour neighbour : neighbours.values()) {
            for (PeerTie tie : neighbour.tiesByBond.values()) {
                if (tie.needsTick(tickNumber, runMillis)) {
                    tie.ticker.wakeNow();
                } else if (tie.hasExpired(runMillis)) {
                    tie.undo();
                }
            }
        }
    }
}
