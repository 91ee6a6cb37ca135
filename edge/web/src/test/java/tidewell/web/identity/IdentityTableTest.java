package tidewell.web.identity;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** With a certificate that OpenSSL made, and which is its own authority. */
class IdentityTableTest {
    private static final String CERTIFICATE = """
            -----BEGIN CERTIFICATE-----
            MIIDEDCCAregAwIBAgIUL+CvgzBZLg3rAQXxV/SvllW1q9AwCgYIKoZIzj0EAwIw
            gdwxEzARBgsrBgEEAYI3PAIBAxMCREUxDTALBgNVBA8MBEdyaWQxCzAJBgNVBAYT
            AkRFMRswGQYDVQQKDBLDnGJlcnRyYWd1bmcsIEdtYkgxEDAOBgNVBGEMB1ZBVERF
            LTExDjAMBgNVBBEMBTQ0MjYzMQ4wDAYDVQQJDAVXZWcgMTENMAsGA1UEBAwERGVz
            azEQMA4GA1UEKgwHQ29udHJvbDEKMAgGA1UEBRMBNzEdMBsGCSqGSIb3DQEJARYO
            YUBncmlkLmV4YW1wbGUxDjAMBgNVBAMMBXNjYWRhMCAXDTI3MDEwODE3MzE1MVoY
            DzIxMjYxMjE1MTczMTUxWjCB3DETMBEGCysGAQQBgjc8AgEDEwJERTENMAsGA1UE
            DwwER3JpZDELMAkGA1UEBhMCREUxGzAZBgNVBAoMEsOcYmVydHJhZ3VuZywgR21i
            SDEQMA4GA1UEYQwHVkFUREUtMTEOMAwGA1UEEQwFNDQyNjMxDjAMBgNVBAkMBVdl
            ZyAxMQ0wCwYDVQQEDAREZXNrMRAwDgYDVQQqDAdDb250cm9sMQowCAYDVQQFEwE3
            MR0wGwYJKoZIhvcNAQkBFg5hQGdyaWQuZXhhbXBsZTEOMAwGA1UEAwwFc2NhZGEw
            WTATBgcqhkjOPQIBBggqhkjOPQMBBwNCAAQzBXsA+f0qW7r0fgnZaiMkqQ1V85AU
            sl5sLSI+XzAYaGWoGYrZ/aphWzOhSBojNjfyqTWIZgEEbYefiEs5jgPIo1MwUTAd
            BgNVHQ4EFgQURVBXiclgUqCDa6aYmWWxZW5VQiswHwYDVR0jBBgwFoAURVBXiclg
            UqCDa6aYmWWxZW5VQiswDwYDVR0TAQH/BAUwAwEB/zAKBggqhkjOPQQDAgNHADBE
            AiBkNOw88bEO/QE6wpxXg3X9CqUYmdKBiVMyeHpIVQ+sNQIgNm6zSdu5Nb28+Fbu
            FT8hMh3JQ+Pg41HF4bUIFuUl9Wo=
            -----END CERTIFICATE-----
            """;

    /** As the command in docs/operating/security.md prints it. */
    private static final String NAME =
            "CN=scada,emailAddress=a@grid.example,serialNumber=7,GN=Control,SN=Desk,street=Weg 1,postalCode=44263,organizationIdentifier=VATDE-1,O=\\C3\\9Cbertragung\\, GmbH,C=DE,businessCategory=Grid,jurisdictionC=DE";

    @TempDir
    Path folder;

    private Path node;

    @BeforeEach
    void issue() {
        node = Authority.create(folder.resolve("pki")).issue(Identity.node(0), List.of("127.0.0.1"));
    }

    @Test
    void namesCanBePastedFromOpenSsl() throws Exception {
        assertThat(holderWithARowFor(NAME)).contains(new Identity(Role.OPERATOR, "tso", Set.of("north")));
    }

    @Test
    void eachPartOfTheSubjectCounts() throws Exception {
        assertThat(holderWithARowFor(NAME.replace("44263", "44264"))).isEmpty();
    }

    private Optional<Identity> holderWithARowFor(String subject) throws Exception {
        Files.writeString(
                node.resolve(IdentityTable.FILE),
                "issuer,subject,role,name,pools\n\"%s\",\"%s\",operator,tso,north\n".formatted(NAME, subject));
        X509Certificate shown = parse(CERTIFICATE);
        return IdentityTable.read(node, parse(Files.readString(node.resolve(KeySet.CERTIFICATE))), List.of(shown))
                .identify(shown);
    }

    private static X509Certificate parse(String pem) throws CertificateException {
        return (X509Certificate) CertificateFactory.getInstance("X.509")
                .generateCertificate(new ByteArrayInputStream(pem.getBytes(StandardCharsets.US_ASCII)));
    }
}
