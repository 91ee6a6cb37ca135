package tidewell.settlement.segment;

import java.io.IOException;

/** A pool's sealed segments, numbered from 1 to the head. */
public interface Chain {
    Link head();

    Link link(long number) throws IOException;

    SegmentFolder folder();

    default SegmentFile open(long number) throws IOException {
        SegmentFile file = folder().open(number);
        if (!file.link().equals(link(number))) {
            throw new DamageException(number, "is not the one that was sealed");
        }
        return file;
    }
}
