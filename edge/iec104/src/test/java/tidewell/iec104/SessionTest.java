package tidewell.iec104;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.dispatch.status.Condition;
import tidewell.dispatch.wire.Alarm;
import tidewell.protocol.Pools;

class SessionTest {
    private static final int NEGATIVE = 0x40;

    private final FakePlant plant = new FakePlant();
    private final Bench bench = Bench.started(plant);

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "calling off an interrogation, 100, 8, 1, 00000014, 9",
        "a group interrogation, 100, 6, 1, 00000015, 7",
        "an interrogation of an object, 100, 6, 1, 01000014, 47",
        "calling off a clock synchronisation, 103, 8, 1, 00000000000000000000, 45",
        "a test command to all, 107, 6, 65535, 000000000000000000000000, 46",
        "a spontaneous setpoint, 50, 3, 1, 0100000000000000, 45",
        "a read, 102, 5, 1, 650000, 44"
    })
    void aCommandIsRefusedWithTheStandardsCause(
            String what, int type, int cause, int commonAddress, String object, int answer) {
        var command = new Asdu(type, 1, cause, 9, commonAddress, ByteString.fromHex(object));
        bench.send(command);
        assertThat(bench.asdus()).containsExactly(command.mirrored(answer | NEGATIVE));
    }

    @Test
    void aMasterThatSendsAndNeverAcknowledgesMayQueueOnlyWhatItsPoolsNeed() {
        var flooding = Bench.started(plant);
        flooding.acknowledges = false;
        for (int i = 0; i < 2_000; i++) {
            flooding.send(Bench.interrogation(999));
        }
        assertThat(flooding.channel.isOpen()).isFalse();
    }

    @Test
    void theInterrogationOfThousandsOfPoolsMayWait() {
        plant.pools = IntStream.rangeClosed(1, 3_000)
                .mapToObj(address -> new Plant.Pool(address, Pools.defaults("p" + address, 1_000)))
                .toList();
        var slow = Bench.started(plant);
        slow.acknowledges = false;
        slow.send(Bench.interrogation(Asdu.GLOBAL_ADDRESS));
        slow.run(100);
        assertThat(slow.channel.isOpen()).isTrue();
    }

    @Test
    void aChangeThatAnInterrogationFindsIsStillSentWithItsTime() {
        bench.run(300);
        bench.frames.clear();
        plant.isShort = true;
        bench.send(Bench.interrogation(1));
        assertThat(bench.asdus())
                .extracting(Asdu::type)
                .containsExactly(
                        Asdu.INTERROGATION,
                        Asdu.TIMED_SINGLE_POINT,
                        Asdu.TIMED_MEASUREMENT,
                        Asdu.SINGLE_POINT,
                        Asdu.MEASUREMENT,
                        Asdu.INTERROGATION);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aWarningLeavesAtOnceEvenBehindAReadThatMissedIt(boolean reading) {
        bench.run(300);
        var reply = new CompletableFuture<Boolean>();
        if (reading) {
            plant.reply = reply;
            bench.run(200);
        }
        bench.frames.clear();
        plant.isShort = true;
        plant.warned.accept("north");
        reply.complete(true);
        bench.run(10);
        assertThat(bench.causes(Asdu.TIMED_SINGLE_POINT)).containsExactly(Asdu.SPONTANEOUS);
    }

    @Test
    void aTargetThatAwaitsMetersIsUnconfirmedAndMarked() {
        assertPointsThatChange(() -> plant.awaitingMeters = true, 203, 206);
    }

    @Test
    void anAlarmAndItsSeverityHavePointsOfTheirOwn() {
        assertPointsThatChange(() -> plant.alarm = Optional.of(Alarm.Severity.WARNING), 207);
        assertPointsThatChange(() -> plant.alarm = Optional.of(Alarm.Severity.CRITICAL), 208);
        assertPointsThatChange(() -> plant.alarm = Optional.empty(), 207, 208);
    }

    @Test
    void soHaveTheControlRoomsOrders() {
        assertPointsThatChange(() -> plant.condition = Condition.STOPPED, 209);
        assertPointsThatChange(() -> plant.condition = Condition.MANUAL, 209, 210);
    }

    private void assertPointsThatChange(Runnable change, Integer... addresses) {
        bench.run(300);
        bench.frames.clear();
        change.run();
        bench.run(300);
        int objectBytes = Asdu.ADDRESS_BYTES + 1 + TimeTag.BYTES;
        assertThat(bench.asdus())
                .filteredOn(asdu -> asdu.type() == Asdu.TIMED_SINGLE_POINT && asdu.commonAddress() == 1)
                .singleElement()
                .satisfies(asdu -> assertThat(IntStream.range(0, asdu.qualifier())
                                .map(i -> Byte.toUnsignedInt(asdu.objects().byteAt(i * objectBytes))))
                        .containsExactly(addresses));
    }

    @ParameterizedTest
    @CsvSource({"30, 30, true", "-30, -30, true", "30, 0, true", "30, 15, false", "30, -30, false", "0, 30, false"})
    void afterAStepOfMostClocksATimeTagMayShowTheirTimeOrTheRecords(int stepSeconds, int tagSeconds, boolean taken) {
        bench.run(300);
        bench.leap = Duration.ofSeconds(stepSeconds);
        ByteString tag = TimeTag.encode(Instant.ofEpochSecond(bench.wallSeconds() + tagSeconds));
        int type = Coding.of(Asdu.SETPOINT).orElseThrow().timedType;

        bench.send(new Asdu(
                type, 1, Asdu.ACTIVATION, 0, 1, Bench.setpoint(1, 5).objects().concat(tag)));
        bench.run(300);

        assertThat(bench.causes(type)).startsWith(Asdu.CONFIRMATION | (taken ? 0 : NEGATIVE));
    }

    @Test
    void aPoolThatMovesIsInvalidAtItsOldAddressAndWholeAtItsNewOne() {
        bench.run(300);
        bench.frames.clear();
        plant.pools = List.of(new Plant.Pool(2, FakePlant.NORTH.settings()), FakePlant.SOUTH);
        bench.run(300);
        assertThat(qualities(1)).hasSize(16).containsOnly(0x80);
        assertThat(qualities(2)).hasSize(16).contains(0);
    }

    @Test
    void aLateReadOfAPoolThatHasMovedLeavesItsSuccessorsValuesAlone() {
        bench.run(300);
        var lateReply = new CompletableFuture<Boolean>();
        plant.reply = lateReply;
        bench.run(300);
        plant.reply = CompletableFuture.completedFuture(true);
        plant.pools = List.of(new Plant.Pool(1, FakePlant.SOUTH.settings()));
        bench.run(300);
        bench.frames.clear();
        lateReply.complete(true);
        bench.run(300);
        assertThat(qualities(1)).doesNotContain(0x80);
        assertThat(qualities(7)).isEmpty();
    }

    @Test
    void anInterrogationEndsEvenIfItsPoolMovesMeanwhile() {
        plant.reply = new CompletableFuture<>();
        bench.send(Bench.interrogation(1));
        plant.pools = List.of(FakePlant.SOUTH);
        bench.run(300);
        plant.reply.complete(true);
        bench.run(300);
        assertThat(bench.causes(Asdu.INTERROGATION)).containsExactly(Asdu.CONFIRMATION, Asdu.TERMINATION);
    }

    @Test
    void theValuesOfAPoolWithNoCoordinatorAreNotTopical() {
        plant.ready = false;
        bench.run(300);
        assertThat(qualities(1))
                .containsOnly(0x40, 0x80)
                .filteredOn(quality -> quality == 0x40)
                .hasSize(15);
    }

    /** The first three measurements are delivery, power and baseline. */
    @ParameterizedTest
    @CsvSource({"97, 0, 0", "72, 0, 0x40", "0, 0x80, 0x80"})
    void sumsOfMetersThatLackManyUnitsAreFlagged(int answering, int ofDelivery, int ofPowerAndBaseline) {
        plant.answering = answering;
        bench.run(300);
        assertThat(qualities(1)).startsWith(ofDelivery, ofPowerAndBaseline, ofPowerAndBaseline);
    }

    @Test
    void sumsOfMetersThatMayLackABandOfPowerAreFlagged() {
        plant.lacksPower = true;
        bench.run(300);
        assertThat(qualities(1)).startsWith(0x40, 0x40, 0x40);
    }

    private List<Integer> qualities(int commonAddress) {
        int objectBytes = Asdu.ADDRESS_BYTES + Float.BYTES + 1 + TimeTag.BYTES;
        return bench.asdus().stream()
                .filter(asdu -> asdu.type() == Asdu.TIMED_MEASUREMENT && asdu.commonAddress() == commonAddress)
                .flatMap(asdu -> IntStream.range(0, asdu.qualifier())
                        .mapToObj(i -> Byte.toUnsignedInt(
                                asdu.objects().byteAt(i * objectBytes + Asdu.ADDRESS_BYTES + Float.BYTES))))
                .toList();
    }
}
