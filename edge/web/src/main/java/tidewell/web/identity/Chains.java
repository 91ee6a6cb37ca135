package tidewell.web.identity;

import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.Set;
import java.util.stream.Stream;
import tidewell.web.identity.Issuers.Issuer;

/**
 * How long each authority holds: only while every one above it in {@code ca.pem} does. An authority may have several
 * certificates, as when it was renewed or two roots have signed it, and then one chain that holds is enough.
 */
record Chains(Issuers issuers, Distrust distrust) {
    /**
     * When a chain ends, and the authority in it that does so.
     *
     * @param end {@link Instant#MIN} if that one is revoked
     */
    record End(Instant end, X509Certificate of) {
        private static final Comparator<End> EARLIEST_FIRST = Comparator.comparing(End::end);

        boolean isPast() {
            return !end.isAfter(Instant.now());
        }

        /** As "the authority CN=Grid CA is revoked". */
        @Override
        public String toString() {
            return "the authority " + of.getSubjectX500Principal().getName()
                    + (end.equals(Instant.MIN) ? " is revoked" : (isPast() ? " expired at " : " expires at ") + end);
        }
    }

    End endOf(Issuer authority) {
        return endOf(authority, Set.of());
    }

    private End endOf(Issuer authority, Set<Issuer> below) {
        return issuers.all().stream()
                .filter(it -> it.isSameAuthorityAs(authority) && !below.contains(it))
                .map(it -> endOfCertificate(it, Distrust.union(below, Set.of(it))))
                .max(End.EARLIEST_FIRST)
                // Two authorities have signed each other, and the chain has come round.
                .orElse(new End(Instant.MAX, authority.certificate()));
    }

    private End endOfCertificate(Issuer authority, Set<Issuer> path) {
        X509Certificate certificate = authority.certificate();
        var own = new End(certificate.getNotAfter().toInstant(), certificate);
        var revoked = new End(Instant.MIN, certificate);
        Issuer above = issuers.of(certificate).orElse(null);
        if (above == null) {
            return own;
        }
        if (above.isSameAuthorityAs(authority)) {
            // A root is often number 1, and a number without its issuer was never meant for it.
            return distrust.isListedBy(above.key(), certificate.getSerialNumber()) ? revoked : own;
        }
        if (distrust.revokes(above.key(), certificate.getSerialNumber())) {
            return revoked;
        }
        return Stream.of(own, endOf(above, path)).min(End.EARLIEST_FIRST).orElseThrow();
    }
}
