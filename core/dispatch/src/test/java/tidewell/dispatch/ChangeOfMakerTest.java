package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.state.PoolState;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Admission;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.Reports;

/** Unit 0 goes from acme to volta after epoch 2, and acme's cloud goes on reporting it. */
class ChangeOfMakerTest {
    private final Bench bench = new Bench();
    private final TestLink former = new TestLink(bench, 1, "acme");
    private final TestLink present = new TestLink(bench, 1, "volta");

    @BeforeEach
    void changeTheMaker() {
        bench.answer(0, 1, 5_000);
        bench.answer(0, 2, 5_000);
        Unit unit = Bench.UNITS.getFirst();
        var units = List.of(
                unit.toBuilder().setMaker("volta").build(),
                Bench.UNITS.get(1),
                unit.toBuilder().setSlot(2).setName("u2").build());
        bench.nodes.forEach(node -> node.replica.define(2, Bench.POOL, units));
        bench.run(500);
        bench.answer(0, 3, 5_000);
    }

    @Test
    void theFormerMakersOtherUnitsAreHeardAndTheChangedOneIsNot() {
        var batch = Reports.newBuilder().setCloud("acme");
        List.of(0, 1, 2)
                .forEach(slot ->
                        batch.addReportsBuilder().setSlot(slot).setBootId(7).setClockMs(1));

        bench.node(1)
                .replica
                .reports(former, batch.build().toByteString(), bench.node(1).nowMillis());
        bench.run(400);

        assertThat(former.rejections).isEmpty();
        assertThat(bench.node(0).planner.heard).extracting(Report::getSlot).containsExactly(2);
    }

    @Test
    void itHandsInTheRecordsOfItsTimeOnceAndNoLaterOnes() {
        former.report(1, 2, 3);
        bench.run(1);
        former.report(1, 2, 3);
        assertThat(former.receiptEpochs()).isEmpty();
        bench.run(1_000);

        assertThat(former.report(1, 2, 3).receiptEpochs()).containsExactly(2L);
        bench.run(1_000);
        assertThat(storedEpochs()).containsExactly(1L, 2L);
        assertThat(former.rejections).isEmpty();
    }

    @Test
    void itIsToldTheSlotAgainAfterARestart() {
        bench.node(1)
                .replica
                .hello(former, Hello.newBuilder().addUnits("u0").addUnits("u1").build());

        assertThat(former.sent.getLast().getWelcome().getUnitsList())
                .extracting(Admission::hasSlot)
                .containsExactly(true, false);
    }

    @Test
    void theNewMakersRecordsDoNotPassForThem() {
        present.report(3);
        bench.run(1_000);

        assertThat(former.report(1, 2).receiptEpochs()).isEmpty();
        bench.run(1_000);
        present.report(1, 2, 3);
        bench.run(1_000);

        assertThat(storedEpochs()).containsExactly(3L, 1L, 2L);
        assertThat(former.report(1, 2).receiptEpochs()).containsExactly(2L);
    }

    /** A command would carry the other maker's receipt, and the cloud would forget its backlog. */
    @Test
    void aMakerThatGetsTheUnitBackIsHeardOnlyOnceItsOldRecordsAreIn() {
        present.report(3);
        bench.run(1_000);
        bench.nodes.forEach(node -> node.replica.define(3, Bench.POOL, Bench.UNITS));
        bench.run(500);
        bench.node(0).planner.heard.clear();

        former.report(1, 2);
        bench.run(1_000);
        assertThat(bench.node(0).planner.heard).isEmpty();

        assertThat(former.report(1, 2).receiptEpochs()).containsExactly(2L);
        former.report();
        bench.run(400);
        assertThat(storedEpochs()).containsExactly(3L, 1L, 2L);
        assertThat(bench.node(0).planner.heard).hasSize(1);
    }

    @Test
    void aSnapshotKeepsWhatIsOwed() {
        former.report(1);
        present.report(3);
        bench.run(1_000);
        var logged = new PoolState();
        bench.log().forEach(entry -> logged.apply(entry, logged::apply));
        var restored = new PoolState();

        restored.restore(logged.snapshot(), restored::apply);

        assertThat(restored.storedThrough(0, Stamp.of(2, 0))).isEqualTo(Stamp.of(1, 0));
        assertThat(restored.storedThrough(0, Stamp.of(3, 0))).isEqualTo(Stamp.of(3, 0));
    }

    private List<Long> storedEpochs() {
        return bench.log().stream()
                .flatMap(entry -> entry.getDeliveries().getStampsList().stream())
                .map(Stamp::epoch)
                .toList();
    }
}
