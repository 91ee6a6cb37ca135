package tidewell.settlement.proof;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tidewell.input.InputException;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.Hash;
import tidewell.settlement.segment.Link;
import tidewell.settlement.wire.SigningKey;

/**
 * A pool's signed word that its first so many segments are these and no others. Ed25519 is deterministic, so every
 * replica gives the same text for the same segments.
 */
public record Checkpoint(String pool, long segments, Hash head, Hash tree, String key, String signature) {
    public static final String FILE = "checkpoint.txt";

    private static final int MAX_BYTES = 4_096;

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

    public static Checkpoint sign(Chain chain, SigningKey key) throws IOException {
        Link head = chain.head();
        var unsigned = new Checkpoint(
                head.pool(), head.number(), head.hash(), chain.tree().root(), Signatures.publicKey(key), "");
        return new Checkpoint(
                head.pool(),
                head.number(),
                head.hash(),
                unsigned.tree,
                unsigned.key,
                Signatures.sign(unsigned.signed(), key));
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
        return Signatures.holds(signed(), key, signature);
    }

    public String text() {
        return signed() + "signature " + signature + "\n";
    }

    private String signed() {
        return SIGNED.formatted(pool, segments, head, tree, key);
    }
}
