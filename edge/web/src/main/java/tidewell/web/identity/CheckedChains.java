package tidewell.web.identity;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Checks the signatures of a client's certificates once, and their dates each time. Those signatures are the dearest part of a handshake.
 * It lasts only as long as its key set, so a change of authorities or of revocations has all checked again.
 */
final class CheckedChains extends X509ExtendedTrustManager {
    private static final int MAX_CHAINS = 200_000;

    private final X509ExtendedTrustManager checks;
    private final int maxChainBytes;
    private final Set<Digest> passed = ConcurrentHashMap.newKeySet();

    CheckedChains(X509ExtendedTrustManager checks, int maxChainBytes) {
        this.checks = checks;
        this.maxChainBytes = maxChainBytes;
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String kind, SSLEngine engine) throws CertificateException {
        Digest digest = Digest.of(chain);
        if (passed.contains(digest) && isCurrent(chain)) {
            return;
        }
        int bytes = 0;
        for (X509Certificate certificate : chain) {
            bytes += certificate.getEncoded().length;
        }
        if (bytes > maxChainBytes) {
            throw new CertificateException("a client's certificates may have " + maxChainBytes + " bytes in all");
        }
        checks.checkClientTrusted(chain, kind, engine);
        if (passed.size() >= MAX_CHAINS) {
            passed.clear();
        }
        passed.add(digest);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String kind, Socket socket) throws CertificateException {
        checks.checkClientTrusted(chain, kind, socket);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String kind) throws CertificateException {
        checks.checkClientTrusted(chain, kind);
    }

    private static boolean isCurrent(X509Certificate[] chain) {
        try {
            for (X509Certificate certificate : chain) {
                certificate.checkValidity();
            }
            return true;
        } catch (CertificateException outOfDate) {
            return false;
        }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String kind, SSLEngine engine) throws CertificateException {
        checks.checkServerTrusted(chain, kind, engine);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String kind, Socket socket) throws CertificateException {
        checks.checkServerTrusted(chain, kind, socket);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String kind) throws CertificateException {
        checks.checkServerTrusted(chain, kind);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return checks.getAcceptedIssuers();
    }
}
