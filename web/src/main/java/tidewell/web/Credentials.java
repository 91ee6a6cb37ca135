package tidewell.web;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManagerFactory;
import tidewell.input.InputException;

/** One identity's folder: {@code cert.pem}, {@code key.pem}, and the {@code ca.pem} that it trusts. */
public final class Credentials {
    private final SSLContext context;

    private Credentials(SSLContext context) {
        this.context = context;
    }

    public static Credentials load(Path folder) {
        List<X509Certificate> chain = Pem.certificates(folder.resolve("cert.pem"));
        try {
            KeyStore store = KeyStore.getInstance("PKCS12");
            store.load(null, null);
            store.setCertificateEntry(
                    "ca", Pem.certificates(folder.resolve("ca.pem")).getFirst());
            var trust = TrustManagerFactory.getInstance("PKIX");
            trust.init(store);
            var key = Pem.key(folder.resolve("key.pem"), chain.getFirst());
            store.setKeyEntry("own", key, new char[0], chain.toArray(X509Certificate[]::new));
            var keys = KeyManagerFactory.getInstance("SunX509");
            keys.init(store, new char[0]);
            SSLContext context = SSLContext.getInstance("TLSv1.3");
            context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
            return new Credentials(context);
        } catch (IOException | GeneralSecurityException problem) {
            throw new InputException(folder + " is not a usable identity: " + problem.getMessage(), problem);
        }
    }

    static SSLParameters parameters() {
        var parameters = new SSLParameters();
        parameters.setProtocols(new String[] {"TLSv1.3"});
        return parameters;
    }

    /** For clients and servers alike. */
    public SSLContext sslContext() {
        return context;
    }

    /** Who is at the other end. */
    public Optional<Identity> identify(SSLSession session) {
        try {
            return Identity.of((X509Certificate) session.getPeerCertificates()[0]);
        } catch (SSLPeerUnverifiedException anonymous) {
            return Optional.empty();
        }
    }
}
