package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tidewell.common.InputException;
import tidewell.protocol.unit.Admission;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Hello;
import tidewell.web.NodeClient;
import tidewell.web.identity.Authority;
import tidewell.web.identity.Credentials;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;
import tools.jackson.databind.JsonNode;

@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Tag("slow")
class SecureClusterTest {
    private static final List<String> HOST = List.of("127.0.0.1");

    private final Authority authority;
    private final TestCluster cluster;
    private int seq;

    SecureClusterTest(@TempDir Path folder) throws Exception {
        authority = Authority.create(folder.resolve("pki"));
        for (int id = 0; id < 3; id++) {
            authority.issue(Identity.node(id), HOST);
        }
        cluster = new TestCluster(folder, 3, folder.resolve("pki"));
        cluster.start(0, 1, 2);
        cluster.enrol(issue(Role.ADMIN, "admin"));
    }

    @AfterAll
    void stop() {
        cluster.close();
    }

    @Test
    void anOperatorSteersAndSeesOnlyItsOwnPools() throws Exception {
        try (var mine = new NodeClient(cluster.address(1), issue(Role.OPERATOR, "tso", "up"));
                var theirs = new NodeClient(cluster.address(1), issue(Role.OPERATOR, "other", "offtake"));
                var theirListener = new NoticeListener(theirs, null)) {
            assertThatThrownBy(() ->
                            mine.post("/v1/pools/offtake/targets", Map.of("seq", 1, "target_kw", 5), JsonNode.class))
                    .hasMessageContaining("operator tso may not do this");
            assertThat(mine.get("/v1/status", JsonNode.class).findValuesAsString("pool"))
                    .containsExactly("up");

            accept(theirs, "offtake");
            theirListener.next();
            accept(mine, "up");
            try (var listener = new NoticeListener(mine, "from the start")) {
                assertThat(listener.next().path("pool").asString()).isEqualTo("up");
            }
        }
    }

    @Test
    void anOperatorListsItsPoolsUnitsWithoutTheirOwners() {
        try (var operator = new NodeClient(cluster.address(1), issue(Role.OPERATOR, "day", "up"));
                var viewer = new NodeClient(cluster.address(1), issue(Role.VIEWER, "desk"))) {
            assertThat(viewer.get("/v1/pools/up/units", JsonNode.class).findValues("owner"))
                    .hasSize(2);
            JsonNode listed = operator.get("/v1/pools/up/units", JsonNode.class);
            assertThat(listed.findValuesAsString("unit")).containsExactly("u1", "u2");
            assertThat(listed.findValues("owner")).isEmpty();
        }
    }

    @Test
    void aMakerIsAdmittedOnlyForItsUnitsAndIsCutOffWhenRevoked() throws Exception {
        try (var cloud = mqtt(issue(Role.MAKER, "acme"))) {
            cloud.connect(RawClient.connecting("cloud"));
            Eventually.holds("both units are looked up", () -> admissions(cloud).size() == 2);
            assertThat(admissions(cloud)).extracting(Admission::hasSlot).containsExactly(true, false);

            authority.revoke(Role.MAKER, "acme", false);
            assertThatThrownBy(cloud::receive)
                    .isInstanceOf(IOException.class)
                    .isNotInstanceOf(SocketTimeoutException.class);
        }
    }

    @Test
    void onlyMakersAndUnitsMayUseMqttAndAUnitOnlyALittle() throws IOException {
        try (var viewer = mqtt(issue(Role.VIEWER, "ann"));
                var unit = mqtt(issue(Role.UNIT, "u1"))) {
            assertThat(viewer.connect(RawClient.connecting("")).variableHeader().connectReturnCode())
                    .isEqualTo(MqttConnectReturnCode.CONNECTION_REFUSED_NOT_AUTHORIZED_5);
            unit.connect(RawClient.connecting(""));
            unit.send(RawClient.publishing("tidewell/v1/up/reports", new byte[16 << 10])
                    .build());
            assertThat(unit.farewell()).isEqualTo(Disconnect.PACKET_TOO_LARGE);
        }
    }

    @Test
    void aUnitThatFloodsLosesItsConnection() throws IOException {
        try (var unit = mqtt(issue(Role.UNIT, "u2"))) {
            unit.connect(RawClient.connecting(""));
            assertThatThrownBy(() -> {
                        for (int ping = 0; ping < 100_000; ping++) {
                            unit.send(MqttMessage.PINGREQ);
                            unit.receive();
                        }
                    })
                    .isInstanceOf(IOException.class)
                    .isNotInstanceOf(SocketTimeoutException.class);
        }
    }

    @Test
    void everyNodesCertificateIsReplacedAndTheOldRevokedWithoutAStop() throws Exception {
        Credentials operator = issue(Role.OPERATOR, "night", "offtake");
        Credentials witness = issue(Role.UNIT, "witness");
        try (var link = mqtt(witness)) {
            link.connect(RawClient.connecting(""));
            for (int id = 0; id < 3; id++) {
                authority.issue(Identity.node(id), HOST);
                authority.revoke(Role.NODE, "" + id, true);
            }
            authority.revoke(Role.UNIT, "witness", false);
            assertThatThrownBy(link::receive)
                    .isInstanceOf(IOException.class)
                    .isNotInstanceOf(SocketTimeoutException.class);
        }
        try (var admin = new NodeClient(cluster.address(0), issue(Role.ADMIN, "desk"));
                var client = new NodeClient(cluster.address(0), operator)) {
            Eventually.holds(
                    "node 0 hears all again",
                    () -> admin.get("/v1/overview", JsonNode.class)
                                    .findValues("status")
                                    .size()
                            == 3);
            accept(client, "offtake");
        }
    }

    private Credentials issue(Role role, String name, String... pools) {
        return Credentials.load(authority.issue(new Identity(role, name, Set.of(pools)), List.of()));
    }

    private RawClient mqtt(Credentials credentials) throws IOException {
        return new RawClient(credentials.sslContext().getSocketFactory(), cluster.mqttPort(0));
    }

    private static List<Admission> admissions(RawClient cloud) throws IOException {
        var hello = Hello.newBuilder().addUnits("u1").addUnits("u2").build();
        cloud.send(RawClient.publishing("tidewell/v1/up/hello", hello.toByteArray())
                .build());
        return Downlink.parseFrom(
                        ((MqttPublishMessage) cloud.receive()).payload().nioBuffer())
                .getWelcome()
                .getUnitsList();
    }

    private void accept(NodeClient operator, String pool) throws Exception {
        var target = Map.of("seq", ++seq, "target_kw", 50);
        Eventually.holds("the target is accepted", () -> {
            try {
                return operator.post("/v1/pools/" + pool + "/targets", target, JsonNode.class)
                        .has("epoch");
            } catch (InputException unknown) {
                return false;
            }
        });
    }
}
