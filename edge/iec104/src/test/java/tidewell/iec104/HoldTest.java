package tidewell.iec104;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.dispatch.host.Offer;

/** A master that sends only on a change. */
class HoldTest {
    private final FakePlant plant = new FakePlant();
    private PointTable holding;
    private Bench bench;

    @BeforeEach
    void connect(@TempDir Path folder) throws IOException {
        plant.pools = List.of(FakePlant.NORTH);
        String table = "name,object_address,hold\nsetpoint,1,yes\nheartbeat,2,\n";
        holding = PointTable.read(Files.writeString(folder.resolve("points.csv"), table));
        bench = Bench.started(plant, holding);
    }

    private List<Long> acceptedWatts() {
        return plant.accepted.stream().map(Offer::targetWatts).toList();
    }

    @Test
    void aHeldSetpointIsRepeatedEachPeriodUntilDataTransferStops() {
        bench.run(5_000);
        bench.send(Bench.setpoint(1, 5));
        bench.run(60_000);
        assertThat(acceptedWatts()).containsOnly(5_000L).hasSizeBetween(27, 31);
        bench.send(Frame.Control.STOP_ACT);
        int repeats = plant.accepted.size();
        bench.run(10_000);
        bench.send(Frame.Control.START_ACT);
        bench.run(10_000);
        assertThat(plant.accepted).as("a target that has run out stays so").hasSize(repeats);
    }

    @Test
    void aHoldGoesByThePeriodOfNow() {
        var slow = FakePlant.NORTH.settings().toBuilder().setPeriodMs(60_000);
        plant.pools = List.of(new Plant.Pool(1, slow.build()));
        bench.run(5_000);
        plant.pools = List.of(FakePlant.NORTH);
        bench.run(2_000);

        bench.send(Bench.setpoint(1, 5));
        bench.run(15_000);

        assertThat(plant.accepted).hasSizeGreaterThan(6);
    }

    @Test
    void aSetpointThatAnOrderOverridesIsOfferedOnce() {
        plant.overridden = true;

        bench.send(Bench.setpoint(1, 5));
        bench.run(1_000);

        assertThat(plant.overriddenOffers).isOne();
    }

    @Test
    void aMasterThatIsSlowWithTestFramesHoldsToo() {
        bench.answersProbes = false;
        bench.send(Bench.setpoint(1, 5));
        bench.run(14_000);
        assertThat(plant.accepted).hasSize(7);
    }

    @Test
    void aHoldFollowsANewerValueFromAnotherNodeAndOutlastsAnOutageThatTheTargetDoes() {
        bench.send(Bench.setpoint(1, 5));
        bench.run(10);
        Bench.started(plant).send(Bench.setpoint(1, 7));
        bench.run(1_000);
        plant.reachable = false;
        bench.run(8_000);
        plant.reachable = true;
        bench.run(1_000);
        assertThat(acceptedWatts()).containsExactly(5_000L, 7_000L, 7_000L);
    }

    @ParameterizedTest
    @ValueSource(ints = {3_000, 12_000, 30_000})
    void aNodeThatWakesRepeatsNothingForAMasterThatDiedMeanwhile(int pauseMillis) {
        bench.send(Bench.setpoint(1, 40));
        bench.run(1_100);
        bench.delay();
        bench.stall(pauseMillis);
        bench.run(30_000);
        assertThat(acceptedWatts()).containsExactly(40_000L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aTargetThatWasCountermandedInAnOutageDoesNotComeBack(boolean throughAnotherNode) {
        bench.send(Bench.setpoint(1, 40));
        bench.run(1_000);
        plant.reachable = false;
        (throughAnotherNode ? Bench.started(plant) : bench).send(Bench.setpoint(1, 0));
        bench.run(25_000);
        plant.reachable = true;
        bench.run(10_000);
        assertThat(acceptedWatts()).containsExactly(40_000L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1_500, 3_000, 6_000})
    void aMasterThatIsAlwaysSlowHoldsUntilItFallsSilent(int lagMillis) {
        bench.channel.close().syncUninterruptibly();
        var slow = new Bench(plant, holding);
        slow.lagMillis = lagMillis;
        slow.send(Frame.Control.START_ACT);
        slow.run(lagMillis + 100L);
        slow.send(Bench.setpoint(1, 5));
        slow.run(60_000);
        assertThat(acceptedWatts()).containsOnly(5_000L).hasSizeBetween(27, 31);
        slow.delay();
        slow.run(Link.ACKNOWLEDGEMENT_TIMEOUT_MILLIS);
        int repeats = plant.accepted.size();
        slow.run(30_000);
        assertThat(plant.accepted).hasSize(repeats);
    }

    @Test
    void aTargetThatCameOverHttpIsNotHeld() {
        bench.send(Bench.setpoint(1, 40));
        plant.judge(new Offer(2, 7_000, 0, Offer.OWN_SEQ));
        bench.run(30_000);
        assertThat(acceptedWatts()).containsExactly(40_000L, 7_000L);
    }
}
