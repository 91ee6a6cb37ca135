package tidewell.web.identity;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Provider;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.CRLNumber;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.asn1.x509.DistributionPointName;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.IssuingDistributionPoint;
import org.bouncycastle.cert.X509v2CRLBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.jce.provider.BouncyCastleProvider;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A grid operator's root, the authority under it, and the lists of both, as RFC 5280 has them. */
@Tag("slow")
class OperatorsAuthorityTest {
    private static final Provider ALL_CURVES = new BouncyCastleProvider();
    private static final int YEAR = 365;

    private final Path folder;
    private final String ownAuthority;
    private final String ownList;
    private final Holder root;
    private final Holder issuing;
    private final Holder scada;
    private KeySet keys;
    private String problem = "";
    private long serials;

    OperatorsAuthorityTest(@TempDir Path pki) throws Exception {
        folder = Authority.create(pki).issue(Identity.node(0), List.of());
        ownAuthority = Files.readString(folder.resolve(KeySet.AUTHORITIES));
        ownList = Files.readString(folder.resolve(KeySet.REVOCATIONS));
        keys = new FolderReading(folder).first(Distrust.NONE);
        root = new Holder("CN=Root", null, YEAR, Signer.newKeys());
        issuing = root.issue("CN=Issuing", YEAR);
        scada = issuing.issue("CN=scada", YEAR);
        trust(root, issuing);
        name("CN=scada");
        assertThat(steers(scada)).isTrue();
    }

    @Test
    void aRevokedAuthorityTakesItsCertificatesWithItForGood() throws Exception {
        lists(root.signed(root.list(2, Map.of(issuing, CRLReason.cACompromise))));

        assertThat(steers(scada)).isFalse();
        assertThat(restarted().failingAuthorities()).containsExactly("the authority CN=Issuing is revoked");
        lists(root.signed(root.list(3, Map.of())));
        restarted();
        assertThat(steers(scada)).isFalse();
    }

    @Test
    void soDoesOneFurtherUp() throws Exception {
        Holder between = root.issue("CN=Between", YEAR);
        trust(root, between, new Holder("CN=Issuing", between, YEAR, issuing.pair));
        assertThat(steers(scada)).isTrue();

        lists(root.signed(root.list(2, Map.of(between, CRLReason.cACompromise))));

        assertThat(steers(scada)).isFalse();
    }

    @Test
    void anExpiredAuthorityHoldsOnlyByARenewedCertificate() throws Exception {
        var expired = new Holder("CN=Issuing", root, -1, issuing.pair);
        trust(root, expired);
        assertThat(steers(scada)).isFalse();
        assertThat(restarted().failingAuthorities()).singleElement().asString().contains("CN=Issuing expired at");

        trust(root, expired, issuing);

        assertThat(steers(scada)).isTrue();
        assertThat(restarted().failingAuthorities()).isEmpty();
    }

    @Test
    void aRootThatWillSoonEndIsNamedOnce() throws Exception {
        trust(new Holder("CN=Root", null, 5, root.pair), issuing);

        assertThat(steers(scada)).isTrue();
        assertThat(restarted().failingAuthorities()).singleElement().asString().contains("CN=Root expires at");
    }

    @Test
    void aHoldLastsWhileTheNewestListHasIt() throws Exception {
        String held = issuing.signed(issuing.list(2, Map.of(scada, CRLReason.certificateHold)));
        lists(held);
        assertThat(steers(scada)).isFalse();
        lists(issuing.signed(issuing.list(1, Map.of())));
        restarted();
        assertThat(steers(scada)).as("under an older list").isFalse();

        lists(issuing.signed(issuing.list(3, Map.of())));
        assertThat(steers(scada)).isTrue();
        lists(held);
        restarted();
        assertThat(steers(scada)).as("with the older hold back").isTrue();
    }

    @Test
    void aListOfAnotherPartLiftsNoHold() throws Exception {
        lists(issuing.signed(part("a", issuing.list(2, Map.of(scada, CRLReason.certificateHold)))));

        lists(issuing.signed(part("b", issuing.list(3, Map.of()))));
        assertThat(steers(scada)).isFalse();

        lists(issuing.signed(part("a", issuing.list(4, Map.of()))));
        assertThat(steers(scada)).isTrue();
    }

    @Test
    void aDeltaListIsAppliedToItsBase() throws Exception {
        Holder second = issuing.issue("CN=scada", YEAR);
        Holder third = issuing.issue("CN=scada", YEAR);
        String base = issuing.signed(
                issuing.list(2, Map.of(scada, CRLReason.certificateHold, second, CRLReason.certificateHold)));

        lists(delta(2, issuing.list(3, Map.of(scada, CRLReason.removeFromCRL, third, CRLReason.keyCompromise))), base);

        assertThat(problem).isEmpty();
        assertThat(List.of(steers(scada), steers(second), steers(third))).containsExactly(true, false, false);
    }

    @Test
    void oneWithoutItsBaseIsNamedAndLiftsNothing() throws Exception {
        lists(
                issuing.signed(issuing.list(2, Map.of(scada, CRLReason.certificateHold))),
                delta(5, issuing.list(6, Map.of(scada, CRLReason.removeFromCRL))));

        assertThat(problem).contains("a delta list of CN=Issuing", "number 5 or later");
        assertThat(steers(scada)).isFalse();
    }

    /** The first is the subject with its strings' encodings, and the second a row as OpenSSL prints it or a person types it. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "1.2.840.113549.1.9.2=#1603727475,CN=a | CN=a,unstructuredName=rtu",
                "2.5.4.5=#0c0137,CN=a | CN=a,serialNumber=7",
                "1.2.840.113549.1.9.1=#0c03614062,CN=a | CN=a,emailAddress=A@b",
                "1.3.9999.1=#0c0178,CN=a | CN=a,1.3.9999.1=x",
                "2.5.4.5=#1e0400370038+CN=abc | serialNumber=78+CN=abc",
                "CN=#0c0461202062 | CN=A b"
            })
    void namesAreComparedByTheirValues(String subject, String row) throws Exception {
        name(row);

        assertThat(problem).isEmpty();
        assertThat(steers(issuing.issue(subject, YEAR))).isTrue();
        assertThat(steers(issuing.issue(subject.replace("CN=", "OU="), YEAR))).isFalse();
    }

    @Test
    void anAuthorityOnACurveThatJavaLacksIsNamed() throws Exception {
        var generator = KeyPairGenerator.getInstance("EC", ALL_CURVES);
        generator.initialize(new ECGenParameterSpec("brainpoolP256r1"));
        var brainpool = new Holder("CN=Brain", null, YEAR, generator.generateKeyPair());

        trust(root, issuing, brainpool);
        assertThat(restarted().failingAuthorities()).singleElement().asString().contains("CN=Brain", "brainpool");

        lists(brainpool.signed(brainpool.list(1, Map.of())));
        assertThat(problem).contains("CN=Brain", "brainpool");
    }

    @Test
    void unitsThatWillSoonEndAreCountedWhileTheyAreLinked() throws Exception {
        var expiries = new Expiries();
        for (int days : new int[] {9, 2, YEAR}) {
            expiries.note(new Identity(Role.UNIT, "u" + days, Set.of()), issuing.issue("CN=u", days).certificate, 0);
        }

        assertThat(expiries.units(1).map(it -> it.count() + " " + it.first())).contains("2 u2");
        assertThat(expiries.units(Expiries.IN_USE.toNanos())).isEmpty();
    }

    @Test
    void theClustersOwnListIsAsOldAsItsAuthority() throws Exception {
        var signer = new Signer(root.certificate, root.pair.getPrivate());
        put(KeySet.REVOCATIONS, Pem.text("X509 CRL", signer.revocationList(Set.of())));

        assertThat(Pem.revocations(folder.resolve(KeySet.REVOCATIONS))
                        .getFirst()
                        .getThisUpdate())
                .isEqualTo(root.certificate.getNotBefore());
    }

    private boolean steers(Holder client) {
        return keys.trust().identify(client.certificate).isPresent();
    }

    /** With what the node has stored. */
    private Credentials restarted() {
        Distrust stored = Distrust.parse(keys.trust().distrust().lines().toList());
        keys = new FolderReading(folder).first(stored);
        return Credentials.load(folder, stored);
    }

    private void trust(Holder... authorities) throws IOException {
        put(
                KeySet.AUTHORITIES,
                ownAuthority + List.of(authorities).stream().map(it -> it.pem).collect(Collectors.joining()));
    }

    private void name(String subject) throws IOException {
        put(IdentityTable.FILE, "issuer;subject;role;name;pools\nCN=Issuing;" + subject + ";operator;tso;a\n");
    }

    private void lists(String... lists) throws IOException {
        put(KeySet.REVOCATIONS, ownList + String.join("", lists));
    }

    private void put(String file, String text) throws IOException {
        Files.writeString(folder.resolve(file), text);
        var reading = new FolderReading(folder);
        keys = reading.after(keys, Distrust.NONE);
        problem = reading.problem().map(Exception::getMessage).orElse("");
    }

    private String delta(int base, X509v2CRLBuilder list) throws Exception {
        return issuing.signed(
                list.addExtension(Extension.deltaCRLIndicator, true, new CRLNumber(BigInteger.valueOf(base))));
    }

    private static X509v2CRLBuilder part(String name, X509v2CRLBuilder list) throws IOException {
        var point = new DistributionPointName(new GeneralNames(new GeneralName(GeneralName.dNSName, name)));
        return list.addExtension(
                Extension.issuingDistributionPoint, true, new IssuingDistributionPoint(point, false, false));
    }

    /** A key and its certificate. Without an issuer it is a root. */
    private final class Holder {
        final X500Name name;
        final KeyPair pair;
        final X509Certificate certificate;
        final String pem;

        Holder(String subject, @Nullable Holder issuer, int days, KeyPair pair) throws Exception {
            this.name = new X500Name(subject);
            this.pair = pair;
            Holder signer = issuer == null ? this : issuer;
            var draft = new JcaX509v3CertificateBuilder(
                            signer.name,
                            BigInteger.valueOf(++serials),
                            Date.from(Instant.EPOCH),
                            Date.from(Instant.now().plus(Duration.ofDays(days))),
                            name,
                            pair.getPublic())
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(true));
            certificate = new JcaX509CertificateConverter().getCertificate(draft.build(signer.pen()));
            pem = Pem.text("CERTIFICATE", certificate.getEncoded());
        }

        Holder issue(String subject, int days) throws Exception {
            return new Holder(subject, this, days, Signer.newKeys());
        }

        X509v2CRLBuilder list(int number, Map<Holder, Integer> reasons) throws IOException {
            Date now = Date.from(Instant.now());
            var list = new X509v2CRLBuilder(name, now);
            reasons.forEach((holder, reason) -> list.addCRLEntry(holder.certificate.getSerialNumber(), now, reason));
            return list.addExtension(Extension.cRLNumber, false, new CRLNumber(BigInteger.valueOf(number)));
        }

        String signed(X509v2CRLBuilder list) throws Exception {
            return Pem.text("X509 CRL", list.build(pen()).getEncoded());
        }

        ContentSigner pen() throws Exception {
            return new JcaContentSignerBuilder("SHA256withECDSA")
                    .setProvider(ALL_CURVES)
                    .build(pair.getPrivate());
        }
    }
}
