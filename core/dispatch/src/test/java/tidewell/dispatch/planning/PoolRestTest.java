package tidewell.dispatch.planning;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.dispatch.Bench;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Entry;

class PoolRestTest {
    private final Bench bench = new Bench(Bench.POOL);

    @ParameterizedTest
    @ValueSource(ints = {0, 2_000})
    void aPoolSaysThatItIsAtRestOnlyOnceItRevisesNoMore(int opposedWatts) {
        assertThat(bench.node(0).status().atRest()).isTrue();
        bench.answer(0, 1, 50_000);
        bench.nodes.forEach(node -> node.planner.heldWatts = opposedWatts);

        int seconds = 0;
        while (!bench.node(0).status().atRest()) {
            reviseFor(1_000);
            assertThat(++seconds).isLessThan(60);
        }
        long atRest = revisions();
        reviseFor(20_000);

        assertThat(revisions()).isEqualTo(atRest);
        assertThat(seconds).isEqualTo(opposedWatts == 0 ? 23 : 46);
    }

    @Test
    void eachUnitThatHadALoadGetsOneLastZeroWhoseRecordHasItsFall() {
        bench.answer(0, 1, 50_000);
        bench.run(30_000);
        bench.elect(1);
        bench.run(10_000);

        assertThat(bench.allocations())
                .map(Allocation::getSetpoints)
                .filteredOn(commands -> commands.getSlotsCount() > 0 && commands.getHoldMs(0) > 8_000)
                .singleElement()
                .satisfies(zeros -> {
                    assertThat(zeros.getSlotsList()).containsExactly(0);
                    assertThat(zeros.getWattsList()).containsExactly(0);
                });
    }

    private void reviseFor(int millis) {
        bench.nodes.forEach(node -> node.planner.revisionsDue = 1);
        bench.run(millis);
    }

    private long revisions() {
        return bench.log().stream().filter(Entry::hasAllocation).count();
    }
}
