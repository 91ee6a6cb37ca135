package tidewell.settlement.segment;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.NoSuchAlgorithmException;
import java.security.Signature;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.Base64;
import tidewell.settlement.wire.SigningKey;

/** Ed25519 over ASCII text. Public keys and signatures are in base64. */
public final class Signatures {
    private static final String ALGORITHM = "Ed25519";

    private Signatures() {}

    public static SigningKey newKey() {
        try {
            KeyPair pair = KeyPairGenerator.getInstance(ALGORITHM).generateKeyPair();
            return SigningKey.newBuilder()
                    .setPublicKey(ByteString.copyFrom(pair.getPublic().getEncoded()))
                    .setPrivateKey(ByteString.copyFrom(pair.getPrivate().getEncoded()))
                    .build();
        } catch (NoSuchAlgorithmException impossible) {
            throw new IllegalStateException("every JDK has Ed25519", impossible);
        }
    }

    public static String publicKey(SigningKey key) {
        return Base64.getEncoder().encodeToString(key.getPublicKey().toByteArray());
    }

    public static String sign(String text, SigningKey key) {
        try {
            var signer = Signature.getInstance(ALGORITHM);
            signer.initSign(KeyFactory.getInstance(ALGORITHM)
                    .generatePrivate(new PKCS8EncodedKeySpec(key.getPrivateKey().toByteArray())));
            signer.update(text.getBytes(US_ASCII));
            return Base64.getEncoder().encodeToString(signer.sign());
        } catch (GeneralSecurityException problem) {
            throw new IllegalStateException("the pool's own key does not sign", problem);
        }
    }

    public static boolean holds(String text, String publicKey, String signature) {
        try {
            var verifier = Signature.getInstance(ALGORITHM);
            verifier.initVerify(KeyFactory.getInstance(ALGORITHM)
                    .generatePublic(new X509EncodedKeySpec(Base64.getDecoder().decode(publicKey))));
            verifier.update(text.getBytes(US_ASCII));
            return verifier.verify(Base64.getDecoder().decode(signature));
        } catch (GeneralSecurityException | IllegalArgumentException malformed) {
            return false;
        }
    }
}
