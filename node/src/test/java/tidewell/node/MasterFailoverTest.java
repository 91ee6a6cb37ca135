package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openmuc.j60870.ASdu;
import org.openmuc.j60870.ASduType;
import org.openmuc.j60870.CauseOfTransmission;
import org.openmuc.j60870.ClientConnectionBuilder;
import org.openmuc.j60870.Connection;
import org.openmuc.j60870.ConnectionEventListener;
import org.openmuc.j60870.ie.IeQualifierOfSetPointCommand;
import org.openmuc.j60870.ie.IeShortFloat;
import tidewell.common.InputException;
import tidewell.common.Table;
import tidewell.common.TextFiles;
import tidewell.web.NodeClient;
import tidewell.web.identity.Authority;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;

/** OpenMUC's j60870 against four real nodes with TLS. The pool lives on nodes 0 to 2. */
@Timeout(120)
@Tag("slow")
class MasterFailoverTest {
    private static final int NODES = 4;

    private static final int ECHO = 104;
    /** Above those of the setpoints, which begin with a leap. */
    private static final long OWN_SEQ = 4_000_000_000_001_000L;

    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
    private static final Identity OPERATOR = new Identity(Role.OPERATOR, "tso", Set.of("north", "held"));

    record PoolSeen(int coordinator, long seq, List<String> conditions) {}

    record Reply(String answer) {}

    record Status(List<PoolSeen> pools) {}

    @TempDir
    Path root;

    private final List<Integer> stationPorts = new ArrayList<>();
    private TestCluster cluster;
    private Authority authority;

    /** Like a control system, it dials again whenever its connection is lost. */
    private final class Master implements ConnectionEventListener, AutoCloseable {
        final BlockingQueue<Boolean> confirmations = new LinkedBlockingQueue<>();
        final BlockingQueue<Float> echoes = new LinkedBlockingQueue<>();
        final int node;

        @Nullable
        Connection connection;

        Master(int node) {
            this.node = node;
        }

        Connection connection() throws IOException {
            if (connection == null || connection.isClosed()) {
                connection = new ClientConnectionBuilder(LOOPBACK)
                        .setSocketFactory(
                                authority.credentials(OPERATOR).sslContext().getSocketFactory())
                        .setPort(stationPorts.get(node))
                        .build();
                connection.startDataTransfer(this, 10_000);
            }
            return connection;
        }

        boolean offer(int commonAddress, float kilowatts) throws InterruptedException {
            confirmations.clear();
            try {
                connection()
                        .setShortFloatCommand(
                                commonAddress,
                                CauseOfTransmission.ACTIVATION,
                                1,
                                new IeShortFloat(kilowatts),
                                new IeQualifierOfSetPointCommand(0, false));
                return Objects.equals(confirmations.poll(10, TimeUnit.SECONDS), true);
            } catch (IOException lost) {
                return false;
            }
        }

        void insist(float kilowatts) throws InterruptedException {
            while (!offer(1, kilowatts)) {
                Thread.sleep(200);
            }
        }

        @Override
        public void newASdu(ASdu asdu) {
            if (asdu.getTypeIdentification() == ASduType.C_SE_NC_1
                    && asdu.getCauseOfTransmission() != CauseOfTransmission.ACTIVATION_TERMINATION) {
                confirmations.add(!asdu.isNegativeConfirm());
            }
            Arrays.stream(asdu.getInformationObjects())
                    .filter(object -> object.getInformationObjectAddress() == ECHO)
                    .forEach(object -> echoes.add(((IeShortFloat) object.getInformationElements()[0][0]).getValue()));
        }

        @Override
        public void connectionClosed(IOException cause) {
            confirmations.add(false);
        }

        @Override
        public void dataTransferStateChanged(boolean stopped) {}

        @Override
        public void close() {
            Optional.ofNullable(connection).ifPresent(Connection::close);
        }
    }

    @BeforeEach
    void start() throws IOException {
        authority = Authority.create(root.resolve("pki"));
        cluster = new TestCluster(root, NODES, root.resolve("pki"));
        Path points = Files.writeString(root.resolve("points.csv"), """
                pool,common_address,object_address,name,unit,hold
                held,300,1,setpoint,MW,yes
                """);
        for (int id = 0; id < NODES; id++) {
            authority.issue(Identity.node(id), List.of("127.0.0.1"));
            stationPorts.add(cluster.freePort());
            Files.writeString(
                    cluster.config(id),
                    "iec104_port: " + stationPorts.getLast() + "\niec104_points: " + points + "\n",
                    StandardOpenOption.APPEND);
            cluster.start(id);
        }
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    private NodeClient admin(int node) {
        return new NodeClient(cluster.address(node), authority.credentials(new Identity(Role.ADMIN, "desk", Set.of())));
    }

    private int coordinator() throws InterruptedException {
        try (var client = admin(0)) {
            while (true) {
                var known = client.get("/v1/status", Status.class).pools().stream()
                        .findFirst()
                        .filter(pool -> pool.coordinator() >= 0);
                if (known.isPresent()) {
                    return known.get().coordinator();
                }
                Thread.sleep(100);
            }
        }
    }

    /** Without repeats, since a setpoint that was sent twice may have been accepted twice. */
    private List<Double> recordedTargets(int node) throws IOException {
        var targets = new ArrayList<Double>();
        try (var client = admin(node);
                var csv = client.open("/v1/pools/north/revisions.csv")) {
            Table.read("revisions", TextFiles.utf8(csv), List.of("revision", "target_kw"), row -> {
                if (row.number("revision") == 0
                        && (targets.isEmpty() || targets.getLast() != row.number("target_kw"))) {
                    targets.add(row.number("target_kw"));
                }
            });
        }
        return targets;
    }

    @Test
    void aSetpointInMegawattsThatIsSentOnceIsHeldPastItsTime() throws Exception {
        try (var client = admin(3);
                var master = new Master(3)) {
            byte[] pools =
                    "pool,sold_kw,period_ms,keep_target_ms\nheld,2000,1000,2000\n".getBytes(StandardCharsets.UTF_8);
            client.call("POST", "/v1/pools", "text/csv", pools, Object.class);
            while (!master.offer(300, 1.1f)) {
                Thread.sleep(200);
            }
            var targets = new ArrayList<Double>();
            while (targets.size() < 6) {
                Thread.sleep(500);
                targets.clear();
                Table.read(
                        "revisions",
                        TextFiles.utf8(client.open("/v1/pools/held/revisions.csv")),
                        List.of("revision", "target_kw"),
                        row -> {
                            if (row.number("revision") == 0) {
                                targets.add(row.number("target_kw"));
                            }
                        });
            }
            assertThat(targets).containsOnly(1_100.0);
        }
    }

    @Test
    void aTargetThatCameOverHttpRunsOutThoughAMasterHolds() throws Exception {
        try (var client = admin(0);
                var operator = new NodeClient(cluster.address(0), authority.credentials(OPERATOR));
                var master = new Master(3)) {
            byte[] pools =
                    "pool,sold_kw,period_ms,keep_target_ms\nheld,2000,1000,2000\n".getBytes(StandardCharsets.UTF_8);
            client.call("POST", "/v1/pools", "text/csv", pools, Object.class);
            while (!master.offer(300, 1.1f)) {
                Thread.sleep(200);
            }
            assertThatThrownBy(() ->
                            operator.post("/v1/pools/held/targets", Map.of("seq", 1_000, "target_kw", 9), Reply.class))
                    .as("a target that may have been on its way since before the setpoint")
                    .isInstanceOf(InputException.class);
            Eventually.holds("the target is accepted", () -> isAccepted(operator, "held"));

            PoolSeen seen;
            do {
                Thread.sleep(100);
                seen = client.get("/v1/status", Status.class).pools().getFirst();
            } while (seen.seq() < OWN_SEQ
                    || (seen.seq() == OWN_SEQ && !seen.conditions().contains("operator_silent")));
            assertThat(seen.seq()).isEqualTo(OWN_SEQ);
        }
    }

    @Test
    void setpointsThatAStationWithNoReplicaRefusesItselfRaiseThePoolsAlarm() throws Exception {
        try (var client = admin(0);
                var master = new Master(3)) {
            byte[] pools = "pool,sold_kw,period_ms\nnorth,1000,1000\n".getBytes(StandardCharsets.UTF_8);
            client.call("POST", "/v1/pools", "text/csv", pools, Object.class);

            Eventually.holds(
                    "the pool's alarm says why",
                    () -> !master.offer(1, 500_000)
                            && client.get("/v1/status", Object.class)
                                    .toString()
                                    .contains("every target is refused: target_kw is 500000"));
        }
    }

    private static boolean isAccepted(NodeClient operator, String pool) {
        try {
            var target = Map.of("seq", OWN_SEQ, "target_kw", 700);
            return operator.post("/v1/pools/" + pool + "/targets", target, Reply.class)
                    .answer()
                    .equals("accepted");
        } catch (InputException refused) {
            return false;
        }
    }

    @Test
    void aMasterMayUseTls12WithAModernCipherOnly() throws IOException {
        assertThat(startDataTransfer("TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256")).isEqualTo(0x68);
        assertThatThrownBy(() -> startDataTransfer("TLS_ECDHE_ECDSA_WITH_AES_128_CBC_SHA256"))
                .isInstanceOf(IOException.class);
    }

    /** The first byte of the answer. */
    private int startDataTransfer(String cipher) throws IOException {
        try (var socket = (SSLSocket) authority
                .credentials(OPERATOR)
                .sslContext()
                .getSocketFactory()
                .createSocket(LOOPBACK, stationPorts.getFirst())) {
            socket.setEnabledProtocols(new String[] {"TLSv1.2"});
            socket.setEnabledCipherSuites(new String[] {cipher});
            socket.getOutputStream().write(new byte[] {0x68, 4, 7, 0, 0, 0});
            return socket.getInputStream().read();
        }
    }

    @Test
    void confirmedSetpointsAreRecordedInOrderThroughTheLossOfTheCoordinator() throws Exception {
        try (var client = admin(3)) {
            client.call(
                    "POST",
                    "/v1/pools",
                    "text/csv",
                    "pool,sold_kw\nnorth,1000\nsouth,10\n".getBytes(StandardCharsets.UTF_8),
                    Object.class);
        }
        int coordinator = coordinator();
        try (var active = new Master(coordinator);
                var standby = new Master(3)) {
            active.insist(100);
            active.insist(200);
            assertThat(active.offer(2, 5)).as("another operator's pool").isFalse();
            cluster.stop(coordinator);
            assertThat(active.offer(1, 250)).isFalse();
            standby.insist(300);
            standby.insist(-400);
            while (!Objects.equals(standby.echoes.poll(1, TimeUnit.SECONDS), -400f)) {
                standby.connection();
            }
        }
        assertThat(recordedTargets((coordinator + 1) % 3)).containsExactly(100.0, 200.0, 300.0, -400.0);
    }
}
