package tidewell.verification.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.replication.model.LogLimits;
import tidewell.verification.world.Cluster;
import tidewell.verification.world.Timeline;

/** Large messages to node 2 queue for a link of 0.4 MB/s. Small ones pass them, as they do on a lane of their own. */
@Tag("slow")
class NarrowLinkTest {
    private static final long BYTES_A_MILLISECOND = 400;
    private static final int LARGE_BYTES = 2 << 20;
    private static final int ENTRY_BYTES = 1 << 20;
    private static final int ENTRIES = 24;

    private final Timeline time = new Timeline(0);
    private final Cluster<Scribe> cluster = LogWorld.cluster(time, 3, LogLimits.USUAL);
    private long freeAtMillis;
    private long queuedBytes;

    @Test
    void aReplicaThatReturnsIsNotSentTheSameEntriesAgainAndAgain() {
        fallBehind();
        cluster.filter(this::isSmall);

        cluster.start(2);
        boolean caughtUp = time.runUntil(cluster::settled, 3L * ENTRIES * ENTRY_BYTES / BYTES_A_MILLISECOND);

        assertThat(queuedBytes).isLessThan(5L * ENTRIES * ENTRY_BYTES / 2);
        assertThat(caughtUp).isTrue();
        assertThat(time.findings()).isEmpty();
    }

    @Test
    void noEntryIsQueuedTwiceOnALinkThatLosesNothing() {
        fallBehind();
        cluster.filter(this::isSmall);

        cluster.start(2);
        time.runUntil(cluster::settled, 3L * ENTRIES * ENTRY_BYTES / BYTES_A_MILLISECOND);

        assertThat(queuedBytes).isLessThan((ENTRIES + 1L) * ENTRY_BYTES);
    }

    @Test
    void whatWasLostWithAConnectionIsSentAgainAtOnce() {
        fallBehind();
        cluster.filter(packet -> packet.bytes().size() < LARGE_BYTES);
        cluster.start(2);
        time.run(70_000);

        cluster.filter(_ -> true);
        cluster.onLoop(0, leader -> leader.log.disconnected(2));

        assertThat(time.runUntil(cluster::settled, 3_000)).isTrue();
    }

    /** It takes 84 s, and the log gains 400 entries in 50 s. */
    @Test
    void aSnapshotIsNotReplacedWhileItIsFetched() {
        time.runUntil(cluster::settled, 3_000);
        cluster.crash(2);
        cluster.replica(0).tenant.state = Collections.nCopies(32, ByteString.copyFrom(new byte[ENTRY_BYTES]));
        write(60);
        cluster.filter(this::isSmall);

        cluster.start(2);
        write(300);

        assertThat(time.runUntil(cluster::settled, 1_000)).isTrue();
        assertThat(time.findings()).isEmpty();
    }

    private void write(int seconds) {
        for (int entry = 0; entry < 8 * seconds; entry++) {
            assertThat(cluster.replica(0).tenant.write()).isTrue();
            time.run(125);
        }
    }

    private void fallBehind() {
        time.runUntil(cluster::settled, 3_000);
        cluster.crash(2);
        IntStream.range(0, ENTRIES).forEach(entry -> {
            var bytes = new byte[ENTRY_BYTES];
            bytes[0] = (byte) entry;
            assertThat(cluster.replica(0).log.propose(ByteString.copyFrom(bytes)))
                    .isTrue();
            time.run(100);
        });
    }

    private boolean isSmall(Cluster.Packet packet) {
        int bytes = packet.bytes().size();
        if (packet.to() != 2 || packet.wayBytes() < LARGE_BYTES) {
            return true;
        }
        queuedBytes += bytes;
        freeAtMillis = Math.max(freeAtMillis, time.nowMillis()) + bytes / BYTES_A_MILLISECOND;
        time.at(freeAtMillis * 1_000, () -> cluster.deliver(packet));
        return false;
    }
}
