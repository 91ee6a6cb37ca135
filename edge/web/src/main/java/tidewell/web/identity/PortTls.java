package tidewell.web.identity;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSslCachingX509KeyManagerFactory;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.UncheckedIOException;
import javax.net.ssl.SSLException;
import javax.net.ssl.X509ExtendedTrustManager;
import tidewell.web.identity.Issuers.Issuer;

/**
 * A key set's TLS for one use: BoringSSL's, or the JDK's where Netty cannot load that. The JDK's is several times as slow to
 * shake hands, and encrypts slowly until it has been compiled. See journal/decisions/native-tls.md.
 */
record PortTls(KeySet keys, SslContext context) {
    /** A connection keeps all that its client has shown, needed or not, and links come by the thousand. */
    private static final int MAX_LINK_CHAIN_BYTES = 8 << 10;

    /** The JDK's own limit. An operator's certificate may name a thousand pools. */
    private static final int MAX_CHAIN_BYTES = 32 << 10;

    enum Use {
        LINKS,
        WEB,
        PEERS,
        DIALLING_PEERS;

        boolean mayMeetCertificatesOf(Issuer issuer, Trust trust) {
            return switch (this) {
                case LINKS -> trust.mayLink(issuer);
                case WEB -> true;
                case PEERS, DIALLING_PEERS -> trust.isOfTheCluster(issuer);
            };
        }

        int maxChainBytes() {
            return this == LINKS ? MAX_LINK_CHAIN_BYTES : MAX_CHAIN_BYTES;
        }
    }

    static PortTls of(KeySet keys, Use use) {
        var own = new OpenSslCachingX509KeyManagerFactory(keys.keyManagers());
        var checks = (X509ExtendedTrustManager) keys.trustManagers().getTrustManagers()[0];
        // A node is known by its certificate, and not by its host's name.
        SslContextBuilder side = use == Use.DIALLING_PEERS
                ? SslContextBuilder.forClient().keyManager(own).endpointIdentificationAlgorithm(null)
                : SslContextBuilder.forServer(own).clientAuth(ClientAuth.REQUIRE);
        try {
            return new PortTls(
                    keys,
                    side.sslProvider(provider(keys, use))
                            .trustManager(new CheckedChains(checks, use.maxChainBytes()))
                            .protocols("TLSv1.3")
                            .build());
        } catch (SSLException unusable) {
            throw new UncheckedIOException(unusable);
        }
    }

    static boolean isOnTheHeap(KeySet keys, Use use) {
        return provider(keys, use) == SslProvider.JDK;
    }

    /** BoringSSL takes no Ed25519, P-521 or RSA-PSS key from the other end, and another's authority may have certified those. */
    private static SslProvider provider(KeySet keys, Use use) {
        boolean anyKey = keys.trust().issuers().all().stream()
                .anyMatch(it -> !Signer.made(it.certificate()) && use.mayMeetCertificatesOf(it, keys.trust()));
        return anyKey ? SslProvider.JDK : SslContext.defaultServerProvider();
    }
}
