package tidewell.simulator.live;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tidewell.agent.Outcome;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.scenario.Recipe;
import tidewell.simulator.History;

class RehearsalTest {
    @Test
    void itTakesThePathsOfADrill() {
        Set<Outcome> outcomes = EnumSet.noneOf(Outcome.class);
        var history = new History() {
            int longestMillis;

            @Override
            public void command(String pool, String unit, Arrival command, long micros, Optional<Outcome> outcome) {
                outcome.ifPresent(outcomes::add);
            }

            @Override
            public void record(String pool, String unit, DeliveryRecord record) {
                longestMillis = Math.max(longestMillis, record.getInForceMs());
            }
        };
        Rehearsal.run(Recipe.parse("{units: 100, pools: 2}").generate().fleet(), history);

        assertThat(outcomes).contains(Outcome.APPLIED);
        assertThat(history.longestMillis).as("a hold that ran out").isBetween(2_500, 2_501);
    }
}
