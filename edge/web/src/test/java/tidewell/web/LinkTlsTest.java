package tidewell.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import tidewell.web.identity.Authority;
import tidewell.web.identity.Credentials;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;

@Tag("slow")
class LinkTlsTest {
    private static final Identity UNIT = new Identity(Role.UNIT, "u1", Set.of());

    private record Link(Optional<Identity> client, Certificate node) {}

    private interface Port {
        SslHandler handler(ByteBufAllocator buffers, Executor steps);
    }

    private final Authority authority;
    private final Credentials node;

    LinkTlsTest(@TempDir Path folder) {
        authority = Authority.create(folder);
        node = Credentials.load(authority.issue(Identity.node(0), List.of()));
    }

    /** A client that names its node tries to resume its last session. */
    private static SSLEngine resuming(Credentials client) {
        SSLEngine engine = client.sslContext().createSSLEngine("node", 1);
        engine.setUseClientMode(true);
        return engine;
    }

    private Link link(SSLEngine engine) throws SSLException {
        SslHandler tls = node.linkServer(ByteBufAllocator.DEFAULT, Runnable::run);
        var server = new EmbeddedChannel(tls);
        var client = new EmbeddedChannel(new SslHandler(engine));
        try {
            for (int flight = 0; flight < 4; flight++) {
                pass(client, server);
                pass(server, client);
            }
            tls.handshakeFuture().syncUninterruptibly();
            server.writeOutbound(server.alloc().buffer().writeByte(1));
            pass(server, client);
            return new Link(
                    node.identify(tls.engine().getSession()),
                    engine.getSession().getPeerCertificates()[0]);
        } finally {
            server.finishAndReleaseAll();
            client.finishAndReleaseAll();
        }
    }

    private static void pass(EmbeddedChannel from, EmbeddedChannel to) {
        for (Object bytes = from.readOutbound(); bytes != null; bytes = from.readOutbound()) {
            to.writeInbound(bytes);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void itIsNative() {
        assertThat(List.<Port>of(node::linkServer, node::webServer, node::peerServer, node::peerClient))
                .allMatch(LinkTlsTest::isNative);
    }

    private static boolean isNative(Port port) {
        SslHandler tls = port.handler(ByteBufAllocator.DEFAULT, Runnable::run);
        new EmbeddedChannel(tls).finishAndReleaseAll();
        return tls.engine() instanceof ReferenceCountedOpenSslEngine;
    }

    /** Says whom the dialling node has reached. */
    private Optional<Identity> dial(Credentials other) {
        SslHandler tls = node.peerClient(ByteBufAllocator.DEFAULT, Runnable::run);
        var server = new EmbeddedChannel(other.peerServer(ByteBufAllocator.DEFAULT, Runnable::run));
        var client = new EmbeddedChannel(tls);
        try {
            for (int flight = 0; flight < 4; flight++) {
                pass(client, server);
                pass(server, client);
            }
            return node.identify(tls.engine().getSession());
        } finally {
            server.finishAndReleaseAll();
            client.finishAndReleaseAll();
        }
    }

    @Test
    void aNodeThatDialsRefusesAStrangerAndANodeThatHasBeenRevokedSince(@TempDir Path elsewhere) {
        Credentials other = Credentials.load(authority.issue(Identity.node(1), List.of()));
        assertThat(dial(other)).contains(Identity.node(1));
        Credentials stranger = Authority.create(elsewhere).credentials(Identity.node(1));
        assertThatThrownBy(() -> dial(stranger)).hasStackTraceContaining("valid certification path");

        authority.revoke(Role.NODE, "1", false);
        node.refresh();
        assertThatThrownBy(() -> dial(other)).hasStackTraceContaining("is revoked");
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void anotherAuthoritysUnitMayHaveAnyKeyAndOneThatMakesNoUnitsCostsNoSpeed() throws Exception {
        KeyPair pair = KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
        var name = new X500Principal("CN=u1,O=unit");
        var draft = new JcaX509v3CertificateBuilder(
                name, BigInteger.ONE, Date.from(Instant.EPOCH), Date.from(node.expiry()), name, pair.getPublic());
        Certificate own = new JcaX509CertificateConverter()
                .getCertificate(draft.build(new JcaContentSignerBuilder("Ed25519").build(pair.getPrivate())));
        var store = KeyStore.getInstance("JKS");
        store.load(null, null);
        store.setKeyEntry("own", pair.getPrivate(), new char[0], new Certificate[] {own});
        var keys = KeyManagerFactory.getInstance("SunX509");
        keys.init(store, new char[0]);
        Path folder = authority.folder(Identity.node(0));
        String pem = "-----BEGIN CERTIFICATE-----\n%s\n-----END CERTIFICATE-----\n"
                .formatted(Base64.getMimeEncoder().encodeToString(own.getEncoded()));
        Files.writeString(folder.resolve("ca.pem"), pem, StandardOpenOption.APPEND);
        assertThat(node.refresh()).isTrue();
        assertThat(List.<Port>of(node::linkServer, node::peerServer, node::peerClient))
                .allMatch(LinkTlsTest::isNative);
        assertThat(isNative(node::webServer)).isFalse();

        Files.writeString(folder.resolve("identities.csv"), "issuer;subject;role;name\nCN=u1,O=unit;*;unit;*\n");
        assertThat(node.refresh()).isTrue();
        assertThat(link(showing(keys.getKeyManagers())).client()).contains(UNIT);

        String table = "issuer;subject;role;name\nCN=u1,O=unit;CN=u1,O=unit;";
        Files.writeString(folder.resolve("identities.csv"), table + "unit;u1\n");
        assertThat(node.refresh()).isTrue();
        assertThat(link(showing(keys.getKeyManagers())).client()).contains(UNIT);

        Files.writeString(folder.resolve("identities.csv"), table + "viewer;ann\n");
        assertThat(node.refresh()).isTrue();
        assertThat(isNative(node::linkServer)).isTrue();
    }

    @Test
    void certificatesThatWouldTakeTheMemoryOfSeveralLinksAreRefused() {
        var bulky = authority.credentials(new Identity(Role.MAKER, "m", Set.of("x".repeat(9_000))));

        assertThatThrownBy(() -> link(bulky.clientEngine())).hasStackTraceContaining("8192 bytes in all");
    }

    private SSLEngine showing(KeyManager[] keys) throws GeneralSecurityException {
        var context = SSLContext.getInstance("TLSv1.3");
        context.init(keys, node.trustManagers().getTrustManagers(), null);
        SSLEngine engine = context.createSSLEngine();
        engine.setUseClientMode(true);
        return engine;
    }

    @Test
    void aUnitThatComesBackIsKnownUntilItIsRevoked() throws SSLException {
        Credentials unit = Credentials.load(authority.issue(UNIT, List.of()));
        for (int again = 0; again < 3; again++) {
            assertThat(link(resuming(unit)).client()).contains(UNIT);
            assertThat(link(unit.clientEngine()).client()).contains(UNIT);
        }

        authority.revoke(Role.UNIT, "u1", false);
        node.refresh();
        assertThat(link(resuming(unit)).client()).isEmpty();
    }

    @Test
    void aCertificateThatOncePassedIsRefusedOnceItsNodeIsRevokedOrItHasExpired() throws Exception {
        Credentials other = Credentials.load(authority.issue(Identity.node(1), List.of()));
        assertThat(link(other.clientEngine()).client()).contains(Identity.node(1));
        authority.revoke(Role.NODE, "1", false);
        node.refresh();
        assertThatThrownBy(() -> link(other.clientEngine())).hasStackTraceContaining("is revoked");

        Credentials brief = Credentials.load(authority.issue(UNIT, List.of(), Duration.ofSeconds(4)));
        assertThat(link(brief.clientEngine()).client()).contains(UNIT);
        Thread.sleep(Duration.between(Instant.now(), brief.expiry().plusMillis(100)));
        assertThatThrownBy(() -> link(brief.clientEngine())).hasStackTraceContaining("NotAfter");
    }

    @Test
    void aNewCertificateOfTheNodeIsShownEvenToAClientThatResumes() throws SSLException {
        Credentials unit = authority.credentials(UNIT);
        Certificate first = link(resuming(unit)).node();

        authority.issue(Identity.node(0), List.of("127.0.0.1"));
        assertThat(node.refresh()).isTrue();
        assertThat(link(resuming(unit)).node().getPublicKey()).isNotEqualTo(first.getPublicKey());
    }

    @Test
    void anotherAuthoritysUnitAClientWithNoCertificateAndOlderTlsAreRefused(@TempDir Path elsewhere) throws Exception {
        assertThat(link(authority.credentials(UNIT).clientEngine()).client()).contains(UNIT);
        KeyManager[] stranger =
                Authority.create(elsewhere).credentials(UNIT).keyManagers().getKeyManagers();
        assertThatThrownBy(() -> link(showing(stranger))).hasStackTraceContaining("HandshakeException");
        assertThatThrownBy(() -> link(showing(new KeyManager[0]))).hasStackTraceContaining("HandshakeException");

        SSLEngine older = authority.credentials(UNIT).clientEngine();
        older.setEnabledProtocols(new String[] {"TLSv1.2"});
        assertThatThrownBy(() -> link(older)).hasStackTraceContaining("HandshakeException");
    }
}
