package tidewell.mqtt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.Reports;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;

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

    @Test
    void aMakersPoolsTakeHalfOfWhatIsKeptForClientsAtMostAndAreGivenBack() {
        var host = new Bench();
        var server = new Server(host, host::nowMillis, 1_500_000);
        host.identity = maker("greedy");
        List<Bench> greedy =
                Stream.generate(() -> naming(client(server), 400)).limit(10).toList();

        assertThat(host.outlets).hasSize(2 * 400 + Collections.frequency(host.heard, "closed"));
        assertThat(host.complaints).hasSize(8).allMatch(reason -> reason.contains("share of the node's memory"));

        host.complaints.clear();
        host.identity = maker("other");
        naming(client(server), 400);
        greedy.forEach(client -> client.channel.finishAndReleaseAll());
        host.identity = maker("greedy");
        naming(client(server), 700);
        assertThat(host.complaints).isEmpty();
    }

    @Test
    void allUnitsTogetherHaveOneShare() {
        var host = new Bench();
        var server = new Server(host, host::nowMillis, 100_000);
        for (int unit = 0; unit < 100; unit++) {
            host.identity = new Identity(Role.UNIT, "u" + unit, Set.of());
            naming(client(server), 4);
        }

        assertThat(host.complaints).hasSizeBetween(45, 55);
        assertThat(naming(client(server), 1).channel.isOpen()).isTrue();
    }

    @Test
    void namesThatADeviceInventsLeaveItsBridgeItsPools() {
        var host = new Bench();
        Bench bridge = naming(bridge(host), 2 * Allowance.CLOUD.maxPools());

        bridge.send(Bench.packet("30", Bench.REPORTS + "00abcd"));

        assertThat(host.heard).endsWith("closed", "abcd");
    }

    @Test
    void aMessageThatIsTooLargeLeavesItsBridgeUp() {
        var host = new Bench();
        Bench bridge = bridge(host);
        String properties = ("26" + Bench.text("log") + Bench.text("x".repeat(60_000))).repeat(3);
        String huge = Bench.packet("30", Bench.REPORTS + "00".repeat(Allowance.CLOUD.maxPacketBytes()));

        bridge.send(Bench.packet("30", Bench.packet(Bench.REPORTS, properties)) + huge.substring(0, 100));
        bridge.send(huge.substring(100) + Bench.packet("30", Bench.REPORTS + "00abcd"));

        assertThat(host.heard).containsExactly("abcd");
    }

    private static Identity maker(String name) {
        return new Identity(Role.MAKER, name, Set.of());
    }

    private static Bench bridge(Bench host) {
        host.identity = maker("acme");
        Bench bridge = client(new Server(host, host::nowMillis));
        bridge.send(Bench.packet("82", "000100" + Bench.text("tidewell/v1/+/down") + "0c"));
        return bridge;
    }

    private static Bench naming(Bench client, int pools) {
        for (int pool = 0; pool < pools; pool++) {
            client.send(Bench.packet("30", Bench.text("tidewell/v1/x" + pool + "/reports") + "00"));
        }
        return client;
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
