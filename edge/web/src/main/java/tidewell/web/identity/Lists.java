package tidewell.web.identity;

import java.math.BigInteger;
import java.security.cert.CRLReason;
import java.security.cert.X509CRL;
import java.security.cert.X509CRLEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tidewell.web.identity.Holds.Series;

/** What the revocation lists of one file say together, by RFC 5280. Their dates only put them in order. */
final class Lists {
    private static final String NUMBER = "2.5.29.20";
    private static final String DELTA_OF = "2.5.29.27";
    private static final String DISTRIBUTION_POINT = "2.5.29.28";
    private static final int HEADER_BYTES = 4;

    /** The changes since the complete list with the number {@code base}. */
    private record Delta(String name, Series series, BigInteger base, Holds added, Set<BigInteger> lifted) {}

    private final Consumer<String> problems;
    private final Set<Revocation> revoked = new HashSet<>();
    private final Map<Series, Holds> complete = new HashMap<>();
    private final List<Delta> deltas = new ArrayList<>();

    Lists(Consumer<String> problems) {
        this.problems = problems;
    }

    /** @param issuer the key that signed it */
    void add(X509CRL list, String issuer) {
        String name = list.getIssuerX500Principal().getName();
        var held = new HashSet<BigInteger>();
        var lifted = new HashSet<BigInteger>();
        for (X509CRLEntry entry : entries(list)) {
            if (entry.getCertificateIssuer() != null) {
                problems.accept("has an indirect list of " + name + ", with certificates of "
                        + entry.getCertificateIssuer().getName() + ": ask for that authority's own list");
            } else if (entry.getRevocationReason() == CRLReason.CERTIFICATE_HOLD) {
                held.add(entry.getSerialNumber());
            } else if (entry.getRevocationReason() == CRLReason.REMOVE_FROM_CRL) {
                lifted.add(entry.getSerialNumber());
            } else {
                revoked.add(new Revocation(issuer, entry.getSerialNumber()));
            }
        }
        byte[] point = list.getExtensionValue(DISTRIBUTION_POINT);
        var series = new Series(issuer, point == null ? Series.WHOLE : Digest.hex(point));
        var holds = new Holds(
                number(list, NUMBER).orElse(BigInteger.ZERO),
                list.getThisUpdate().toInstant().getEpochSecond(),
                held);
        number(list, DELTA_OF)
                .ifPresentOrElse(
                        base -> deltas.add(new Delta(name, series, base, holds, lifted)),
                        () -> complete.merge(series, holds, Holds::and));
    }

    Distrust distrust() {
        var newest = new HashMap<>(complete);
        for (Delta delta : deltas) {
            Holds base = complete.get(delta.series());
            if (base == null || base.number().compareTo(delta.base()) < 0) {
                problems.accept(
                        "has a delta list of " + delta.name() + " without the complete list that it adds to, number "
                                + delta.base() + " or later: put both in the file");
                continue;
            }
            Set<BigInteger> held = Distrust.union(base.serials(), delta.added().serials());
            held.removeAll(delta.lifted());
            newest.merge(
                    delta.series(),
                    new Holds(delta.added().number(), delta.added().issuedSeconds(), held),
                    Holds::and);
        }
        return new Distrust(revoked, Set.of(), newest);
    }

    static List<? extends X509CRLEntry> entries(X509CRL list) {
        return Stream.ofNullable(list.getRevokedCertificates())
                .flatMap(Set::stream)
                .toList();
    }

    /** The JDK has checked that it is an integer in an octet string. It has 20 bytes at most, so each header has two. */
    private static Optional<BigInteger> number(X509CRL list, String extension) {
        return Optional.ofNullable(list.getExtensionValue(extension))
                .map(der -> new BigInteger(der, HEADER_BYTES, der.length - HEADER_BYTES));
    }
}
