package tidewell.settlement.segment;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;

/** The Merkle tree of RFC 6962, over leaves that are already hashed. A node without a sibling moves up as it is. */
public final class MerkleTree {
    static final byte LEAF = 0;
    private static final byte NODE = 1;

    private final List<List<Hash>> levels = new ArrayList<>();

    public MerkleTree(List<Hash> leaves) {
        MessageDigest digest = Hash.digest();
        levels.add(leaves.isEmpty() ? List.of(Hash.of()) : leaves);
        while (levels.getLast().size() > 1) {
            List<Hash> below = levels.getLast();
            var level = new ArrayList<Hash>();
            for (int i = 0; i + 1 < below.size(); i += 2) {
                digest.update(NODE);
                digest.update(below.get(i).bytes());
                digest.update(below.get(i + 1).bytes());
                level.add(Hash.finish(digest));
            }
            if (below.size() % 2 == 1) {
                level.add(below.getLast());
            }
            levels.add(level);
        }
    }

    public static Hash leaf(Hash content) {
        return Hash.of(new byte[] {LEAF}, content.bytes());
    }

    public Hash root() {
        return levels.getLast().getFirst();
    }

    /** The siblings on the way from a leaf to the root, lowest first, each marked {@code L} or {@code R}. */
    public List<String> path(int leaf) {
        var path = new ArrayList<String>();
        for (int height = 0; height < levels.size(); height++) {
            int sibling = (leaf >> height) ^ 1;
            if (sibling < levels.get(height).size()) {
                path.add((sibling % 2 == 0 ? "L" : "R") + levels.get(height).get(sibling));
            }
        }
        return path;
    }
}
