package tidewell.replication;

import java.util.List;
import tidewell.replication.format.Ancestor;

/** The version of messages and files. Each is written in the lowest that says it all, so that releases can be mixed. */
final class Formats {
    static final int FIRST = 1;

    /** A voter has been given up. A release that overlooked this would pass the new lineage on to it, or take its log. */
    static final int NEWEST = 2;

    private Formats() {}

    static int needed(List<Ancestor> ancestors) {
        return ancestors.stream().anyMatch(ancestor -> ancestor.getGoneCount() > 0) ? NEWEST : FIRST;
    }

    static boolean readable(int version) {
        return version >= FIRST && version <= NEWEST;
    }
}
