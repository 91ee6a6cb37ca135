package tidewell.agent;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidewell.protocol.unit.Admission;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.ShardHolders;
import tidewell.protocol.unit.Welcome;

class DirectUnitTest {
    private final DirectUnit unit = new DirectUnit("u1", new Idle(), new MemoryJournal(8), () -> 0);

    @Test
    void onlyARefusalInANewerLayoutTakesItsSlotAway() {
        welcome(5, Admission.newBuilder().setSlot(7));
        welcome(5, Admission.newBuilder().setRefusal("from a replica that is behind"));
        assertThat(unit.report().orElseThrow().getReports(0).getSlot()).isEqualTo(7);

        welcome(8_640_000, Admission.newBuilder().setRefusal("from a restored pool"));
        assertThat(unit.report()).isEmpty();

        welcome(8_640_000, Admission.newBuilder().setSlot(3));
        assertThat(unit.report().orElseThrow().getReports(0).getSlot()).isEqualTo(3);
    }

    @Test
    void aLateWelcomeOfAnOlderLayoutChangesNeitherItsSlotNorItsVersion() {
        welcome(8_640_000, Admission.newBuilder().setSlot(3));
        welcome(5, Admission.newBuilder().setSlot(7));

        assertThat(unit.report().orElseThrow().getReports(0).getSlot()).isEqualTo(3);
        assertThat(unit.report().orElseThrow().getSlotsVersion()).isEqualTo(8_640_000);
    }

    private void welcome(long layoutVersion, Admission.Builder admission) {
        var welcome = Welcome.newBuilder()
                .setLayoutVersion(layoutVersion)
                .addShards(ShardHolders.newBuilder().addAddresses("holder:1883"))
                .addUnits(admission.setUnit("u1"));
        unit.receive(Downlink.newBuilder().setWelcome(welcome).build());
    }

    private static final class Idle implements Inverter {
        @Override
        public void steer(int setpointWatts) {}

        @Override
        public double deliveredJoules() {
            return 0;
        }

        @Override
        public void read(Report.Builder report) {}
    }
}
