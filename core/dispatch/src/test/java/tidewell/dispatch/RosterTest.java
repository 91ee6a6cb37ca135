package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidewell.protocol.log.Enrolment;
import tidewell.protocol.log.Unit;

class RosterTest {
    private static final int UNITS = 25_000;

    private final Roster roster = new Roster();

    @Test
    void aStepOfAnotherLeaderInBetweenIsMadeGood() {
        Enrolment wanted = wanted(2, "u", "Birch");
        stepToward(wanted);
        stepToward(wanted(1, "u", "Ash"));
        for (int step = 0; step < 3; step++) {
            stepToward(wanted);
        }

        assertThat(roster.version()).isEqualTo(2);
        assertThat(IntStream.range(0, UNITS).mapToObj(roster::unit).toList()).isEqualTo(wanted.getUnitsList());
    }

    @Test
    void aSlotThatIsGivenToAnotherUnitMeanwhileIsDisputed() {
        Enrolment wanted = wanted(2, "u", "Ash");
        stepToward(wanted);
        assertThat(roster.disputes(wanted, _ -> 0)).isFalse();

        stepToward(wanted(1, "other", "Ash"));
        assertThat(roster.disputes(wanted, _ -> 0)).isTrue();

        stepToward(wanted);
        assertThat(roster.disputes(wanted, _ -> 0)).isFalse();
    }

    private void stepToward(Enrolment wanted) {
        roster.apply(roster.stepToward(wanted, 0).orElseThrow());
    }

    private static Enrolment wanted(long version, String prefix, String maker) {
        var wanted = Enrolment.newBuilder().setVersion(version).setSettings(Bench.POOL);
        for (int slot = 0; slot < UNITS; slot++) {
            wanted.addUnits(
                    Unit.newBuilder().setSlot(slot).setName(prefix + slot).setMaker(maker));
        }
        return wanted.build();
    }
}
