package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static tidewell.catalog.wire.Outcome.Status.DONE;
import static tidewell.catalog.wire.Outcome.Status.UNAVAILABLE;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.catalog.directory.CatalogCodec;
import tidewell.catalog.wire.Envelope;
import tidewell.catalog.wire.Outcome;
import tidewell.catalog.wire.RequestPart;

/** A change that was held up never undoes one that was asked for later. */
@Tag("slow")
class OvertakenChangeTest {
    private static final int ASKED = 3;

    private Cluster cluster;

    @BeforeEach
    void found(@TempDir Path root) {
        cluster = new Cluster(root, 4, 1);
        cluster.insist(0, Edits.pools(500));
        cluster.run(10_000);
    }

    @Test
    void oneThatLayInAPausedNodeIsRefused() {
        cluster.insist(1, Edits.pools(101));
        cluster.run(1_000);

        assertThat(change(901, 6_000).getStatus()).isEqualTo(UNAVAILABLE);
        assertThat(soldKw()).isEqualTo(101);
        assertThat(change(901, 0).getStatus()).isEqualTo(DONE);
    }

    @Test
    void alsoIfTheLaterOneChangedNothing() {
        cluster.insist(1, Edits.pools(500));

        assertThat(change(901, 6_000).getStatus()).isEqualTo(UNAVAILABLE);
        assertThat(soldKw()).isEqualTo(500);
    }

    @Test
    void alsoIfAnotherLeaderTookTheLaterOne() {
        cluster.insist(1, Edits.pools(101));
        cluster.kill(cluster.leader());

        assertThat(change(901, 2_000).getStatus()).isEqualTo(UNAVAILABLE);
        assertThat(soldKw()).isEqualTo(101);
    }

    @Test
    void alsoIfThatOneChangedNothing() {
        cluster.insist(1, Edits.pools(500));
        cluster.kill(cluster.leader());

        assertThat(change(901, 2_000).getStatus()).isEqualTo(UNAVAILABLE);
        assertThat(soldKw()).isEqualTo(500);
    }

    @Test
    void oneThatIsOnlyLateIsMade() {
        cluster.insist(1, Edits.fleet(3, 1));
        assertThat(change(901, 6_000).getStatus()).isEqualTo(DONE);

        cluster.run(3_000);
        cluster.kill(cluster.leader());
        assertThat(change(902, 0).getStatus()).isEqualTo(DONE);
    }

    /** The link gave up its bytes only after the sender had given up the request. */
    @Test
    void norDoesOneThatLayInALink() {
        int leader = cluster.leader();
        List<ByteString> held = new ArrayList<>();
        for (long opened : List.of(cluster.nowMillis(), cluster.nowMillis())) {
            held.add(Envelope.newBuilder()
                    .setFormat(CatalogCodec.FORMAT)
                    .setRequestPart(RequestPart.newBuilder()
                            .setId(7)
                            .setCount(1)
                            .setAgeMs(0)
                            .setOpenedMs(opened)
                            .setRequest(Edits.pools(901).build().toByteString()))
                    .build()
                    .toByteString());
        }
        cluster.run(15_000);
        cluster.insist(1, Edits.pools(101));
        held.forEach(message -> cluster.node(leader).catalog().receive(ASKED, message));
        cluster.run(3_000);

        assertThat(soldKw()).isEqualTo(101);
    }

    private Outcome change(long soldKw, long waitedMillis) {
        var outcome = cluster.node(ASKED).catalog().change(Edits.pools(soldKw).build(), waitedMillis);
        cluster.await(outcome::isDone, 20_000);
        return outcome.join();
    }

    private long soldKw() {
        return cluster.directory().poolRows().iterator().next().getSettings().getSoldW() / 1_000;
    }
}
