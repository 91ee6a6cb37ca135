package tidewell.drill.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import tidewell.common.InputException;

class SizingTest {
    private static final Sizing.Machine SMALL = new Sizing.Machine(2, 24 << 10, 20_000);

    @Test
    void directLinksAreSpreadSoThatNoSimulatorRunsOutOfFiles() {
        int simulators = new Sizing(SMALL, 60_000, 60_000, 10, 3).simulators();
        assertThat(2 * 60_000 / simulators).isLessThan(19_000);
    }

    @Test
    void aSmallMachineGetsOneSimulatorForACloudFleet() {
        assertThat(new Sizing(SMALL, 60_000, 0, 3, 3).simulators()).isOne();
    }

    @Test
    void aFleetThatWouldFitOnlyIfSharedOutEvenlyIsRefused() {
        assertThatThrownBy(() -> new Sizing(new Sizing.Machine(32, 128 << 10, 20_000), 500_000, 25_201, 3, 3))
                .hasMessageContaining("ulimit -n");
    }

    @Test
    void aFleetWhoseLinksCannotFitOnTheNodesIsRefused() {
        assertThatThrownBy(() -> new Sizing(SMALL, 60_000, 60_000, 3, 3))
                .isInstanceOf(InputException.class)
                .hasMessageContaining("ulimit -n");
    }
}
