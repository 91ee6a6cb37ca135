package tidewell.web.identity;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.cert.CertificateEncodingException;
import java.security.cert.X509Certificate;
import java.util.HexFormat;

/** A SHA-256, small enough to keep for each unit. */
record Digest(long first, long second, long third, long fourth) {
    static Digest of(X509Certificate... chain) throws CertificateEncodingException {
        MessageDigest sha = sha();
        for (X509Certificate certificate : chain) {
            sha.update(certificate.getEncoded());
        }
        var bytes = ByteBuffer.wrap(sha.digest());
        return new Digest(bytes.getLong(), bytes.getLong(), bytes.getLong(), bytes.getLong());
    }

    /** What an authority is known by, since anyone can choose any name. */
    static String ofKey(X509Certificate authority) {
        return hex(authority.getPublicKey().getEncoded());
    }

    static String hex(byte[] bytes) {
        return HexFormat.of().formatHex(sha().digest(bytes));
    }

    private static MessageDigest sha() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
