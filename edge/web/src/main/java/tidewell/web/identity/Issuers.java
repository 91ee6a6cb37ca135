package tidewell.web.identity;

import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateEncodingException;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPublicKey;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/** The authorities of a {@code ca.pem}. Only a signature says which of them issued something. */
final class Issuers {
    private static final int MAX_REMEMBERED = 200_000;

    /** Well formed: the numbers 1 and 1 in DER. */
    private static final byte[] ANY_SIGNATURE = {0x30, 6, 2, 1, 1, 2, 1, 1};

    /** @param key as in a {@link Revocation} */
    record Issuer(X509Certificate certificate, String key) {
        boolean isSameAuthorityAs(Issuer other) {
            return key.equals(other.key) && isNamed(other.certificate.getSubjectX500Principal());
        }

        boolean isNamed(X500Principal name) {
            return certificate.getSubjectX500Principal().equals(name);
        }

        /** Why nothing that it signs can be checked. The JDK reads keys on curves that it cannot compute with. */
        Optional<String> flaw() {
            if (!(certificate.getPublicKey() instanceof ECPublicKey)) {
                return Optional.empty();
            }
            try {
                var signature = Signature.getInstance("SHA256withECDSA");
                signature.initVerify(certificate.getPublicKey());
                var _ = signature.verify(ANY_SIGNATURE);
                return Optional.empty();
            } catch (GeneralSecurityException problem) {
                return Optional.of("Java cannot check signatures of the authority "
                        + certificate.getSubjectX500Principal().getName() + " (" + problem.getMessage() + ")");
            }
        }
    }

    private interface Signed {
        void verify(PublicKey key) throws GeneralSecurityException;
    }

    private final List<Issuer> all;

    /** Each status asks, and to find them checks a signature. */
    private volatile @Nullable List<String> flaws;

    /** A certificate is asked about at each request, and to check its signature takes most of a millisecond. */
    private final Map<Digest, Optional<Issuer>> found = new ConcurrentHashMap<>();

    Issuers(List<X509Certificate> authorities) {
        all = authorities.stream().map(it -> new Issuer(it, Digest.ofKey(it))).toList();
    }

    /** Keeps what was found, if they are the same. */
    Issuers replacedBy(List<X509Certificate> authorities) {
        return authorities.equals(certificates()) ? this : new Issuers(authorities);
    }

    List<Issuer> all() {
        return all;
    }

    List<String> flaws() {
        List<String> known = flaws;
        if (known == null) {
            known = all.stream().flatMap(it -> it.flaw().stream()).toList();
            flaws = known;
        }
        return known;
    }

    List<X509Certificate> certificates() {
        return all.stream().map(Issuer::certificate).toList();
    }

    /** A handshake takes any chain, and one authority could give a link of its own the name of another. */
    Optional<Issuer> of(X509Certificate certificate) {
        if (found.size() >= MAX_REMEMBERED) {
            found.clear();
        }
        try {
            return found.computeIfAbsent(
                    Digest.of(certificate), _ -> signer(certificate.getIssuerX500Principal(), certificate::verify));
        } catch (CertificateEncodingException _) {
            return Optional.empty();
        }
    }

    Optional<Issuer> of(X509CRL list) {
        return signer(list.getIssuerX500Principal(), list::verify);
    }

    private Optional<Issuer> signer(X500Principal name, Signed signed) {
        return all.stream()
                .filter(it -> it.isNamed(name) && verifies(it, signed))
                .findFirst();
    }

    private static boolean verifies(Issuer issuer, Signed signed) {
        try {
            signed.verify(issuer.certificate().getPublicKey());
            return true;
        } catch (GeneralSecurityException _) {
            return false;
        }
    }
}
