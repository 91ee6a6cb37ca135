package tidewell.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import javax.net.ssl.SSLServerSocket;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidewell.web.identity.Authority;
import tidewell.web.identity.Credentials;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;

/** A node hangs up on each connection, as it does once a certificate is revoked. */
@Timeout(120)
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
        String request =
                "openssl req -x509 -newkey ed25519 -nodes -keyout key.pem -out cert.pem -subj /O=unit/CN=garage"
                        + " -CA ../authority/ca.pem -CAkey ../authority/key.pem";
        assertThat(new ProcessBuilder("sh", "-c", request)
                        .directory(files.toFile())
                        .start()
                        .waitFor())
                .isZero();

        try (var server = dialledBy(sunSpecAgent(), authority, files);
                var link = (SSLSocket) server.accept()) {
            assertThat(link.getSession().isValid()).isTrue();
        }
    }

    @Test
    void theExampleLeavesANodeThatIsRevoked() throws Exception {
        revokeTheNodeOf(example());
    }

    @Test
    void asSunSpecDoes() throws Exception {
        revokeTheNodeOf(sunSpecAgent());
    }

    private void revokeTheNodeOf(String[] agent) throws IOException {
        var authority = Authority.create(folder.resolve("pki"));
        Path files = authority.issue(UNIT, List.of());
        try (var server = dialledBy(agent, authority, files)) {
            try (var link = server.accept()) {
                link.setSoTimeout(60_000);
                assertThat(link.getInputStream().read()).isEqualTo(CONNECT);
                link.getOutputStream().write(ACCEPTED);
                authority.revoke(Role.NODE, "0", false);
                Files.write(files.resolve("crl.pem"), Files.readAllBytes(folder.resolve("pki/authority/crl.pem")));
                assertThat(link.getInputStream().readAllBytes())
                        .as("it hangs up, with no fault as the reason")
                        .endsWith(DISCONNECT, (byte) 0);
            }
            try (var link = (SSLSocket) server.accept()) {
                assertThatIOException().isThrownBy(link::startHandshake);
            }
        }
    }

    private SSLServerSocket dialledBy(String[] agent, Authority authority, Path files) throws IOException {
        var node = Credentials.load(authority.issue(Identity.node(0), List.of("127.0.0.1")));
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
