package tidewell.planner.survey;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.planner.estimate.Makers;

class CommandsTest {
    @Test
    void noHoldIsLongerThanTenSeconds() {
        var commands = new Commands();
        commands.add(0, 1_000, 10.17);
        commands.add(1, 1_000, 3.254);
        commands.add(2, 0, 0);

        assertThat(commands.take(1_500, new UnitTable(List.of(), new Makers()), 1)
                        .getHoldMsList())
                .containsExactly(10_000, 3_250, 50);
    }
}
