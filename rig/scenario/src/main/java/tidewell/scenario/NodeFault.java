package tidewell.scenario;

import tidewell.common.Default;
import tidewell.common.InputException;
import tidewell.common.Range;

/**
 * What an event does to nodes. Each record is also the syntax: its name goes under {@code do}, and its components are
 * keys.
 */
public sealed interface NodeFault {
    /** What a killed node finds when it restarts. */
    enum Disk {
        KEPT,
        EMPTY,
        /** A copy made {@code age_s} before the kill. */
        OLD,
        /** The last write is cut short. */
        TORN,
        /** A stored bit has changed. */
        FLIPPED
    }

    /** Whether the operator and the units still reach a node that is cut off from its peers. */
    enum Clients {
        KEPT,
        CUT
    }

    record Kill(
            @Default("kept") Disk disk, @Default("0") @Range double ageSeconds) implements NodeFault {
        public Kill {
            if (disk == Disk.OLD && ageSeconds == 0) {
                throw new InputException("disk: old needs the age of the copy. Add age_s.");
            }
        }
    }

    record Pause() implements NodeFault {}

    /** Each node gets only this share of the processor time that it used just before. */
    record SlowCpu(@Range(min = 0.01, max = 10) double share) implements NodeFault {}

    /** Every sync takes this much longer. */
    record SlowDisk(@Range(min = 1, max = 60_000) long syncMs) implements NodeFault {}

    /** Everything between the nodes and any other, of their own list too, takes this much longer each way. */
    record Lag(@Range(max = 60_000) double delayMillis) implements NodeFault {}

    /** Every write to a file fails. */
    record FullDisk() implements NodeFault {}

    /** With {@code oneWay}, the cut-off side still hears the others. */
    record Partition(
            @Default("kept") Clients clients,
            @Default("false") boolean oneWay) implements NodeFault {}
}
