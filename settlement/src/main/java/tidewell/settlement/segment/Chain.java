package tidewell.settlement.segment;

import java.io.IOException;
import java.util.ArrayList;

/** A pool's sealed segments, numbered from 1 to the head. */
public interface Chain {
    /** Gives the link of a segment. */
    interface Links {
        Link get(long number) throws IOException;
    }

    Link head();

    Link link(long number) throws IOException;

    SegmentFolder folder();

    /** The chain that the files of a folder claim, up to the highest. */
    static Chain in(SegmentFolder folder) throws IOException {
        Links links = number -> folder.open(number).link();
        return of(folder, links.get(Math.max(1, folder.numbers().getMax())), links);
    }

    /** The chain as it was when this segment was its head. */
    default Chain asOf(long number) throws IOException {
        return of(folder(), number == 0 ? Link.origin(head().pool()) : link(number), this::link);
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

    private static Chain of(SegmentFolder folder, Link head, Links links) {
        record Prefix(SegmentFolder folder, Link head, Links links) implements Chain {
            @Override
            public Link link(long number) throws IOException {
                return links.get(number);
            }
        }
        return new Prefix(folder, head, links);
    }
}
