package tidewell.drill.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.scenario.Event;
import tidewell.scenario.NodeFault;
import tidewell.scenario.Scenario;

class CampaignTest {
    private static Scenario draw(long seed, int replicas) {
        return new Plot(seed, replicas, List.of(Plot.Episode.values()))
                .recipe()
                .with("units", 120)
                .generate();
    }

    private static Fault fault(int node, long startMicros, long endMicros) {
        return new Fault("kill", "", node, startMicros, endMicros);
    }

    @Test
    void aSeedAlwaysGivesTheSameFaults() {
        assertThat(draw(4, 3).events())
                .isEqualTo(draw(4, 3).events())
                .isNotEqualTo(draw(5, 3).events());
    }

    @Test
    void aDiskIsDamagedOnlyWhileNothingElseIsWrong() {
        for (long seed = 0; seed < 20; seed++) {
            Scenario scenario = draw(seed, seed % 2 == 0 ? 3 : 5);
            List<Event.OnNodes> events = scenario.nodeEvents();
            assertThat(events)
                    .filteredOn(
                            event -> event.fault() instanceof NodeFault.Kill kill && kill.disk() != NodeFault.Disk.KEPT)
                    .hasSize(4 + scenario.nodes())
                    .allSatisfy(damage -> assertThat(events)
                            .filteredOn(other -> other.atSeconds() < damage.endSeconds() + 8
                                    && damage.atSeconds() < other.endSeconds() + 5)
                            .containsExactly(damage));
        }
    }

    @Test
    void aMajorityReturnsWithTheFirstNodeThatCompletesIt() {
        List<Incident> incidents = Incident.group(List.of(fault(0, 10, 50), fault(1, 20, 30), fault(2, 60, 70)));
        assertThat(incidents).hasSize(2);
        assertThat(incidents.getFirst().majorityReturnMicros(3)).hasValue(30);
        assertThat(incidents.getFirst().majorityReturnMicros(5)).isEmpty();
        assertThat(incidents.getLast().majorityReturnMicros(3)).isEmpty();
    }
}
