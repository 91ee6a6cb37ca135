package tidewell.catalog;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import tidewell.catalog.directory.Placement;
import tidewell.catalog.hosting.ReplicaView;
import tidewell.protocol.Clock;
import tidewell.protocol.Loop;
import tidewell.protocol.ReplicatedLog;
import tidewell.protocol.StateMachine;
import tidewell.protocol.Wire;
import tidewell.protocol.log.LastingLoads;
import tidewell.protocol.log.PoolSettings;
import tidewell.replication.RaftLog;
import tidewell.replication.ReplicaStatus;
import tidewell.replication.SharedLogServices;
import tidewell.replication.liveness.FailureDetector;
import tidewell.replication.model.RaftGroup;
import tidewell.replication.storage.Disk;

/** A pool's replica that is a real Raft log and nothing else. */
final class PoolLog implements StateMachine {
    final List<ByteString> applied = new ArrayList<>();

    private final int node;
    private final History history;
    private final RaftLog log;
    private final RandomGenerator random;
    private Placement placement;
    private ByteString proposal = ByteString.EMPTY;

    PoolLog(
            int node,
            Placement placement,
            Disk disk,
            Clock clock,
            Loop loop,
            Wire wire,
            FailureDetector detector,
            RandomGenerator random,
            History history) {
        this.node = node;
        this.history = history;
        this.placement = placement;
        this.random = random;
        var group = new RaftGroup(placement.pool(), node, placement.founders(), placement.joined(node));
        log = RaftLog.open(group, disk, new SharedLogServices(null, detector), clock, loop, wire, this, random);
        log.reconcileMembers(placement.lineup());
    }

    Placement placement() {
        return placement;
    }

    void place(Placement next) {
        placement = next;
        log.reconcileMembers(next.lineup());
    }

    void receive(int from, ByteString message) {
        log.receive(from, message);
    }

    void disconnected(int node) {
        log.disconnected(node);
    }

    void handOver(int node) {
        log.handOver(node);
    }

    void close() {
        log.close();
    }

    void vouch() {
        log.vouch();
    }

    ReplicaStatus status() {
        return log.status();
    }

    List<Integer> voters() {
        return log.voters();
    }

    boolean propose() {
        proposal = ByteString.copyFromUtf8(Long.toString(random.nextLong()));
        return log.leads() && log.propose(proposal);
    }

    boolean appliedProposal() {
        return applied.contains(proposal);
    }

    ReplicaView view(boolean whole, long enrolmentVersion) {
        var status = log.status();
        boolean ready = log.caughtUp() && status.leader() != ReplicatedLog.NOBODY;
        return new ReplicaView(
                placement.pool(),
                status.leader(),
                log.members(),
                status.voters(),
                ready,
                whole,
                enrolmentVersion,
                0,
                0,
                status.lastIndex() == 0,
                false,
                false,
                status.beyondRepair(),
                List.of(),
                0,
                Optional.of(LastingLoads.getDefaultInstance()),
                0,
                false,
                PoolSettings.getDefaultInstance());
    }

    @Override
    public void appended(long term, ByteString entry) {
        history.appended(placement.pool(), node, entry);
    }

    @Override
    public void apply(long term, ByteString entry) {
        history.applied(placement.pool(), node, applied.size(), entry);
        applied.add(entry);
    }

    @Override
    public List<ByteString> snapshot() {
        return List.copyOf(applied);
    }

    @Override
    public void restore(List<ByteString> chunks) {
        applied.clear();
        applied.addAll(chunks);
    }
}
