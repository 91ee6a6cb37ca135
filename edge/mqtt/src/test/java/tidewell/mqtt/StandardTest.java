package tidewell.mqtt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;
import static tidewell.mqtt.Bench.PINGREQ;
import static tidewell.mqtt.Bench.REPORTS;
import static tidewell.mqtt.Bench.connect;
import static tidewell.mqtt.Bench.packet;
import static tidewell.mqtt.Bench.text;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.unit.Admission;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.Commands;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Receipt;
import tidewell.protocol.unit.Receipts;
import tidewell.protocol.unit.Welcome;

/** The server against the OASIS text of MQTT 5.0. A case is named after its numbered statement or its section. */
class StandardTest {
    private static final String WILL = "00" + text("gone") + text("bye");
    private static final String REPORT = packet("30", REPORTS + "00" + "0801");
    private static final String DOWN = text("tidewell/v1/p1/down");

    static Stream<Arguments> refusedConnects() {
        return Stream.of(
                arguments("3.1.2-11", connect("0a", "", ""), "81"),
                arguments("3.1.2-13", connect("22", "", ""), "81"),
                arguments("3.1.2.6", connect("1e", "", WILL), "81"),
                arguments("3.1.2.11.6", connect("02", "1902", ""), "82"),
                arguments("3.1.2.11.7", connect("02", "1702", ""), "82"),
                arguments("3.1.2.11.10", connect("02", "16" + text("secret"), ""), "82"),
                arguments("3.1.2-24", connect("02", "2700000047", ""), "83"),
                arguments("3.2.2-12", connect("0e", "", WILL), "9b"),
                arguments("3.2.2-13", connect("26", "", WILL), "9a"),
                arguments("3.1.2.11.3", connect("02", "210000", ""), "82"),
                arguments("3.1.2.11.4", connect("02", "2700000000", ""), "82"),
                arguments("4.12.0-1", connect("02", "15" + text("SCRAM-SHA-1"), ""), "8c"));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("refusedConnects")
    void aConnectIsRefusedWithItsCodeAndNothingAfterItIsTaken(String statement, String connect, String code) {
        var bench = new Bench();
        bench.send(connect + REPORT);
        assertThat(bench.received()).singleElement().asString().matches("20..00" + code + ".*");
        assertThat(bench.channel.isOpen()).isFalse();
        assertThat(bench.heard).isEmpty();
        assertThat(bench.complaints).hasSize(1);
    }

    static Stream<Arguments> badStarts() {
        return Stream.of(
                arguments("3.1.0-1", REPORT),
                arguments("3.1.2-1", packet("10", text("MQTX") + "0502000a00" + text("u1"))),
                arguments("3.1.2-2", packet("10", text("MQTT") + "0602000a00" + text("u1"))),
                arguments("3.1.2-3", connect("03", "", "")),
                arguments("3.1.2-9", connect("06", "", "")),
                arguments("3.1.2-16", connect("02", "", text("name"))),
                arguments("1.5.4-1", packet("10", text("MQTT") + "0502000a00" + "0003eda080")),
                arguments("1.5.4-2", packet("10", text("MQTT") + "0502000a00" + "000100")),
                arguments("a CONNECT of 9 KiB", "108048"));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("badStarts")
    void aBadStartIsClosedAtOnce(String statement, String bytes) {
        var bench = new Bench();
        bench.send(bytes);
        assertThat(bench.channel.isOpen()).isFalse();
        assertThat(bench.complaints).hasSize(1);
    }

    static Stream<Arguments> breaches() {
        return Stream.of(
                arguments("1.5.5", "30ffffffff01", "81"),
                arguments("2.1.3-1", "c100", "81"),
                arguments("2.1.4, a topic longer than its packet", "30020010", "81"),
                arguments("2.1.4, a PUBLISH with no topic", "300100", "81"),
                arguments("2.1.4, a PINGREQ with a body", "c002c000", "81"),
                arguments("2.2.1-3", packet("82", "000000" + DOWN + "00"), "81"),
                arguments("2.2.2-1", packet("30", REPORTS), "81"),
                arguments("3.1.0-2", connect("02", "", ""), "82"),
                arguments("3.2.2-11", packet("32", REPORTS + "000100"), "9b"),
                arguments("3.2.2-14", packet("31", REPORTS + "00"), "9a"),
                arguments("3.2.2-15", "30808001", "95"),
                arguments("3.2.2-18", packet("30", REPORTS + "03230001"), "94"),
                arguments("3.2.2.3.12", packet("82", "0001020b01" + DOWN + "00"), "a1"),
                arguments("3.2.2.3.13", packet("82", "000100" + text("$share/g/#") + "00"), "9e"),
                arguments("3.3.1-2", packet("38", REPORTS + "00"), "81"),
                arguments("3.3.1-4", packet("36", REPORTS + "000100"), "81"),
                arguments("3.3.2-2", packet("30", text("tidewell/v1/+/reports") + "00"), "81"),
                arguments("3.3.4-6", packet("30", REPORTS + "020b01"), "82"),
                arguments("3.8.1-1", packet("80", "000100" + DOWN + "00"), "81"),
                arguments("3.8.3-2", packet("82", "000100"), "82"),
                arguments("3.8.3, a filter with no options", packet("82", "000100" + DOWN), "81"),
                arguments("3.8.2.1.1", packet("82", "0001ffffffff0f" + DOWN + "00"), "81"),
                arguments("3.8.3-5, bit 6", packet("82", "000100" + DOWN + "40"), "81"),
                arguments(
                        "3.8.3-5, bit 7 of a later filter",
                        packet("82", "00018501" + userProperty(127) + DOWN + "00" + text("#") + "80"),
                        "81"),
                arguments("3.8.3.1, QoS 3", packet("82", "000100" + DOWN + "03"), "81"),
                arguments("3.8.3.1, Retain Handling 3", packet("82", "000100" + DOWN + "30"), "81"),
                arguments("3.10.3-2", packet("a2", "000100"), "82"),
                arguments("3.14.1-1", "e100", "81"),
                arguments("4.12.0-7", "f000", "82"));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("breaches")
    void aBreachIsNamedAtOnceAndNothingAfterItIsTaken(String statement, String bytes, String code) {
        var bench = Bench.connected("");
        bench.send(REPORT + bytes + REPORT);
        assertThat(bench.received()).singleElement().asString().matches("e0.." + code + ".*");
        assertThat(bench.heard).containsExactly("0801", "closed");
        assertThat(bench.complaints).hasSize(1);
    }

    private static String userProperty(int valueBytes) {
        return "26" + text("k") + text("v".repeat(valueBytes));
    }

    static Stream<Arguments> allowedConnects() {
        String largest = "11ffffffff" + "21ffff" + "27ffffffff" + "22ffff" + "1901" + "1700";
        return Stream.of(
                arguments("3.1.2.9, a password alone, and not text", connect("42", "", "000200ff")),
                arguments("3.1.2.11, the largest values", connect("02", largest, "")),
                arguments("3.1.2.11.8", connect("02", userProperty(200).repeat(2) + userProperty(0), "")),
                arguments("3.1.3.2", connect("06", "", "0718000000090101" + text("gone") + text(""))),
                arguments("3.1.3.4", connect("06", "", "00" + text("gone") + "000200ff")),
                arguments("3.1.3-6, with no Clean Start", packet("10", text("MQTT") + "0500ffff00" + text(""))),
                arguments("3.1.3.1", packet("10", text("MQTT") + "0502000a00" + text("é/".repeat(99)))));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("allowedConnects")
    void anUnusualConnectIsAccepted(String section, String connect) {
        var bench = new Bench();
        bench.send(connect + REPORT);
        assertThat(bench.received()).singleElement().asString().matches("20..0000.*");
        assertThat(bench.heard).containsExactly("0801");
    }

    @Test
    void propertiesAndOptionsThatMeanNothingHereAreTolerated() {
        var bench = Bench.connected("");
        String properties = "0100" + "020000003c" + "08" + text("r") + "09000200ff" + "03" + text("x");
        bench.send(packet("30", REPORTS + "14" + properties + "0801"));
        bench.send(packet("82", "ffff8501" + userProperty(127) + DOWN + "2e" + text("é") + "00"));
        bench.send(packet("a2", "ffff06" + userProperty(0) + DOWN));
        assertThat(bench.heard).containsExactly("0801");
        assertThat(bench.received()).containsExactly("9005ffff000080", "b004ffff0000");
    }

    /** By section 4.7.1.2, a last # also stands for no level at all. */
    @ParameterizedTest
    @CsvSource({
        "+/+/+/+, 00",
        "+/#, 00",
        "tidewell/v1/p1/#, 00",
        "tidewell/v1/p1/down/#, 00",
        "tidewell/+/p1/+/#, 00",
        "tidewell/v1/p1/down/+, 80",
        "tidewell/v1/p1/down/, 80",
        "tidewell/v1/p1/#/#, 80",
        "tidewell/v1/#/down, 80",
        "tidewell/v1/p+/down, 80",
        "tidewell/v1/+, 80"
    })
    void aFilterIsGrantedIfItCanMatchADownlink(String filter, String code) {
        var bench = Bench.connected("");
        bench.send(packet("82", "000100" + text(filter) + "00"));
        assertThat(bench.received()).containsExactly("9004000100" + code);
    }

    @Test
    void anUnsubscribeIsToldOfAFilterThatCannotHaveBeenGranted() {
        var bench = Bench.connected("");
        bench.send(packet("a2", "000100" + text("other") + DOWN));
        assertThat(bench.received()).containsExactly("b0050001001100");
    }

    @Test
    void aClientNeedNotWaitForItsConnackAndMayHaveAWillAndAPassword() {
        var bench = new Bench();
        bench.send(connect("c6", "", WILL + text("name") + text("secret")) + REPORT + PINGREQ);
        assertThat(bench.received())
                .satisfiesExactly(
                        connAck -> assertThat(connAck)
                                .matches("20..0000.*")
                                .contains("1100000000", "2400", "2500", "2700004000", "2900", "2a00"),
                        pingResp -> assertThat(pingResp).isEqualTo("d000"));
        assertThat(bench.heard).containsExactly("0801");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 7, 200, 1_000})
    void packetsMeanTheSameHoweverTheStreamIsCut(int pieceBytes) {
        String large = "ab".repeat(300);
        String stream = connect("02", "", "")
                + REPORT
                + packet("30", REPORTS + "00" + large)
                + packet("30", REPORTS + "020100" + "0802")
                + packet("30", REPORTS + "00")
                + packet("30", text("tidewell/v1/p2/reports") + "00" + "0803")
                + packet("30", REPORTS + "00" + "0804")
                + packet("30", text("tidewell/v1/p2/reports") + "020100" + "0805")
                + packet("30", text("tidewell/v1/p1/hello") + "00" + "0a0161").repeat(2)
                + REPORT;
        var bench = new Bench();
        for (int at = 0; at < stream.length(); at += 2 * pieceBytes) {
            bench.send(stream.substring(at, Math.min(at + 2 * pieceBytes, stream.length())));
        }
        assertThat(bench.heard)
                .containsExactly("0801", large, "0802", "", "0803", "0804", "0805", "hello [a]", "hello [a]", "0801");
        assertThat(bench.outlets).extracting(Outlet::pool).containsExactly("p1", "p2");
    }

    @Test
    void theSizeLimitCountsTheWholePacket() {
        String payload = ("1a1b" + "00".repeat(27)).repeat(564);
        assertThat(packet("30", REPORTS + "00" + payload)).hasSize(2 * Allowance.UNIT.maxPacketBytes());
        var bench = Bench.connected("");
        bench.send(packet("30", REPORTS + "00" + payload));
        bench.send(packet("30", REPORTS + "00" + payload + "00"));
        assertThat(bench.heard).containsExactly(payload, "closed");
    }

    @Test
    void repeatsCountAgainstTheRate() {
        var bench = Bench.connected("");
        bench.send(REPORT.repeat(Allowance.UNIT.burstPackets() + 1));
        assertThat(bench.heard).hasSize(Allowance.UNIT.burstPackets() + 1).endsWith("closed");
        assertThat(bench.received()).singleElement().asString().matches("e0..96.*");
    }

    @ParameterizedTest
    @ValueSource(strings = {"e000", "e00104", "e0020000", "e00680041f000178"})
    void nothingIsTakenAfterTheClientsDisconnect(String disconnect) {
        var bench = Bench.connected("");
        bench.send(REPORT + disconnect + REPORT + PINGREQ);
        assertThat(bench.heard).containsExactly("0801", "closed");
        assertThat(bench.received()).isEmpty();
        assertThat(bench.complaints).isEmpty();
    }

    @Test
    void aSilenceOfOneAndAHalfKeepAlivesEndsTheConnection() {
        var bench = Bench.connected("");
        bench.run(5_100);
        bench.send(REPORT);
        bench.run(14_990);
        assertThat(bench.channel.isOpen()).isTrue();
        bench.run(20 + Session.LAST_LOOK_MILLIS);
        assertThat(bench.received()).singleElement().asString().matches("e0..8d.*");
    }

    @Test
    void theServersOwnPauseIsNotTheClientsSilence() {
        var bench = Bench.connected("");
        bench.stall(60_000);
        bench.send(REPORT);
        bench.run(14_000);
        assertThat(bench.channel.isOpen()).isTrue();
    }

    @Test
    void aCongestedClientIsStillAnswered() {
        var bench = Bench.connected("");
        bench.send(REPORT);
        bench.channel.unsafe().outboundBuffer().setUserDefinedWritability(1, false);
        assertThat(bench.outlets.getFirst().send(Downlink.getDefaultInstance())).isFalse();
        bench.send(PINGREQ + packet("82", "000700" + DOWN + "02" + text("other") + "00"));
        bench.send(packet("a2", "000800" + DOWN));
        assertThat(bench.received()).containsExactly("d000", "90050007000080", "b00400080000");
    }

    @Test
    void aBatchIsSplitToFitTheClientsMaximumPacketSize() throws InvalidProtocolBufferException {
        var bench = Bench.connected("2700000064");
        bench.send(REPORT);
        var commands = Commands.newBuilder().setToken(9).setEpoch(8).setRevision(7);
        var receipts = Receipts.newBuilder();
        var welcome = Welcome.newBuilder().setLayoutVersion(6);
        IntStream.range(0, 101).forEach(slot -> {
            commands.addCommands(Command.newBuilder().setSlot(slot).setBootId(-1));
            receipts.addReceipts(Receipt.newBuilder().setSlot(slot));
            welcome.addUnits(Admission.newBuilder().setSlot(slot));
        });
        for (var whole : List.of(
                Downlink.newBuilder().setCommands(commands).build(),
                Downlink.newBuilder().setReceipts(receipts).build(),
                Downlink.newBuilder().setWelcome(welcome).build())) {
            assertThat(bench.outlets.getFirst().send(whole)).isTrue();
            var parts = new ArrayList<Downlink>();
            for (String packet : bench.received()) {
                assertThat(packet).hasSizeLessThanOrEqualTo(200).matches("30.." + DOWN + "00.*");
                parts.add(Downlink.parseFrom(HexFormat.of().parseHex(packet.substring(4 + DOWN.length() + 2))));
            }
            assertThat(parts).allSatisfy(part -> assertThat(heading(part)).isEqualTo(heading(whole)));
            assertThat(parts.stream()
                            .reduce((sum, part) ->
                                    sum.toBuilder().mergeFrom(part).build()))
                    .contains(whole);
        }
    }

    @Test
    void aWelcomeWithTooManyBucketsNamesOnlyTheUnitsOwn() throws InvalidProtocolBufferException {
        var bench = Bench.connected("2700000064");
        bench.send(REPORT);
        var layout = Welcome.newBuilder();
        IntStream.range(0, 7)
                .forEach(bucket -> layout.addShardsBuilder().addAddresses("node" + bucket + ".example.com:8883"));
        var admission = layout.clone().addUnits(Admission.newBuilder().setSlot(17));
        for (var welcome : List.of(admission, layout)) {
            assertThat(bench.outlets
                            .getFirst()
                            .send(Downlink.newBuilder().setWelcome(welcome).build()))
                    .isTrue();
            String packet = bench.received().getLast();
            Welcome sent = Downlink.parseFrom(HexFormat.of().parseHex(packet.substring(4 + DOWN.length() + 2)))
                    .getWelcome();
            assertThat(sent.getShardsList()).hasSize(7).element(3).isEqualTo(layout.getShards(3));
        }
    }

    private static List<Long> heading(Downlink message) {
        Commands commands = message.getCommands();
        return List.of(
                commands.getToken(),
                commands.getEpoch(),
                (long) commands.getRevision(),
                message.getWelcome().getLayoutVersion());
    }

    @Test
    void noAnswerIsLargerThanTheClientAllows() {
        var bench = new Bench();
        bench.send(packet("10", text("MQTT") + "05020000" + "052700000048" + text("")));
        bench.send(packet("82", "000100" + (text("#") + "00").repeat(64)));
        bench.send(packet("a2", "000200" + text("#").repeat(70)));
        assertThat(bench.received())
                .allMatch(packet -> packet.length() <= 2 * 72)
                .satisfiesExactly(
                        connAck -> assertThat(connAck).matches("20..0000.*"),
                        subAck -> assertThat(subAck).startsWith("90"),
                        disconnect -> assertThat(disconnect).matches("e0..97.*"));
    }

    @Test
    void whatCannotFitIsDroppedAndSoIsAReasonThatCannot() {
        var bench = Bench.connected("2700000048");
        bench.send(REPORT);
        Outlet outlet = bench.outlets.getFirst();
        var tooLarge = Welcome.newBuilder().addUnits(Admission.newBuilder().setUnit("u".repeat(72)));
        assertThat(outlet.send(Downlink.newBuilder().setWelcome(tooLarge).build()))
                .isFalse();
        assertThat(bench.received()).isEmpty();
        outlet.reject("r".repeat(72));
        assertThat(bench.received()).singleElement().asString().matches("e00[12]99(00)?");
    }
}
