package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidewell.protocol.log.Enrolment;

class RosterTest {
    @Test
    void aSlotIsNeverGivenToASecondUnit() {
        var logged = Enrolment.newBuilder()
                .setVersion(1)
                .setSettings(Bench.POOL)
                .addAllUnits(Bench.UNITS)
                .build();
        var roster = new Roster();
        roster.apply(logged);
        var wanted = logged.toBuilder().setVersion(2);

        wanted.getUnitsBuilder(1).setMaker("another");
        assertThat(roster.stepToward(wanted.build())).isPresent();

        wanted.getUnitsBuilder(1).setName("another");
        assertThat(roster.stepToward(wanted.build())).isEmpty();
        assertThat(roster.disputedSlot(wanted.build())).contains(1);
    }
}
