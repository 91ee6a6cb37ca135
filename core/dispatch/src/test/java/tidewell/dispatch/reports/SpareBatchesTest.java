package tidewell.dispatch.reports;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.links.ScannedReports;
import tidewell.dispatch.wire.Relayed;
import tidewell.dispatch.wire.Summary;

class SpareBatchesTest {
    private static final int TICK_MILLIS = 100;

    private final SpareBatches spares = new SpareBatches();
    private final RelayOffers offers = new RelayOffers();
    private final Random random = new Random(1);
    private ReportBatches batches = new ReportBatches(0, 0);
    private long nowMillis;

    /** Keeps one batch for the peer. Its offer has the number of the tick. */
    private ByteString tick(int bytes) {
        byte[] payload = new byte[bytes];
        random.nextBytes(payload);
        var scanned = new ScannedReports();
        scanned.load(ByteString.copyFrom(payload));
        batches.add(scanned, nowMillis);
        nowMillis += TICK_MILLIS;
        offers.keep(batches, new int[] {0}, nowMillis);
        offers.offer(Summary.newBuilder(), 0, nowMillis);
        batches = spares.exchange(batches, offers::keeps);
        return scanned.payload();
    }

    @Test
    void aPeerThatAsksLateGetsTheBatchThatItWasOffered() {
        var offered = new ArrayDeque<ByteString>();
        for (int tick = 0; tick < 200; tick++) {
            offered.add(tick(500 + random.nextInt(500)));
            if (offered.size() > 10) {
                offers.heard(Summary.newBuilder().addWantedOffers(tick - 10).build(), nowMillis);
                var answer = Summary.newBuilder();
                offers.offer(answer, 0, nowMillis);
                assertThat(answer.getRelayedList())
                        .extracting(Relayed::getReports)
                        .containsExactly(offered.remove());
            }
        }
    }

    @Test
    void steadyTrafficNeedsNoNewRoom() {
        var used = new HashSet<ReportBatches>();
        for (int tick = 0; tick < 200; tick++) {
            tick(500 + random.nextInt(500));
            used.add(batches);
        }

        assertThat(used).hasSizeLessThan(15);
    }

    @Test
    void theRoomOfABurstIsGivenBack() {
        for (int tick = 0; tick < 100; tick++) {
            tick(tick < 20 ? 100_000 : 1_000);
        }

        for (int tick = 0; tick < 20; tick++) {
            tick(1_000);
            assertThat(batches.roomBytes()).isLessThan(5_000);
        }
    }
}
