package tidewell.settlement.segment;

import java.io.IOException;
import tidewell.protocol.log.Deliveries;
import tidewell.settlement.wire.Contents;
import tidewell.settlement.wire.Evidence;
import tidewell.settlement.wire.Names;
import tidewell.settlement.wire.Terms;

/** A stretch of one pool's record. Block {@code i} holds the slots from {@code i * Block.MAX_UNITS} on. */
public interface Segment {
    /** The format that is built: see {@code Contents} in archive.proto. */
    int FORMAT = 2;

    /** The same for a pool with an energy schedule, which an earlier release would state as delivery. */
    int SCHEDULED_FORMAT = 3;

    /** For a segment that needs a field which 0.4.0 lacks. */
    int COUNTED_FORMAT = 4;

    /** For a segment with a part of the series, or a record that states its doubt or is as last heard. */
    int SERIES_FORMAT = 5;

    /** For a segment with a record that has a doubt and no counters. */
    int DOUBT_ALONE_FORMAT = 6;

    /** For a segment with a record that has flags, or a unit whose setpoint can outlast its hold. */
    int NEWEST_FORMAT = 7;

    Contents contents() throws IOException;

    Revisions revisions() throws IOException;

    Evidence evidence() throws IOException;

    /** The evidence's records, by slot. There can be millions, so a file does not keep them for its next reader. */
    default Deliveries lateRecords() throws IOException {
        return evidence().getRecords();
    }

    int blocks();

    Names names(int block) throws IOException;

    Block block(int block) throws IOException;

    default boolean withholdsOwners() {
        return false;
    }

    /** Those under which a revision was made, as far as the segment has them. */
    default Terms termsAt(int revision) throws IOException {
        long stamp = revisions().stamps()[revision];
        for (Terms earlier : contents().getEarlierTermsList()) {
            if (stamp <= earlier.getThroughStamp()) {
                return earlier;
            }
        }
        return Terms.newBuilder().setSettings(contents().getSettings()).build();
    }

    /** The number of slots. */
    default int units() throws IOException {
        return blocks() == 0
                ? 0
                : (blocks() - 1) * Block.MAX_UNITS + names(blocks() - 1).getUnitsCount();
    }
}
