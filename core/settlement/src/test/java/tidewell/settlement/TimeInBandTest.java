package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.protocol.log.Setpoints;

@Tag("slow")
class TimeInBandTest {
    @TempDir
    Path root;

    /** No unit has counters, and none is late: the fence is wide for 6 s all the same, as after a stall. */
    @Test
    void aFenceThatIsWideWhileCommandsArePromptMovesNoPower() {
        var books = new Books(root, Books.POOL, "Ash");
        for (int epoch = 1; epoch <= 30; epoch++) {
            var setpoints = Setpoints.newBuilder().addSlots(0).addWatts(9_000).addHoldMs(4_000);
            books.revise(Books.epoch(epoch, epoch * 2_000L)
                    .setTargetW(9_000)
                    .setFenceMs(epoch >= 10 && epoch < 13 ? 3_000 : 1_500)
                    .setSetpoints(setpoints));
            books.report(0, epoch, 9_000, 2_000);
        }
        books.revise(Books.epoch(31, 62_000));

        assertThat(books.sum(Document.STATEMENT, "shortfall_kwh")).isZero();
    }

    /** Asked for 8 kW, a unit gives 6 and 10 by turns, for half a second each. Every second's mean is on target. */
    @Test
    void powerThatSwingsThroughTheBandIsNotInIt() {
        var books = new Books(root, Books.POOL, "Ash");
        for (int epoch = 1; epoch <= 200; epoch++) {
            books.command(epoch, (epoch - 1) * 500L, 4_000, 8_000);
            books.report(0, epoch, epoch % 2 == 0 ? 6_000 : 10_000, 500);
        }
        books.command(201, 100_000, 4_000, 8_000);

        assertThat(books.sum(Document.STATEMENT, "in_band_s")).isZero();
        assertThat(books.sum(Document.STATEMENT, "delivered_up_kwh") * 3_600).isCloseTo(800, within(1.0));
    }

    /** The target steps from 0 to 100 kW under a deadline of 300 s, which is 4 s from the 20th second. Nothing is delivered. */
    @Test
    void aReplacedTargetExcusesNothingPastADeadlineThatWasLowered() {
        var books =
                new Books(root, Books.POOL.toBuilder().setDeadlineMs(300_000).build(), "Ash");
        for (int epoch = 1; epoch <= 30; epoch++) {
            if (epoch == 10) {
                books.enrol(Books.POOL);
            }
            books.revise(Books.epoch(epoch, epoch * 2_000L).setTargetW(epoch == 1 ? 0 : 100_000));
        }

        assertThat(books.sum(Document.STATEMENT, "in_band_s")).isEqualTo(24 - 2);
        assertThat(books.sum(Document.STATEMENT, "shortfall_kwh") * 3_600).isCloseTo(97 * (70 - 24), within(0.01));
    }

    /** Nothing is delivered of 100 kW, less its band, for 1.8 s that hold the middle of one second. */
    @Test
    void aShortfallCountsFromTheTenthInWhichItsTargetWasDue() {
        var books =
                new Books(root, Books.POOL.toBuilder().setKeepTargetMs(1_800).build(), "Ash");
        books.revise(Books.epoch(1, 600).setTargetW(100_000));

        assertThat(books.sum(Document.STATEMENT, "shortfall_kwh") * 3_600).isCloseTo(97 * 1.8, within(0.01));
    }
}
