package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidewell.planner.model.Outlook;
import tidewell.protocol.log.Notice;

class BoundsOfTheNamedTargetTest {
    private static final long FIRST_WATTS = 80_000;
    private static final long NEXT_WATTS = 20_000;

    /** Power stands on the first target, unproved, when the next one comes. A planner sizes its doubt against the newest. */
    @Test
    void aWarningHasNotTheSizeOfTheTargetAfterIt() {
        var bench = new Bench();
        bench.nodes.forEach(node -> node.planner.outlook = new Outlook.Open());
        bench.answer(0, 1, FIRST_WATTS);
        bench.run(2_000);
        bench.answer(0, 2, NEXT_WATTS);
        bench.nodes.forEach(
                node -> node.planner.lapse = new Outlook.Unconfirmed(NEXT_WATTS - FIRST_WATTS, "off track"));
        bench.run(1_000);

        assertThat(bench.heard)
                .filteredOn(notice -> notice.getEpoch() == 1)
                .extracting(Notice::getWatts)
                .as("what the first target is said to lack")
                .doesNotContain(NEXT_WATTS - FIRST_WATTS);
    }
}
