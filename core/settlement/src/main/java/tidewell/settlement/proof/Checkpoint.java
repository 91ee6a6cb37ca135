package tidewell.settlement.proof;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.NoSuchAlgorithmException;
import java.security.Signature;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tidewell.input.InputException;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.Hash;
import tidewell.settlement.wire.SigningKey;

/**
 * A pool's signed word that its first so many segments are these and no others. Ed25519 is deterministic, so every
 * replica gives the same text for the same segments.
 */
public record Checkpoint(String pool, long segments, Hash head, Hash tree, String key, String signature) {
    public static final String FILE = "checkpoint.txt";

    private static final int MAX_BYTES = 4_096;
    private static final String ALGORITHM = "Ed25519";
    private static final String SIGNED = """
            tidewell-checkpoint 1
            pool %s
            segments %s
            head %s
            tree %s
            key %s
            """;
    private static final String BASE64 = "([A-Za-z0-9+/]+={0,2})";
    private static final String HASH = "([0-9a-f]{64})";
    private static final Pattern TEXT =
            Pattern.compile(SIGNED.formatted("(\\S+)", "([0-9]{1,10})", HASH, HASH, BASE64) + "signature " + BASE64);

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

    public static Checkpoint sign(Chain chain, SigningKey key) throws IOException {
        var encoder = Base64.getEncoder();
        var head = chain.head();
        var unsigned = new Checkpoint(
                head.pool(),
                head.number(),
                head.hash(),
                chain.tree().root(),
                encoder.encodeToString(key.getPublicKey().toByteArray()),
                "");
        try {
            var signer = Signature.getInstance(ALGORITHM);
            signer.initSign(KeyFactory.getInstance(ALGORITHM)
                    .generatePrivate(new PKCS8EncodedKeySpec(key.getPrivateKey().toByteArray())));
            signer.update(unsigned.signed().getBytes(US_ASCII));
            return new Checkpoint(
                    head.pool(),
                    head.number(),
                    head.hash(),
                    unsigned.tree,
                    unsigned.key,
                    encoder.encodeToString(signer.sign()));
        } catch (GeneralSecurityException problem) {
            throw new IllegalStateException("the pool's own key does not sign", problem);
        }
    }

    public static Checkpoint read(Path file) throws IOException {
        if (!Files.isRegularFile(file)) {
            throw new InputException(file + " is missing");
        }
        try (InputStream in = Files.newInputStream(file)) {
            return parse(file.toString(), new String(in.readNBytes(MAX_BYTES), ISO_8859_1));
        }
    }

    /** Line ends may have changed on the way, as they do in mail. */
    public static Checkpoint parse(String source, String text) {
        Matcher fields = TEXT.matcher(String.join("\n", text.strip().lines().toList()));
        if (!fields.matches()) {
            throw new InputException(source + " is not a checkpoint: give a file that `tidewell checkpoint` wrote");
        }
        return new Checkpoint(
                fields.group(1),
                Long.parseLong(fields.group(2)),
                Hash.parse(fields.group(3)),
                Hash.parse(fields.group(4)),
                fields.group(5),
                fields.group(6));
    }

    public boolean isSignedByItsKey() {
        try {
            var verifier = Signature.getInstance(ALGORITHM);
            verifier.initVerify(KeyFactory.getInstance(ALGORITHM)
                    .generatePublic(new X509EncodedKeySpec(Base64.getDecoder().decode(key))));
            verifier.update(signed().getBytes(US_ASCII));
            return verifier.verify(Base64.getDecoder().decode(signature));
        } catch (GeneralSecurityException | IllegalArgumentException malformed) {
            return false;
        }
    }

    public String text() {
        return signed() + "signature " + signature + "\n";
    }

    private String signed() {
        return SIGNED.formatted(pool, segments, head, tree, key);
    }
}
