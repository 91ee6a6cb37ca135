package tidewell.web.identity;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.stream.Collectors;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** An identity's files at one moment, as TLS needs them. */
record KeySet(
        Trust trust,
        PrivateKey key,
        SSLContext context,
        KeyManagerFactory keyManagers,
        TrustManagerFactory trustManagers) {
    static final String CERTIFICATE = "cert.pem";
    static final String KEY = "key.pem";
    static final String AUTHORITIES = "ca.pem";
    static final String CLUSTER_AUTHORITIES = "cluster-ca.pem";
    static final String REVOCATIONS = "crl.pem";

    static KeySet of(Trust trust, PrivateKey key) throws GeneralSecurityException {
        // Unlike the default kind, this one does not spend 10,000 hash rounds on hiding a key that stays in memory.
        KeyStore store = KeyStore.getInstance("JKS");
        try {
            store.load(null, null);
        } catch (IOException impossible) {
            throw new IllegalStateException(impossible);
        }
        var checks = new PKIXBuilderParameters(
                trust.issuers().certificates().stream()
                        .map(authority -> new TrustAnchor(authority, null))
                        .collect(Collectors.toSet()),
                null);
        // The JDK's own check would refuse every certificate of an authority that has no list here.
        checks.setRevocationEnabled(false);
        checks.addCertPathChecker(new RevokedNodes(trust));
        var checkers = TrustManagerFactory.getInstance("PKIX");
        checkers.init(new CertPathTrustManagerParameters(checks));
        store.setKeyEntry("own", key, new char[0], new X509Certificate[] {trust.own()});
        var keys = KeyManagerFactory.getInstance("SunX509");
        keys.init(store, new char[0]);
        SSLContext context = SSLContext.getInstance("TLSv1.3");
        context.init(keys.getKeyManagers(), checkers.getTrustManagers(), null);
        return new KeySet(trust, key, context, keys, checkers);
    }
}
