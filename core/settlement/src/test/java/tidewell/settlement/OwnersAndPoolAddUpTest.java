package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Shard;

@Tag("slow")
class OwnersAndPoolAddUpTest {
    private static final int EPOCHS = 90;
    private static final double HOURS = EPOCHS * 2 / 3_600.0;
    private static final int SCHEDULED_WATTS = 6_000;

    @TempDir
    Path root;

    private static double net(Books books, Document document, String kind) {
        return books.sum(document, kind + "_up_kwh") - books.sum(document, kind + "_down_kwh");
    }

    private static Setpoints.Builder toBoth(int watts) {
        var setpoints = Setpoints.newBuilder();
        for (int slot = 0; slot < 2; slot++) {
            setpoints.addSlots(slot).addWatts(watts).addHoldMs(4_000);
        }
        return setpoints;
    }

    /** Two like units give all that they are asked for, on a schedule of 6 kW. */
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "limited to its award with shards, true, 14000, 4000",
        "a silent operator's target is half given up, false, 12000, 6000",
        "the target opposes the schedule, false, -4000, -4000",
        "the target cancels the schedule, false, -6000, -6000",
        "the target outweighs the schedule, true, -10000, -10000"
    })
    void underAScheduleEachOwnerHasItsPartOfThePoolsDelivery(
            String what, boolean sharded, int targetWatts, int followedWatts) {
        var pool = new Books(root, Books.POOL, "Ash", "Birch");
        var shardsOwn = Books.POOL.toBuilder()
                .setName(Shards.group(Replicas.POOL, 0))
                .setShard(Shard.newBuilder().setModulus(1));
        Books steering = sharded ? pool.addShard(root, shardsOwn.build(), "Ash", "Birch") : pool;
        int eachWatts = (SCHEDULED_WATTS + followedWatts) / 2;
        for (int epoch = 1; epoch <= EPOCHS; epoch++) {
            var revision = Books.epoch(epoch, epoch * 2_000L)
                    .setTargetW(targetWatts)
                    .setScheduledW(SCHEDULED_WATTS)
                    .setShortW(targetWatts - followedWatts);
            if (sharded) {
                pool.revise(revision);
                revision = Books.epoch(epoch, epoch * 2_000L)
                        .setPoolToken(1)
                        .setPoolTargetW(targetWatts)
                        .setPoolScheduledW(SCHEDULED_WATTS);
            }
            steering.revise(revision.setSetpoints(toBoth(eachWatts)));
            steering.report(0, epoch, eachWatts, 2_000);
            steering.report(1, epoch, eachWatts, 2_000);
        }
        pool.revise(Books.epoch(EPOCHS + 1, (EPOCHS + 1) * 2_000L));

        double kwh = followedWatts / 1_000.0 * HOURS;
        String way = kwh > 0 ? "delivered_up_kwh" : "delivered_down_kwh";
        assertThat(net(pool, Document.STATEMENT, "delivered")).isCloseTo(kwh, within(1e-5));
        assertThat(net(pool, Document.OWNERS, "delivered")).isCloseTo(kwh, within(1e-5));
        assertThat(net(pool, Document.OWNERS, "scheduled"))
                .isCloseTo(net(pool, Document.STATEMENT, "scheduled"), within(1e-5));
        assertThat(pool.sum(Document.OWNERS, way, "owner", "Ash")).isCloseTo(Math.abs(kwh) / 2, within(1e-5));
    }

    /** One unit pulls against the other. Holds run out, also just before the quarter-hour ends. */
    @Test
    void upLessDownAgreesWithTheFallsIncluded() {
        var books = new Books(root, Books.POOL, "Ash", "Birch");
        for (int epoch = 1; epoch <= 40; epoch++) {
            books.command(epoch, 800_000 + epoch * 5_000L, 4_000, 10_000, -4_000);
            books.report(0, epoch, 7_000, 4_000);
            books.report(1, epoch, -3_500, 4_000);
        }

        assertThat(net(books, Document.STATEMENT, "delivered"))
                .isGreaterThan(net(books, Document.STATEMENT, "metered"));
        assertThat(net(books, Document.OWNERS, "delivered"))
                .isCloseTo(net(books, Document.STATEMENT, "delivered"), within(1e-5));
    }
}
