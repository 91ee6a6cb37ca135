package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.desk.offer.PastConditions;
import tidewell.protocol.AddedRatings;
import tidewell.protocol.AreaLimits;
import tidewell.protocol.Pools;
import tidewell.protocol.Prequalifications;
import tidewell.protocol.log.AreaLimit;
import tidewell.protocol.log.Change;
import tidewell.protocol.log.Enrolment;
import tidewell.protocol.log.Entry;
import tidewell.settlement.ledger.CutRule;
import tidewell.web.Json;

/** What a pool's record tells {@code offer} of the time that its series covers. */
@Tag("slow")
class PastConditionsTest {
    private static final long START = Replicas.START_MICROS / 1_000_000;

    @TempDir
    Path root;

    @Test
    void theyHaveItsRatingsLimitsAndTests() throws IOException {
        var settings = Pools.defaults(Replicas.POOL, 100_000).toBuilder();
        var row = AreaLimit.Row.newBuilder().setUntilS(AreaLimits.NO_END).setWatts(60_000);
        settings.addLimitsBuilder()
                .setArea("F7")
                .getUpBuilder()
                .setRatedW(100_000)
                .setPart(0.5)
                .setLimit(AreaLimits.steps(List.of(row.build())));
        var test = settings.getPrequalificationBuilder()
                .setUnits(1)
                .setFromS(START + 40)
                .setUntilS(START + 50);
        var replicas = new Replicas(root, NothingIsLostTest.SHORT);
        var pool = new FlakyPool(replicas, settings.build(), 20, 1);
        pool.run(10);
        var change = Change.newBuilder()
                .setVersion(1)
                .setTakenUs(replicas.time.wallMicros())
                .addAllItems(new AddedRatings(-5_500, 0).items(AddedRatings.Kind.CHANGED));
        replicas.commit(Entry.newBuilder()
                .setEnrolment(Enrolment.newBuilder().addChanges(change))
                .build());
        pool.run(20);

        PastConditions conditions = since(replicas, START - 60);

        assertThat(conditions.fromSecond()).isEqualTo(START - 60);
        assertThat(conditions.changed()).containsExactly(new PastConditions.Step(START + 20, -5.5, 0));
        assertThat(conditions.withheld()).containsExactly(new PastConditions.Step(START, 70, 0));
        assertThat(conditions.tests())
                .containsExactly(new PastConditions.Stretch(
                        Prequalifications.leavingSecond(test), Prequalifications.backSecond(test)));
    }

    @Test
    void theyBeginAfterAllThatRetentionHasTaken() throws IOException {
        var replicas = new Replicas(root, new CutRule(4_000, 20_000, 1 << 20), Duration.ofMinutes(5));
        new FlakyPool(replicas, 20, 1).run(320);
        assertThat(replicas.folder(2).open(1).isStub()).isTrue();

        assertThat(since(replicas, START - 60).fromSecond()).isGreaterThan(START + 86_400);
    }

    private static PastConditions since(Replicas replicas, long second) throws IOException {
        try (var desk = new Desk(replicas)) {
            var request = HttpRequest.newBuilder(desk.address()
                    .resolve("/v1/pools/p01/" + PastConditions.ROUTE + "?from=" + Instant.ofEpochSecond(second)));
            var answer = desk.await(desk.client().sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()));
            return Json.MAPPER.readValue(answer.body(), PastConditions.class);
        }
    }
}
