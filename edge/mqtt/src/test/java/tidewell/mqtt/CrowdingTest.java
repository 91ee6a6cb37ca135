package tidewell.mqtt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.Reports;

/** What large and unfinished packets can cost. */
class CrowdingTest {
    @Test
    void unfinishedPacketsGiveWayToAClientThatFinishesItsOwn() {
        var host = new Bench();
        var server = new Server(host, host::nowMillis, 100_000);
        String packet = Bench.packet("30", Bench.REPORTS + "00" + ("1a0909" + "11".repeat(8)).repeat(900));
        String start = packet.substring(0, packet.length() - 2);
        var healthy = client(server);
        var stalled = new ArrayList<Bench>();
        for (int round = 0; round < 50; round++) {
            healthy.send(start);
            stalled.add(client(server));
            stalled.getLast().send(start);
            healthy.send("11");
            host.stall(10);
        }
        assertThat(host.heard).hasSize(50);
        assertThat(stalled).filteredOn(client -> client.channel.isOpen()).hasSizeBetween(1, 10);
        assertThat(host.complaints).isNotEmpty().allMatch(reason -> reason.contains("left a packet unfinished"));
    }

    private static Bench client(Server server) {
        var client = new Bench(_ -> server);
        client.send(Bench.packet("10", Bench.text("MQTT") + "0502000a00" + Bench.text("")));
        return client;
    }

    @Test
    void aLargeHelloComesAsSmallOnesWithEveryName() throws IOException {
        List<String> names =
                IntStream.range(0, 300_000).mapToObj(i -> "unit" + i).toList();
        var heard = new ArrayList<String>();
        for (ByteString piece :
                Pieces.HELLO.of(Hello.newBuilder().addAllUnits(names).build().toByteString())) {
            List<String> some = Hello.parseFrom(piece).getUnitsList();
            assertThat(some).hasSizeBetween(1, 4_096);
            heard.addAll(some);
        }
        assertThat(heard).isEqualTo(names);
    }

    @Test
    void aLargeUnknownFieldIsLeftOutAndNotRefused() throws IOException {
        var hello = Hello.newBuilder().addUnits("u1").build();
        var field = UnknownFieldSet.Field.newBuilder().addLengthDelimited(ByteString.copyFrom(new byte[15 << 10]));
        var newer = hello.toBuilder()
                .setUnknownFields(
                        UnknownFieldSet.newBuilder().addField(15, field.build()).build());

        assertThat(Pieces.HELLO.of(newer.build().toByteString())).containsExactly(hello.toByteString());
    }

    @Test
    void moreEntriesThanAPacketHasRoomForRealOnesAreRefused() {
        var hello = Hello.newBuilder()
                .addAllUnits(Collections.nCopies(Pieces.MAX_ENTRIES + 1, ""))
                .build();
        assertThatThrownBy(() -> Pieces.HELLO.of(hello.toByteString())).hasMessageContaining("400000 entries");
    }

    @Test
    void anImpossibleReportIsLeftOutAndItsNeighboursAreKept() throws IOException {
        var sound = Report.newBuilder().setBootId(1).build();
        var huge = sound.toBuilder().addAllRecords(Collections.nCopies(100_000, DeliveryRecord.getDefaultInstance()));
        var batch = Reports.newBuilder().setSlotsVersion(3).addReports(sound);
        var pieces = Pieces.REPORTS.of(batch.clone()
                .addReports(huge)
                .addReports(Report.getDefaultInstance())
                .build()
                .toByteString());
        assertThat(pieces).hasSize(1);
        assertThat(Reports.parseFrom(pieces.getFirst())).isEqualTo(batch.build());
    }
}
