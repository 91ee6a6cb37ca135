package tidewell.iec104;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.iec104.Frame.Control;

@Tag("slow")
class LinkTest {
    private final FakePlant plant = new FakePlant();

    @Test
    void aStandbyConnectionCarriesOnlyTestFrames() {
        var bench = new Bench(plant);
        bench.run(30_000);
        assertThat(bench.frames).containsOnly(Control.TEST_ACT);
        bench.send(Bench.setpoint(1, 5));
        assertThat(bench.channel.isOpen()).isFalse();
        assertThat(plant.accepted).isEmpty();
    }

    @Test
    void aSilentMasterIsDroppedAfterT1() {
        var bench = Bench.started(plant);
        bench.run(1_000);
        bench.answersProbes = false;
        bench.run(14_900);
        assertThat(bench.channel.isOpen()).isTrue();
        bench.run(600);
        assertThat(bench.complaints).singleElement().asString().contains("test frame was not answered");
    }

    @Test
    void atMostTwelveFramesAreUnacknowledgedAndT1EndsTheWait() {
        var bench = Bench.started(plant);
        bench.acknowledges = false;
        bench.run(14_000);
        assertThat(bench.asdus()).hasSize(12);
        assertThat(bench.channel.isOpen()).isTrue();
        bench.run(1_500);
        assertThat(bench.complaints).singleElement().asString().contains("not acknowledged");
    }

    @Test
    void aConfirmationOvertakesMeasurementsAndAFullWindowStillAcknowledges() {
        var bench = Bench.started(plant);
        bench.acknowledges = false;
        bench.run(10_000);
        bench.send(Bench.setpoint(1, 5));
        bench.run(600);
        assertThat(bench.frames).contains(new Frame.Supervisory(1));
        bench.send(new Frame.Supervisory(12));
        assertThat(bench.asdus().get(12)).isEqualTo(Bench.setpoint(1, 5).mirrored(Asdu.CONFIRMATION));
    }

    @Test
    void stoppingIsConfirmedOnlyOnceAllIsAcknowledged() {
        var bench = Bench.started(plant);
        bench.acknowledges = false;
        bench.run(300);
        int sent = bench.asdus().size();
        bench.send(Control.STOP_ACT);
        bench.run(2_000);
        assertThat(bench.frames).doesNotContain(Control.STOP_CON);
        bench.send(new Frame.Supervisory(sent));
        assertThat(bench.frames).endsWith(Control.STOP_CON);
        assertThat(bench.asdus()).hasSize(sent);
    }

    @Test
    void anAcknowledgementOnAStoppedConnectionClosesIt() {
        var bench = new Bench(plant);
        bench.send(new Frame.Supervisory(0));
        assertThat(bench.complaints).singleElement().asString().contains("data transfer was stopped");
    }

    @Test
    void frameNumbersWrap() {
        var bench = Bench.started(plant);
        IntStream.range(0, 33_000).forEach(_ -> bench.send(Bench.interrogation(99)));
        assertThat(bench.causes(Asdu.INTERROGATION)).hasSize(33_000);
        assertThat(bench.complaints).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "474554202f, starts with 0x47",
        "68020000, length 2",
        "680401001000, expects frame 8",
        "68040f000000, control field",
        "680e0200000064010600010000000014, frame 1 came in place of frame 0",
        "680e0000000032010600010001000000, must have one object of 8 bytes"
    })
    void aBrokenFrameClosesTheConnectionWithItsCause(String hex, String cause) {
        var bench = Bench.started(plant);
        bench.write(HexFormat.of().parseHex(hex));
        assertThat(bench.channel.isOpen()).isFalse();
        assertThat(bench.complaints).singleElement().asString().contains(cause);
    }

    @Test
    void mangledFramesCostAtMostTheConnectionAndNeverRaiseAnException() {
        var random = new Random(104);
        var timed = Bench.setpoint(1, 5);
        var samples = List.of(
                Bench.setpoint(1, 5),
                Bench.interrogation(Asdu.GLOBAL_ADDRESS),
                new Asdu(
                        Asdu.TIMED_SETPOINT,
                        1,
                        Asdu.ACTIVATION,
                        0,
                        1,
                        timed.objects().concat(TimeTag.encode(Instant.ofEpochSecond(1_799_999_923)))),
                new Asdu(Asdu.CLOCK_SYNCHRONISATION, 1, Asdu.ACTIVATION, 0, 7, ByteString.copyFrom(new byte[10])),
                new Asdu(Asdu.TIMED_TEST, 1, Asdu.ACTIVATION, 0, 7, ByteString.copyFrom(new byte[12])));
        int survivors = 0;
        for (int round = 0; round < 20_000; round++) {
            var bench = Bench.started(new FakePlant());
            byte[] bytes = bench.numbered(samples.get(random.nextInt(samples.size())));
            if (random.nextInt(4) == 0) {
                bytes = Arrays.copyOf(bytes, 2 + random.nextInt(40));
                bytes[1] = (byte) (bytes.length - 2);
            }
            for (int flips = random.nextInt(4); flips > 0; flips--) {
                bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            }
            int cut = random.nextInt(bytes.length);
            bench.write(Arrays.copyOfRange(bytes, 0, cut));
            bench.write(Arrays.copyOfRange(bytes, cut, bytes.length));
            assertThat(bench.complaints)
                    .as(HexFormat.of().formatHex(bytes))
                    .noneMatch(complaint -> complaint.contains("Exception"));
            survivors += bench.channel.isOpen() ? 1 : 0;
            bench.channel.finishAndReleaseAll();
        }
        assertThat(survivors).as("many must get past the framing").isBetween(5_000, 15_000);
    }
}
