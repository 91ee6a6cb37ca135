package tidewell.web.identity;

import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import tidewell.web.identity.Issuers.Issuer;

/**
 * Whose certificates hold for the owner of {@code own}, and who their holders are.
 *
 * @param clusterKeys of the authorities that come before or after the owner's own
 */
record Trust(X509Certificate own, Issuers issuers, Set<String> clusterKeys, IdentityTable table, Distrust distrust) {
    Trust(X509Certificate own, Issuers issuers) {
        this(own, issuers, Set.of(), IdentityTable.NONE, Distrust.NONE);
    }

    Trust {
        var earlier = distrust.confined();
        var confined = issuers.all().stream()
                .filter(it -> table.names(it.certificate()) || earlier.contains(it.key()))
                .map(Issuer::key)
                .collect(Collectors.toSet());
        distrust = confined.equals(earlier) ? distrust : new Distrust(distrust.revoked(), confined, distrust.holds());
    }

    Trust ownedBy(X509Certificate other) {
        return new Trust(other, issuers, clusterKeys, table, distrust);
    }

    /** Empty unless it is good now. */
    Optional<Identity> identify(X509Certificate certificate) {
        return issuers.of(certificate)
                .filter(_ -> holds(certificate))
                .flatMap(it -> isOfTheCluster(it) ? Identity.of(certificate) : table.identify(certificate));
    }

    boolean holds(X509Certificate certificate) {
        return certificate.getNotAfter().toInstant().isAfter(Instant.now())
                && issuers.of(certificate).isPresent()
                && !revokes(certificate);
    }

    /** When it stops being good, by its own end or by that of an authority above it. */
    Instant endOf(X509Certificate certificate) {
        Instant own = certificate.getNotAfter().toInstant();
        Instant above = issuers.of(certificate)
                .map(it -> new Chains(issuers, distrust).endOf(it).end())
                .orElse(Instant.MIN);
        return above.isBefore(own) ? above : own;
    }

    /** Itself, or by the end of an authority above it. */
    boolean revokes(X509Certificate certificate) {
        return endedAuthorityOf(certificate).isPresent()
                || issuers.of(certificate)
                        .filter(it -> distrust.revokes(it.key(), certificate.getSerialNumber()))
                        .isPresent();
    }

    Optional<Chains.End> endedAuthorityOf(X509Certificate certificate) {
        return issuers.of(certificate).map(new Chains(issuers, distrust)::endOf).filter(Chains.End::isPast);
    }

    /** The authorities that have ended, or soon will, and take a chain with them. */
    List<Chains.End> endingAuthorities() {
        return issuers.all().stream()
                .map(new Chains(issuers, distrust)::endOf)
                .filter(it -> Expiries.isSoon(it.end()))
                .distinct()
                .toList();
    }

    /** A table has named it, so a folder with no table has lost one. */
    private boolean isConfined(Issuer issuer) {
        return distrust.confined().contains(issuer.key()) && !isOfTheCluster(issuer);
    }

    /** The owner's own, or one that comes before or after it. Any other gives the roles of its rows alone. */
    boolean isOfTheCluster(Issuer issuer) {
        return isOwn(issuer) || clusterKeys.contains(issuer.key());
    }

    private boolean isOwn(Issuer issuer) {
        return issuers.of(own).filter(it -> it.key().equals(issuer.key())).isPresent();
    }

    /** Whether the holder of this certificate and the owner would each take the other for one of their cluster. */
    boolean sharesAClusterWith(X509Certificate other) {
        return issuers.of(other).stream().allMatch(this::isOfTheCluster)
                && issuers.of(own).stream().allMatch(ownedBy(other)::isOfTheCluster);
    }

    boolean confinesAny() {
        return issuers.all().stream().anyMatch(this::isConfined);
    }

    boolean hasUnnamedSibling() {
        return issuers.all().stream()
                .anyMatch(it -> Signer.made(it.certificate()) && !isOfTheCluster(it) && !isConfined(it));
    }

    /** Whether this authority can make a unit or a maker. */
    boolean mayLink(Issuer issuer) {
        return isOfTheCluster(issuer) || table.mayLink(issuer.certificate());
    }
}
