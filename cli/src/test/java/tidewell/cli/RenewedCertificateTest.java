package tidewell.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import javax.net.ssl.SSLServerSocket;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.web.identity.Authority;
import tidewell.web.identity.Credentials;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;

/** A node hangs up on each connection, as it does once a certificate is revoked. */
@Timeout(120)
@Tag("slow")
class RenewedCertificateTest extends RealAgents {
    private static final Identity UNIT = new Identity(Role.UNIT, "garage", Set.of());
    private static final int DIALS = 8;

    // Packets of MQTT 5.
    private static final int CONNECT = 0x10;
    private static final byte DISCONNECT = (byte) 0xE0;
    private static final byte[] ACCEPTED = {0x20, 3, 0, 0, 0};

    @Test
    void theExampleShowsTheNewOneWithNoRestart() throws Exception {
        renewUnder(example());
    }

    @Test
    void andSoDoesSunSpec() throws Exception {
        renewUnder(sunSpecAgent());
    }

    /** In TLS 1.3 a client hears of its refusal only as it reads. */
    @Test
    void theExampleDialsAgainAfterItsExpiredOneWasRefused() throws Exception {
        var authority = Authority.create(folder.resolve("pki"));
        try (var server = dialledBy(example(), authority, authority.issue(UNIT, List.of(), Duration.ofHours(-1)))) {
            try (var link = (SSLSocket) server.accept()) {
                assertThat(link.getSession().isValid()).isFalse();
            }
            authority.issue(UNIT, List.of());

            assertThat(((X509Certificate) nextShown(server)).getNotAfter()).isInTheFuture();
        }
    }

    @Test
    void sunSpecCanShowAnEd25519Key() throws Exception {
        var authority = Authority.create(folder.resolve("pki"));
        Path files = authority.issue(UNIT, List.of());
        String request = "req -x509 -newkey ed25519 -nodes -keyout key.pem -out cert.pem -subj /O=unit/CN=garage"
                + " -CA ../authority/ca.pem -CAkey ../authority/key.pem";
        openSsl(files, request);

        try (var server = dialledBy(sunSpecAgent(), authority, files);
                var link = (SSLSocket) server.accept()) {
            assertThat(link.getSession().isValid()).isTrue();
        }
    }

    @Test
    void theExampleLeavesANodeThatIsRevoked() throws Exception {
        leavesItsNodeAfter(example(), this::revokeTheNode);
    }

    @Test
    void asSunSpecDoes() throws Exception {
        leavesItsNodeAfter(sunSpecAgent(), this::revokeTheNode);
    }

    @Test
    void sunSpecLeavesANodeWhoseAuthorityIsTakenOut() throws Exception {
        Path next = Authority.create(folder.resolve("next")).issue(UNIT, List.of());
        leavesItsNodeAfter(sunSpecAgent(), (_, files) -> {
            for (String name : List.of("cert.pem", "key.pem", "ca.pem", "crl.pem")) {
                copy(name, name.equals("crl.pem") ? next.resolveSibling("authority") : next, files);
            }
        });
    }

    @Test
    void theExampleLeavesARevokedNodeWhileItsOwnKeyIsHalfCopied() throws Exception {
        var authority = Authority.create(folder.resolve("pki"));
        Path files = authority.issue(UNIT, List.of());
        try (var server = dialledBy(example(), authority, files);
                var link = server.accept()) {
            admit(link);
            Files.writeString(files.resolve("key.pem"), "");
            revokeTheNode(authority, files);
            assertHangsUp(link);
        }
    }

    @Test
    void aNewListAlsoEndsALinkThatTheExampleIsStillDialling() throws Exception {
        var authority = Authority.create(folder.resolve("pki"));
        Path files = authority.issue(UNIT, List.of());
        try (var server = dialledBy(example(), authority, files);
                var stalled = server.accept()) {
            revokeTheNode(authority, files);
            // The next dial shows that it has read the list.
            server.accept().close();
            admit(stalled);
            assertHangsUp(stalled);
        }
    }

    @ParameterizedTest
    @CsvSource({"true,20900101000000Z", "true,20010101000000Z", "false,20900101000000Z"})
    void aListCountsWhateverItsDates(boolean isExample, String date) throws Exception {
        var authority = Authority.create(folder.resolve("pki"));
        Path files = authority.issue(UNIT, List.of());
        Files.writeString(files.resolve("ca.cnf"), "[ca]\ndefault_ca=own\n[own]\ndatabase=index\ndefault_md=sha256\n");
        Files.createFile(files.resolve("index"));
        openSsl(
                files,
                "ca -gencrl -config ca.cnf -cert ca.pem -keyfile ../authority/key.pem -out crl.pem"
                        + " -crl_lastupdate %1$s -crl_nextupdate %1$s".formatted(date));

        try (var server = dialledBy(isExample ? example() : sunSpecAgent(), authority, files);
                var link = server.accept()) {
            admit(link);
        }
    }

    @Test
    void theExampleStillRefusesANodeThatHasExpired() throws Exception {
        var authority = Authority.create(folder.resolve("pki"));
        Path expired = authority.issue(Identity.node(0), List.of("127.0.0.1"), Duration.ofHours(-1));

        try (var server = dialledBy(example(), expired, authority.issue(UNIT, List.of()));
                var link = server.accept()) {
            link.setSoTimeout(60_000);
            assertThat(firstByteOf(link)).isNegative();
        }
    }

    private static int firstByteOf(Socket link) {
        try {
            return link.getInputStream().read();
        } catch (IOException hungUp) {
            return -1;
        }
    }

    private static void openSsl(Path folder, String words) throws Exception {
        assertThat(new ProcessBuilder("sh", "-c", "openssl " + words)
                        .directory(folder.toFile())
                        .start()
                        .waitFor())
                .isZero();
    }

    private interface Change {
        void make(Authority authority, Path files) throws IOException;
    }

    private void revokeTheNode(Authority authority, Path files) throws IOException {
        authority.revoke(Role.NODE, "0", false);
        copy("crl.pem", folder.resolve("pki/authority"), files);
    }

    private static void copy(String name, Path from, Path to) throws IOException {
        Files.write(to.resolve(name), Files.readAllBytes(from.resolve(name)));
    }

    private static void admit(Socket link) throws IOException {
        link.setSoTimeout(60_000);
        assertThat(link.getInputStream().read()).isEqualTo(CONNECT);
        link.getOutputStream().write(ACCEPTED);
    }

    private static void assertHangsUp(Socket link) throws IOException {
        assertThat(link.getInputStream().readAllBytes())
                .as("it hangs up, with no fault as the reason")
                .endsWith(DISCONNECT, (byte) 0);
    }

    private void leavesItsNodeAfter(String[] agent, Change change) throws IOException {
        var authority = Authority.create(folder.resolve("pki"));
        Path files = authority.issue(UNIT, List.of());
        try (var server = dialledBy(agent, authority, files)) {
            try (var link = server.accept()) {
                admit(link);
                change.make(authority, files);
                assertHangsUp(link);
            }
            try (var link = (SSLSocket) server.accept()) {
                assertThatIOException().isThrownBy(link::startHandshake);
            }
        }
    }

    private SSLServerSocket dialledBy(String[] agent, Authority authority, Path files) throws IOException {
        return dialledBy(agent, authority.issue(Identity.node(0), List.of("127.0.0.1")), files);
    }

    private SSLServerSocket dialledBy(String[] agent, Path nodesFiles, Path files) throws IOException {
        var node = Credentials.load(nodesFiles);
        var server = (SSLServerSocket)
                node.sslContext().getServerSocketFactory().createServerSocket(0, 1, InetAddress.getLoopbackAddress());
        server.setNeedClientAuth(true);
        server.setSoTimeout(60_000);
        startFor(agent, "--nodes=127.0.0.1:" + server.getLocalPort(), "--pool=south", "--tls=" + files);
        return server;
    }

    private void renewUnder(String[] agent) throws IOException {
        var authority = Authority.create(folder.resolve("pki"));
        try (var server = dialledBy(agent, authority, authority.issue(UNIT, List.of()))) {
            Certificate first = nextShown(server);

            authority.issue(UNIT, List.of());

            Certificate shown = first;
            for (int dial = 0; dial < DIALS && shown.equals(first); dial++) {
                shown = nextShown(server);
            }
            assertThat(shown).isNotEqualTo(first);
        }
    }

    /** A handshake may fail while the files are half written. */
    private static Certificate nextShown(SSLServerSocket server) throws IOException {
        while (true) {
            try (var link = (SSLSocket) server.accept()) {
                if (link.getSession().isValid()) {
                    return link.getSession().getPeerCertificates()[0];
                }
            }
        }
    }
}
