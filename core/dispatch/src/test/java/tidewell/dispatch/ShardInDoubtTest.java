package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidewell.dispatch.wire.GroupMessage;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Notice;

class ShardInDoubtTest {
    /** Each replica would give that alarm an id of its own. */
    @Test
    void aFollowerTellsThatAShareWasMovedUnstoredAndRaisesNoAlarm() {
        var pool = Bench.POOL.toBuilder();
        pool.addShardsBuilder().setModulus(2).setParent(-1);
        pool.addShardsBuilder().setNumber(1).setModulus(2).setResidue(1).setParent(-1);
        var bench = new Bench(pool.build());
        Bench.Node follower = bench.node(1);
        var first =
                Allocation.newBuilder().setEpoch(1).setSeq(1).setTargetW(10_000).setDeadlineMs(4_000);
        first.setDueUs(follower.wallMicros()).setProposedUs(follower.wallMicros());
        var moved = first.clone().setRevision(1);
        first.getSetpointsBuilder().addSharesBuilder().setShard(1).setWatts(10_000);
        moved.getSetpointsBuilder().addSharesBuilder().setShard(0).setWatts(10_000);
        commit(follower, first);
        commit(follower, moved);

        var started = GroupMessage.newBuilder();
        started.getNewsBuilder().setTerm(1).addStartsBuilder().setEpoch(1).setAllocatedW(10_000);
        follower.replica.receiveFromGroup(2, started.build().toByteString());

        assertThat(follower.notices).extracting(Notice::getCause).anyMatch(cause -> cause.contains("not every shard"));
        assertThat(follower.replica.watchdog().episode().open()).isEmpty();
    }

    private static void commit(Bench.Node node, Allocation.Builder revision) {
        var entry =
                Entry.newBuilder().setToken(1).setAllocation(revision).build().toByteString();
        node.replica.appended(1, entry);
        node.replica.apply(1, entry);
    }
}
