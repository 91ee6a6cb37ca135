package tidewell.settlement.proof;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidewell.common.InputException;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.Hash;
import tidewell.settlement.segment.Link;
import tidewell.settlement.segment.MerkleTree;
import tidewell.settlement.segment.Signatures;
import tidewell.settlement.wire.ShardHead;
import tidewell.settlement.wire.SigningKey;

/**
 * A pool's signed word that its first so many segments, and so many of each shard's, are these and no others. Ed25519
 * is deterministic, so every replica gives the same text for the same segments.
 */
public record Checkpoint(
        String pool, long segments, Hash head, Hash tree, List<ShardHead> shards, String key, String signature) {
    public static final String FILE = "checkpoint.txt";

    private static final int MAX_BYTES = 64 << 10;
    private static final String SIGNED = """
            tidewell-checkpoint 1
            pool %s
            segments %s
            head %s
            tree %s
            %skey %s
            """;
    private static final String SHARD = "shard %s %s %s %s\n";
    private static final String BASE64 = "([A-Za-z0-9+/]+={0,2})";
    private static final String HASH = "([0-9a-f]{64})";
    private static final String COUNT = "([0-9]{1,10})";
    private static final Pattern SHARD_TEXT =
            Pattern.compile(SHARD.formatted("([^\\s~]+~[0-9]{1,4})", COUNT, HASH, HASH));
    private static final Pattern TEXT = Pattern.compile(
            SIGNED.formatted("(\\S+)", COUNT, HASH, HASH, "((?:shard .*\n)*+)", BASE64) + "signature " + BASE64);

    public static Checkpoint sign(Chain chain, List<ShardHead> shards, SigningKey key) throws IOException {
        Link head = chain.head();
        Hash tree = topTree(chain.tree().root(), shards).root();
        var unsigned =
                new Checkpoint(head.pool(), head.number(), head.hash(), tree, shards, Signatures.publicKey(key), "");
        return new Checkpoint(
                head.pool(),
                head.number(),
                head.hash(),
                tree,
                shards,
                unsigned.key,
                Signatures.sign(unsigned.signed(), key));
    }

    /** Joins the trees of the pool's own chain and of its shards'. Without shards its root is that of the first. */
    static MerkleTree topTree(Hash ownRoot, List<ShardHead> shards) {
        return new MerkleTree(Stream.concat(
                        Stream.of(ownRoot), shards.stream().map(shard -> Hash.from(shard.getTree())))
                .toList());
    }

    public static Checkpoint read(Path file) throws IOException {
        if (!Files.isRegularFile(file)) {
            throw new InputException(file + " is missing");
        }
        try (InputStream in = Files.newInputStream(file)) {
            return parse(file.toString(), new String(in.readNBytes(MAX_BYTES), ISO_8859_1));
        }
    }

    public static Checkpoint read(Path file, String pool) throws IOException {
        Checkpoint checkpoint = read(file);
        if (!checkpoint.pool().equals(pool)) {
            throw new InputException(file + " is a checkpoint of pool " + checkpoint.pool() + ": give one of " + pool);
        }
        return checkpoint;
    }

    /** Line ends may have changed on the way, as they do in mail. */
    public static Checkpoint parse(String source, String text) {
        Matcher fields = TEXT.matcher(String.join("\n", text.strip().lines().toList()));
        if (!fields.matches()
                || !SHARD_TEXT.matcher(fields.group(5)).replaceAll("").isEmpty()) {
            throw new InputException(source + " is not a checkpoint: give a file that `tidewell checkpoint` wrote");
        }
        List<ShardHead> shards = SHARD_TEXT
                .matcher(fields.group(5))
                .results()
                .map(line -> ShardHead.newBuilder()
                        .setName(line.group(1))
                        .setSegments(Long.parseLong(line.group(2)))
                        .setHead(Hash.parse(line.group(3)).toByteString())
                        .setTree(Hash.parse(line.group(4)).toByteString())
                        .build())
                .toList();
        return new Checkpoint(
                fields.group(1),
                Long.parseLong(fields.group(2)),
                Hash.parse(fields.group(3)),
                Hash.parse(fields.group(4)),
                shards,
                fields.group(6),
                fields.group(7));
    }

    public boolean isSignedByItsKey() {
        return Signatures.holds(signed(), key, signature);
    }

    public String text() {
        return signed() + "signature " + signature + "\n";
    }

    private String signed() {
        String lines = shards.stream()
                .map(shard -> SHARD.formatted(
                        shard.getName(), shard.getSegments(), Hash.from(shard.getHead()), Hash.from(shard.getTree())))
                .collect(Collectors.joining());
        return SIGNED.formatted(pool, segments, head, tree, lines, key);
    }
}
