package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import javax.net.SocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.web.identity.Authority;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;

/** With TLS, no identity and no stranger keeps another off a port. */
@Timeout(120)
@Tag("slow")
class CrowdedPortsTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
    private static final int MAX_LINKS = 40;

    private final Authority authority;
    private final TestCluster cluster;
    private final int stationPort;
    private final List<Socket> opened = new ArrayList<>();

    CrowdedPortsTest(@TempDir Path folder) throws IOException {
        authority = Authority.create(folder.resolve("pki"));
        authority.issue(Identity.node(0), List.of("127.0.0.1"));
        cluster = new TestCluster(folder, 1, folder.resolve("pki"));
        stationPort = cluster.freePort();
        Files.writeString(
                cluster.config(0),
                "iec104_port: " + stationPort + "\nmax_links: " + MAX_LINKS + "\n",
                StandardOpenOption.APPEND);
        cluster.start(0);
    }

    @AfterEach
    void stop() throws IOException {
        for (Socket socket : opened) {
            socket.close();
        }
        cluster.close();
    }

    private SocketFactory as(Role role, String name) {
        return authority
                .credentials(new Identity(role, name, role == Role.OPERATOR ? Set.of("p") : Set.of()))
                .sslContext()
                .getSocketFactory();
    }

    private boolean links(SocketFactory identity, String clientId) {
        try {
            var client = new RawClient(identity, cluster.mqttPort(0));
            opened.add(client.socket);
            return client.connect(RawClient.connecting(clientId))
                            .variableHeader()
                            .connectReturnCode()
                            .byteValue()
                    == 0;
        } catch (IOException closed) {
            return false;
        }
    }

    private boolean startsDataTransfer(SocketFactory identity) {
        try {
            opened.add(identity.createSocket(LOOPBACK, stationPort));
            opened.getLast().getOutputStream().write(new byte[] {0x68, 4, 7, 0, 0, 0});
            return opened.getLast().getInputStream().read() == 0x68;
        } catch (IOException closed) {
            return false;
        }
    }

    @ParameterizedTest
    @CsvSource({"UNIT, 50", "MAKER, 20"})
    void oneIdentityCannotTakeAllLinks(Role role, int admitted) {
        SocketFactory greedy = as(role, "greedy");
        int count = 0;
        for (int i = 0; i < MAX_LINKS + 10; i++) {
            count += links(greedy, "c" + i) ? 1 : 0;
        }
        assertThat(count).isEqualTo(admitted);
        assertThat(links(as(Role.MAKER, "acme"), "cloud")).isTrue();
    }

    @Test
    void strangersKeepNoUnitFromTheLastPlaces() throws IOException {
        for (int i = 0; i < MAX_LINKS - 1; i++) {
            assertThat(links(as(Role.UNIT, "u" + i), "c" + i)).isTrue();
        }
        SocketFactory last = as(Role.UNIT, "last");
        opened.add(new Socket(LOOPBACK, cluster.mqttPort(0)));
        assertThat(links(last, "last")).isTrue();
        assertThat(links(as(Role.UNIT, "surplus"), "surplus")).isFalse();
    }

    @Test
    void neitherViewersNorOtherOperatorsNorStrangersKeepAMasterOut() throws IOException {
        for (SocketFactory other : List.of(as(Role.VIEWER, "ann"), as(Role.OPERATOR, "other"))) {
            for (int i = 0; i < 32; i++) {
                assertThat(startsDataTransfer(other)).isTrue();
            }
        }
        for (int i = 0; i < 64; i++) {
            opened.add(new Socket(LOOPBACK, stationPort));
        }
        assertThat(startsDataTransfer(as(Role.OPERATOR, "tso"))).isTrue();
    }

    /** A connection that is merely silent is closed after 10 s. */
    @Test
    void aUnitsCertificateGetsNoPlaceOnThePeerPort() throws IOException {
        opened.add(as(Role.UNIT, "u1").createSocket(LOOPBACK, cluster.peerPort(0)));
        opened.getLast().setSoTimeout(8_000);
        try {
            assertThat(opened.getLast().getInputStream().read()).isEqualTo(-1);
        } catch (IOException closed) {
            assertThat(closed).isNotInstanceOf(SocketTimeoutException.class);
        }
    }
}
