package tidewell.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteBudgetTest {
    private static final int DAY_SECONDS = 86_400;

    @ParameterizedTest
    @ValueSource(ints = {12, 96, 1_440})
    void aWriterThatLoadsAndReleasesWheneverItMayUsesNearlyAllOfADayAndNeverMore(int perDay) {
        var budget = new WriteBudget(perDay);
        List<Integer> writes = new ArrayList<>();
        for (int second = 0; second < 3 * DAY_SECONDS; second++) {
            if (writes.size() % 2 == 1 || budget.waitSeconds(second) == 0) {
                budget.spend(second);
                writes.add(second);
            }
        }

        for (int first = 0; first + perDay < writes.size(); first++) {
            assertThat(writes.get(first + perDay) - writes.get(first)).isGreaterThanOrEqualTo(DAY_SECONDS);
        }
        assertThat(writes.stream().filter(second -> second < DAY_SECONDS)).hasSizeGreaterThanOrEqualTo(perDay - 2);
    }

    @Test
    void noLimitNeverWaits() {
        var budget = new WriteBudget(0);
        for (int write = 0; write < 100; write++) {
            budget.spend(1);
        }

        assertThat(budget.waitSeconds(1)).isZero();
    }
}
