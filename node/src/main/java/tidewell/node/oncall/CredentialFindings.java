package tidewell.node.oncall;

import java.util.ArrayList;
import java.util.List;
import tidewell.catalog.Catalog;
import tidewell.web.identity.Credentials;
import tidewell.web.identity.Expiries;
import tidewell.web.identity.Identity;

/** What in a node's TLS files, or in its clients' certificates, keeps somebody out or soon will. */
final class CredentialFindings {
    private final String self;
    private final Credentials credentials;
    private final List<Finding> found = new ArrayList<>();

    private CredentialFindings(String self, Credentials credentials) {
        this.self = self;
        this.credentials = credentials;
    }

    static List<Finding> of(String self, Credentials credentials, Catalog catalog) {
        var findings = new CredentialFindings(self, credentials);
        findings.checkFiles();
        findings.checkEnds();
        if (catalog.informed()) {
            credentials.named().forEach(who -> findings.checkPools(who, catalog));
        }
        return findings.found;
    }

    private void checkFiles() {
        credentials
                .problem()
                .ifPresent(problem -> warn(
                        self + " keeps some of its earlier TLS files, because " + problem,
                        "Put a complete set in its tls folder."));
        if (credentials.hasLostItsTable()) {
            warn(
                    self + " has lost its identities.csv, and refuses all whom that named",
                    "Copy it into its tls folder, or take their authorities out of its ca.pem.");
        }
        if (credentials.hasUnnamedSibling()) {
            warn(
                    self + " trusts a second authority from `tidewell pki`, but refuses all its certificates",
                    "If it is this cluster's, put both authorities in cluster-ca.pem in the tls folder of every node.");
        }
        for (String problem : credentials.failingAuthorities()) {
            warn(
                    "in the ca.pem of " + self + ", " + problem,
                    "No certificate holds without the authorities above it. Get new ones, and then take it out of ca.pem.");
        }
    }

    private void checkEnds() {
        String renew = "Run `tidewell pki issue`, and copy the new cert.pem and key.pem into its tls folder.";
        if (credentials.own().isEmpty()) {
            found.add(Finding.critical("the certificate of " + self + " is revoked or expired", renew));
        } else if (Expiries.isSoon(credentials.expiry())) {
            warn("the certificate of " + self + " expires at " + credentials.expiry(), renew);
        }
        credentials.clientExpiries().forEach((client, expiry) -> {
            if (Expiries.isSoon(expiry)) {
                warn(
                        "the certificate of " + client + " expires at " + expiry,
                        "Run `tidewell pki issue`, and hand them the new folder. Revoke the old one once they use it.");
            }
        });
        credentials
                .unitExpiries()
                .ifPresent(units -> warn(
                        "of the units linked to %s, %d %s a certificate that expires within %d days, and first that of %s at %s"
                                .formatted(
                                        self,
                                        units.count(),
                                        units.count() == 1 ? "has" : "have",
                                        Expiries.NOTICE.toDays(),
                                        units.first(),
                                        units.firstEnd()),
                        "Run `tidewell pki issue` for each, and hand its site the new folder."));
    }

    private void checkPools(Identity who, Catalog catalog) {
        List<String> unknown = who.pools().stream()
                .filter(pool -> catalog.directory().poolRow(pool).isEmpty())
                .sorted()
                .toList();
        if (!unknown.isEmpty()) {
            warn(
                    "the identities.csv of " + self + " gives " + who + " pools that do not exist: "
                            + String.join(", ", unknown),
                    "Spell them as `tidewell pools list` does, or create them.");
        }
    }

    private void warn(String problem, String action) {
        found.add(Finding.warning(problem, action));
    }
}
