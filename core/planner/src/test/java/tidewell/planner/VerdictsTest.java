package tidewell.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.Aim;
import tidewell.protocol.Pools;

class VerdictsTest {
    /** As the sum of a pool's shards is while one of them has a new leader. */
    @ParameterizedTest
    @ValueSource(ints = {0, 8})
    void aProofThatBeginsAfterTheDeadlineRulesNothingOut(int ticks) {
        var verdicts = new Verdicts();
        verdicts.aim(Pools.defaults("north", 100_000), 1, new Aim(40_000, 0), 0);
        var ample = new Aggregate.Side(100_000, 100_000, 100_000, 0, 0, 100_000, 100_000);
        var sums = new Aggregate(ample, ample, 0, List.of(20_000L), 0, 0);

        Outlook outlook = verdicts.outlook(1, 8_000, true, Proof.atRest(6_000, ticks), sums);

        assertThat(outlook).isInstanceOf(Outlook.Unconfirmed.class);
    }

    /** Until its deadline, the corridor reaches back to where power is. */
    @ParameterizedTest
    @CsvSource({"90000, true", "500000, false"})
    void noMetersAreAwaitedForATargetBeyondAllUnits(long targetWatts, boolean awaited) {
        var verdicts = new Verdicts();
        var pool = Pools.defaults("north", 100_000);
        verdicts.aim(pool, 1, new Aim(targetWatts, 0), 0);
        var side = new Aggregate.Side(100_000, 100_000, 100_000, 0, 0, 100_000, 100_000);
        var sums = new Aggregate(side, side, 0, List.of(80_000L), 0, 0);

        Standing standing = verdicts.standing(pool, 3_400, Proof.atRest(-2_000, 3_000 / Proof.TICK_MILLIS + 4), sums);

        assertThat(standing.otherwise())
                .isInstanceOfSatisfying(
                        Outlook.Unconfirmed.class,
                        doubt -> assertThat(doubt.awaitingMeters()).isEqualTo(awaited));
    }
}
