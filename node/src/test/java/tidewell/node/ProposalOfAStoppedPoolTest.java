package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidewell.desk.fleet.PoolsCommand;
import tidewell.desk.fleet.ScheduleCommand;

@Timeout(120)
@Tag("slow")
class ProposalOfAStoppedPoolTest extends BackupFixture {
    /** A stopped pool follows no schedule, so whoever trades on its proposal is left with that energy. */
    @Test
    void theDeskIsToldOfTheStop() throws Exception {
        apply("pools", "pool,sold_kw\na,10\n");
        apply("units", UNITS + units("a", 0, 2));
        var units = new LiveUnits("a", List.of(cluster.mqttPort(0)));
        try {
            List.of("a-0", "a-1").forEach(units::add);
            Eventually.holds(
                    "it has a proposal",
                    () -> read("/v1/schedule/proposal?csv=true").contains("\na,"));
            succeed(new PoolsCommand(), "stop", "a", "--reason", "smoke");
            Eventually.holds(
                    "the overview has the order", () -> read("/v1/overview").contains("the pool is stopped"));

            assertThat(run(new ScheduleCommand(), "propose").text()).contains("stopped");
        } finally {
            units.close();
        }
    }
}
