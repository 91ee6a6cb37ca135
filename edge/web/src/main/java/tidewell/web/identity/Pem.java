package tidewell.web.identity;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tidewell.common.Durable;
import tidewell.common.InputException;

/** Reads and writes the PEM files of an identity. */
final class Pem {
    private static final int LINE_CHARS = 64;
    private static final Pattern BEGIN = Pattern.compile("-----BEGIN");

    private interface Parser<T> {
        T parse(byte[] file) throws GeneralSecurityException;
    }

    private Pem() {}

    /** At least one. */
    static List<X509Certificate> certificates(Path file) {
        return read(
                file,
                "a certificate",
                bytes -> some(
                        CertificateFactory.getInstance("X.509").generateCertificates(new ByteArrayInputStream(bytes)),
                        bytes,
                        X509Certificate.class));
    }

    /** Of a file that is appended to. A block that a loss of power cut short is passed over. */
    static List<X509Certificate> wholeCertificates(Path file) {
        return read(file, "a certificate", bytes -> {
            var whole = new ArrayList<X509Certificate>();
            for (String block : BEGIN.split(new String(bytes, StandardCharsets.ISO_8859_1), -1)) {
                if (block.contains("-----END CERTIFICATE-----")) {
                    whole.add((X509Certificate)
                            CertificateFactory.getInstance("X.509").generateCertificate(begun(block)));
                }
            }
            return whole;
        });
    }

    /** At least one, and one for each authority while there are several. */
    static List<X509CRL> revocations(Path file) {
        return read(
                file,
                "a revocation list",
                bytes -> some(
                        CertificateFactory.getInstance("X.509").generateCRLs(new ByteArrayInputStream(bytes)),
                        bytes,
                        X509CRL.class));
    }

    /** Those blocks of a damaged file that can be read. */
    static List<X509CRL> soundRevocations(Path file) {
        return read(
                file,
                "a revocation list",
                bytes -> BEGIN.splitAsStream(new String(bytes, StandardCharsets.ISO_8859_1))
                        .flatMap(Pem::listIn)
                        .toList());
    }

    private static Stream<X509CRL> listIn(String block) {
        try {
            return Stream.of((X509CRL) CertificateFactory.getInstance("X.509").generateCRL(begun(block)));
        } catch (GeneralSecurityException | IllegalArgumentException _) {
            return Stream.empty();
        }
    }

    private static ByteArrayInputStream begun(String block) {
        return new ByteArrayInputStream((BEGIN.pattern() + block).getBytes(StandardCharsets.ISO_8859_1));
    }

    private static <T> List<T> some(Collection<?> found, byte[] file, Class<T> type) throws GeneralSecurityException {
        if (found.isEmpty()) {
            throw new GeneralSecurityException("the file is empty");
        }
        // The JDK takes a last block that is cut short for the end of the file.
        if (BEGIN.matcher(new String(file, StandardCharsets.ISO_8859_1))
                        .results()
                        .count()
                > found.size()) {
            throw new GeneralSecurityException("the file is cut short");
        }
        return found.stream().map(type::cast).toList();
    }

    /** The unencrypted PKCS #8 key that belongs to this certificate. */
    static PrivateKey key(Path file, X509Certificate certificate) {
        return read(file, "an unencrypted PKCS #8 key", bytes -> {
            String base64 = new String(bytes, StandardCharsets.US_ASCII).replaceAll("-----[A-Z ]+-----", "");
            return KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
                    .generatePrivate(
                            new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(base64)));
        });
    }

    static String text(String label, byte[] encoded) {
        String base64 = Base64.getMimeEncoder(LINE_CHARS, new byte[] {'\n'}).encodeToString(encoded);
        return "-----BEGIN " + label + "-----\n" + base64 + "\n-----END " + label + "-----\n";
    }

    /** Replaces the file in one step, since a node may be reading it. Only its owner can read it. */
    static void write(Path file, String text) throws IOException {
        Path draft = Files.createTempFile(file.toAbsolutePath().getParent(), ".new", "");
        Durable.write(draft, text.getBytes(StandardCharsets.US_ASCII), file);
    }

    private static <T> T read(Path file, String what, Parser<T> parser) {
        try {
            return parser.parse(Files.readAllBytes(file));
        } catch (NoSuchFileException missing) {
            throw new InputException(file + " is missing: name a folder that `tidewell pki` made", missing);
        } catch (IOException | GeneralSecurityException | IllegalArgumentException problem) {
            throw new InputException(file + " cannot be read as " + what + " in PEM: " + problem.getMessage(), problem);
        }
    }
}
