package tidewell.web.identity;

import java.security.cert.CertPathValidatorException;
import java.security.cert.Certificate;
import java.security.cert.PKIXCertPathChecker;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.Optional;
import java.util.Set;

/**
 * Ends a handshake with a revoked node, before anything is sent to it. Other revoked identities pass here, so that a
 * node can tell them why it refuses them.
 */
final class RevokedNodes extends PKIXCertPathChecker {
    private final Trust trust;

    RevokedNodes(Trust trust) {
        this.trust = trust;
    }

    @Override
    public void check(Certificate certificate, Collection<String> unresolvedExtensions)
            throws CertPathValidatorException {
        if (certificate instanceof X509Certificate shown) {
            Optional<Identity> node = Identity.of(shown).filter(identity -> identity.role() == Role.NODE);
            if (node.isPresent() && trust.revokes(shown)) {
                throw new CertPathValidatorException("the certificate of " + node.get() + " is revoked");
            }
        }
    }

    @Override
    public void init(boolean forward) {}

    @Override
    public boolean isForwardCheckingSupported() {
        return true;
    }

    @Override
    public Set<String> getSupportedExtensions() {
        return Set.of();
    }
}
