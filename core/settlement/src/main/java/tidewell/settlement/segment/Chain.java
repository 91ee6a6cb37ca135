package tidewell.settlement.segment;

import java.io.IOException;
import java.util.ArrayList;

/** A pool's sealed segments, numbered from 1 to the head. */
public interface Chain {
    Link head();

    Link link(long number) throws IOException;

    SegmentFolder folder();

    /** The chain that the files of a folder claim, up to the highest. */
    static Chain in(SegmentFolder folder) throws IOException {
        record Claimed(SegmentFolder folder, Link head) implements Chain {
            @Override
            public Link link(long number) throws IOException {
                return folder.open(number).link();
            }
        }
        return new Claimed(
                folder, folder.open(Math.max(1, folder.numbers().getMax())).link());
    }

    /** The chain as it was when this segment was its head. */
    default Chain asOf(long number) throws IOException {
        record Prefix(Chain whole, SegmentFolder folder, Link head) implements Chain {
            @Override
            public Link link(long number) throws IOException {
                return whole.link(number);
            }

            @Override
            public SegmentFile open(long number) throws IOException {
                return whole.open(number);
            }
        }
        return new Prefix(this, folder(), number == 0 ? Link.origin(head().pool()) : link(number));
    }

    default SegmentFile open(long number) throws IOException {
        SegmentFile file = folder().open(number);
        if (file.link().number() != number || !file.link().equals(link(number))) {
            throw new DamageException(number, "is not the one that was sealed");
        }
        return file;
    }

    /** A leaf for each segment, so that a short path ties any of them to a checkpoint. */
    default MerkleTree tree() throws IOException {
        var leaves = new ArrayList<Hash>();
        for (long number = 1; number <= head().number(); number++) {
            leaves.add(MerkleTree.leaf(link(number).hash()));
        }
        return new MerkleTree(leaves);
    }
}
