package tidewell.web.identity;

import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.CRLNumber;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v2CRLBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** An authority's key, and the X.509 that it signs: P-256 throughout, which every TLS stack on a site can do. */
record Signer(X509Certificate certificate, PrivateKey key) {
    private static final Duration AUTHORITY_LIFE = Duration.ofDays(20 * 365);
    /** A certificate holds from a little before it was made, for machines whose clocks are behind. */
    private static final Duration BACKDATING = Duration.ofDays(1);

    private static final int SERIAL_BITS = 127;
    private static final String NAME_START = "CN=Tidewell authority ";
    private static final SecureRandom RANDOM = new SecureRandom();

    static KeyPair newKeys() throws GeneralSecurityException {
        var generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    static boolean made(X509Certificate authority) {
        return authority.getSubjectX500Principal().getName().matches(NAME_START + "[0-9a-f]{16}");
    }

    static Signer create() throws GeneralSecurityException, IOException {
        KeyPair keys = newKeys();
        var name = new X500Principal(NAME_START + HexFormat.of().toHexDigits(RANDOM.nextLong()));
        var draft = draft(name, name, keys.getPublic(), AUTHORITY_LIFE)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
        return new Signer(sign(draft, keys.getPrivate()), keys.getPrivate());
    }

    /** Only a node's certificate is good for a server, so no client can pose as a node to another client. */
    X509Certificate certify(Identity identity, PublicKey subjectKey, List<String> hosts, Duration life)
            throws GeneralSecurityException, IOException {
        KeyPurposeId[] purposes = identity.role() == Role.NODE
                ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth}
                : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth};

        var draft = draft(certificate.getSubjectX500Principal(), identity.subject(), subjectKey, life)
                .addExtension(Extension.authorityKeyIdentifier, false, keyId())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
        if (!hosts.isEmpty()) {
            GeneralName[] names = hosts.stream()
                    .map(host -> new GeneralName(
                            IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                    .toArray(GeneralName[]::new);
            draft.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
        }
        return sign(draft, key);
    }

    /** It has the dates of the authority, so that no site whose TLS checks them stops for a wrong clock or an old list. */
    byte[] revocationList(Set<BigInteger> serials) throws GeneralSecurityException, IOException {
        Date issued = certificate.getNotBefore();
        var list = new JcaX509v2CRLBuilder(certificate, issued).setNextUpdate(certificate.getNotAfter());
        serials.forEach(serial -> list.addCRLEntry(serial, issued, CRLReason.unspecified));
        // RFC 5280 demands both. The number rises with each revocation, whatever the clock does.
        BigInteger number = BigInteger.valueOf(serials.size())
                .shiftLeft(Long.SIZE)
                .add(BigInteger.valueOf(Instant.now().toEpochMilli()));
        list.addExtension(Extension.cRLNumber, false, new CRLNumber(number))
                .addExtension(Extension.authorityKeyIdentifier, false, keyId());
        return list.build(pen(key)).getEncoded();
    }

    private AuthorityKeyIdentifier keyId() throws GeneralSecurityException {
        return new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate.getPublicKey());
    }

    private static X509v3CertificateBuilder draft(
            X500Principal issuer, X500Principal subject, PublicKey subjectKey, Duration life)
            throws GeneralSecurityException, IOException {
        Instant now = Instant.now();
        var serial = new BigInteger(SERIAL_BITS, RANDOM);
        var keyId = new JcaX509ExtensionUtils().createSubjectKeyIdentifier(subjectKey);
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        serial,
                        Date.from(now.minus(BACKDATING)),
                        Date.from(now.plus(life)),
                        subject,
                        subjectKey)
                .addExtension(Extension.subjectKeyIdentifier, false, keyId);
    }

    private static X509Certificate sign(X509v3CertificateBuilder draft, PrivateKey key)
            throws GeneralSecurityException {
        return new JcaX509CertificateConverter().getCertificate(draft.build(pen(key)));
    }

    private static ContentSigner pen(PrivateKey key) throws GeneralSecurityException {
        try {
            return new JcaContentSignerBuilder("SHA256withECDSA").build(key);
        } catch (OperatorCreationException problem) {
            throw new GeneralSecurityException(problem);
        }
    }
}
