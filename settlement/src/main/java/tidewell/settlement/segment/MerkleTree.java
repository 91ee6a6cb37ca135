package tidewell.settlement.segment;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;

/** The Merkle tree of RFC 6962, over leaves that are already hashed. */
public final class MerkleTree {
    static final byte LEAF = 0;
    private static final byte NODE = 1;

    private MerkleTree() {}

    public static Hash leaf(Hash content) {
        return Hash.of(new byte[] {LEAF}, content.bytes());
    }

    public static Hash root(List<Hash> leaves) {
        return leaves.isEmpty() ? Hash.of() : root(leaves, Hash.digest());
    }

    /** The siblings on the way from a leaf to the root, lowest first. */
    public static List<Hash> path(List<Hash> leaves, int index) {
        if (leaves.size() == 1) {
            return new ArrayList<>();
        }
        int split = split(leaves.size());
        List<Hash> left = leaves.subList(0, split);
        List<Hash> right = leaves.subList(split, leaves.size());
        List<Hash> path = index < split ? path(left, index) : path(right, index - split);
        path.add(root(index < split ? right : left));
        return path;
    }

    private static Hash root(List<Hash> leaves, MessageDigest digest) {
        if (leaves.size() == 1) {
            return leaves.getFirst();
        }
        int split = split(leaves.size());
        Hash left = root(leaves.subList(0, split), digest);
        Hash right = root(leaves.subList(split, leaves.size()), digest);
        digest.update(NODE);
        digest.update(left.bytes());
        digest.update(right.bytes());
        return Hash.finish(digest);
    }

    private static int split(int size) {
        return Integer.highestOneBit(size - 1);
    }
}
