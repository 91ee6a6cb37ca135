package tidewell.drill.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import tidewell.common.InputException;

class HeapsTest {
    private static Sizing sixNodes(int units, int memoryGib) {
        return new Sizing(new Sizing.Machine(32, memoryGib << 10, 20_000), units, 0, 6, 3);
    }

    @Test
    void allProcessesTogetherFitTheMachine() {
        Sizing sizing = sixNodes(3_000_000, 126);
        Heaps heaps = Heaps.of(sizing);

        long nodesMib = 6 * (heaps.nodeMib() + Heaps.BESIDE_HEAP_MIB);
        long simulatorsMib = sizing.simulators() * (heaps.simulatorYoungMib() + Heaps.BASE_MIB + Heaps.BESIDE_HEAP_MIB);

        assertThat(nodesMib + simulatorsMib).isBetween(90L << 10, 115L << 10);
    }

    @Test
    void noHeapOutgrowsShortReferences() {
        assertThat(Heaps.of(sixNodes(3_000_000, 1_024)).nodeMib()).isBetween(30L << 10, 31L << 10);
    }

    @Test
    void aFleetThatCannotFitIsRefused() {
        assertThatThrownBy(() -> Heaps.of(sixNodes(3_000_000, 64)))
                .isInstanceOf(InputException.class)
                .hasMessageContaining("this machine has 64");
    }

    @Test
    void aSmallFleetRunsOnASmallMachine() {
        assertThat(Heaps.of(sixNodes(3_000, 2)).nodeMib()).isGreaterThan(Heaps.BASE_MIB);
    }
}
