package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.host.Offer;
import tidewell.protocol.log.PoolSettings;

/** No target is taken by settings that are known to have been replaced. Node 0 coordinates. */
class OutdatedSettingsTest {
    private final Bench bench = new Bench();

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void oneThatANodeReadByAnEarlierSignOrAddressIsRefused(int node) {
        PoolSettings changed = Bench.POOL.toBuilder().setReadingChanges(1).build();
        define(changed);

        assertThat(answer(node, new Offer(1, 5_000, 0).readBy(Bench.POOL)).toString())
                .contains("sign or address");
        assertThat(bench.allocations()).isEmpty();
        assertThat(answer(node, new Offer(1, -5_000, 0).readBy(changed))).isInstanceOf(Answer.Accepted.class);
    }

    /** Its station has told the master by then that it never takes effect. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aSetpointThatIsPastItsStationsDeadlineIsRefusedThoughTheDeadlineHasBeenRaised(int node) {
        define(Bench.POOL.toBuilder().setDeadlineMs(20_000).build());

        assertThat(answer(node, new Offer(1, 5_000, 4_000, 7).livingFor(4_000))).isInstanceOf(Answer.Refused.class);
        assertThat(bench.allocations()).isEmpty();
        assertThat(answer(node, new Offer(1, 5_000, 3_500, 8).livingFor(4_000))).isInstanceOf(Answer.Accepted.class);
    }

    @Test
    void soIsOneThatWasReadByASignThatTheLogHasYetToTake() {
        PoolSettings changed = Bench.POOL.toBuilder().setReadingChanges(1).build();

        assertThat(answer(0, new Offer(1, -5_000, 0).readBy(changed)).toString())
                .contains("sign or address");
        assertThat(bench.allocations()).isEmpty();
    }

    @Test
    void aLogThatHasLostItsEndTakesNoneBeforeItsLeap() {
        bench.run(2_000);
        bench.node(0).replica.awaitLeap(1_000);
        assertThat(bench.answer(0, 1, 5_000)).isInstanceOf(Answer.Refused.class);

        bench.tokenBase = 1_000;
        define(Bench.POOL.toBuilder().setLeap(1_000).build());
        assertThat(bench.answer(0, 1, 5_000)).isInstanceOf(Answer.Accepted.class);
    }

    @Test
    void norDoesItReviseATargetThatStands() {
        bench.answer(0, 1, 5_000);
        bench.run(500);
        int before = bench.allocations().size();
        bench.nodes.forEach(node -> node.replica.awaitLeap(1_000));
        bench.elect(1);
        bench.run(60_000);
        assertThat(bench.allocations()).hasSize(before);

        define(Bench.POOL.toBuilder().setLeap(1_000).build());
        assertThat(bench.answer(1, 2, 5_000)).isInstanceOf(Answer.Accepted.class);
    }

    /** Its last records may be lost, so the next that it takes must be marked as proving nothing. */
    @Test
    void norAnyRecord() {
        bench.answer(0, 1, 5_000);
        bench.answer(0, 2, 5_000);
        bench.answer(0, 3, 5_000);
        var unit = new TestLink(bench, 0, "acme").report(1);
        bench.run(1_000);
        bench.node(0).replica.awaitLeap(1_000);
        unit.report(3);
        bench.run(1_000);

        define(Bench.POOL.toBuilder().setLeap(1_000).build());
        unit.report(3);
        bench.run(1_000);

        assertThat(bench.log().stream().flatMap(entry -> entry.getDeliveries().getFirstSinceBootList().stream()))
                .containsExactly(true, true);
    }

    @Test
    void aLeapOfACatalogThatIsBehindTheLogIsNotAwaited() {
        define(Bench.POOL);
        bench.node(0).replica.awaitLeap(1_000);
        bench.node(0).replica.define(1, Bench.POOL.toBuilder().setLeap(1_000).build(), Bench.UNITS);

        assertThat(bench.answer(0, 1, 5_000)).isInstanceOf(Answer.Accepted.class);
    }

    private void define(PoolSettings settings) {
        bench.nodes.forEach(node -> node.replica.define(2, settings, Bench.UNITS));
        bench.run(2_000);
    }

    private Answer answer(int node, Offer offer) {
        var answers = new ArrayList<Answer>();
        bench.node(node).replica.offer(offer, answers::add);
        bench.run(500);
        return answers.getFirst();
    }
}
