package tidewell.dispatch.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.Bench;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Enrolment;
import tidewell.protocol.log.Shard;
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

    @Test
    void aHandoverGoesOnWithinAVersionAndEnrolsEveryUnit() {
        Enrolment released = ofHeir(wanted(5, "u", "Ash"), Shard.Stage.RELEASED);
        Enrolment owning = ofHeir(wanted(5, "u", "Birch"), Shard.Stage.OWNING);
        for (Enrolment wanted : List.of(released, released, released, owning)) {
            stepToward(wanted);
        }
        assertThat(roster.version()).isLessThan(5);
        assertThat(roster.stepToward(released, 0)).isEmpty();

        stepToward(owning);
        stepToward(owning);
        assertThat(roster.version()).isEqualTo(5);
        assertThat(IntStream.range(0, UNITS).mapToObj(roster::unit).toList()).isEqualTo(owning.getUnitsList());
        assertThat(roster.stepToward(owning, 0)).isEmpty();
    }

    @Test
    void noLaterVersionOpensAClosedHeirOrClosesItAtAnotherEpoch() {
        stepToward(ofParent(5, Shard.Stage.RELEASED, 0));
        stepToward(ofParent(5, Shard.Stage.CLOSED, 7));

        assertThat(roster.stepToward(ofParent(6, Shard.Stage.RELEASED, 0), 0)).isEmpty();
        assertThat(roster.stepToward(ofParent(6, Shard.Stage.CLOSED, 9), 0)).isEmpty();
        assertThat(roster.stepToward(ofParent(6, Shard.Stage.CLOSED, 7), 0)).isPresent();
    }

    private static Shard.Builder heir(Shard.Stage stage) {
        return Shard.newBuilder().setModulus(2).setParent(Shards.NONE).setStage(stage);
    }

    private static Enrolment ofHeir(Enrolment units, Shard.Stage stage) {
        return units.toBuilder()
                .setSettings(Bench.POOL.toBuilder().setName("p~0").setShard(heir(stage)))
                .build();
    }

    private static Enrolment ofParent(long version, Shard.Stage stage, long afterEpoch) {
        return Enrolment.newBuilder()
                .setVersion(version)
                .setSettings(Bench.POOL.toBuilder().addShards(heir(stage).setAfterEpoch(afterEpoch)))
                .build();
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
