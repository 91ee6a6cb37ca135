package tidewell.web.identity;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSslCachingX509KeyManagerFactory;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.UncheckedIOException;
import javax.net.ssl.SSLException;
import javax.net.ssl.X509ExtendedTrustManager;

/** A key set's TLS for a port whose clients may come by the thousand: BoringSSL's, or the JDK's where Netty cannot load that. */
record LinkTls(KeySet keys, SslContext context) {
    static LinkTls of(KeySet keys) {
        var checks = (X509ExtendedTrustManager) keys.trustManagers().getTrustManagers()[0];
        try {
            return new LinkTls(
                    keys,
                    SslContextBuilder.forServer(new OpenSslCachingX509KeyManagerFactory(keys.keyManagers()))
                            .sslProvider(provider(keys))
                            .trustManager(new CheckedChains(checks))
                            .clientAuth(ClientAuth.REQUIRE)
                            .protocols("TLSv1.3")
                            .build());
        } catch (SSLException unusable) {
            throw new UncheckedIOException(unusable);
        }
    }

    static boolean isOnTheHeap(KeySet keys) {
        return provider(keys) == SslProvider.JDK;
    }

    /** BoringSSL takes no client with an Ed25519, P-521 or RSA-PSS key, and another's authority may have certified those. */
    private static SslProvider provider(KeySet keys) {
        boolean anyKey = keys.trust().issuers().all().stream()
                .anyMatch(it -> !Signer.made(it.certificate()) && keys.trust().mayLink(it));
        return anyKey ? SslProvider.JDK : SslContext.defaultServerProvider();
    }
}
