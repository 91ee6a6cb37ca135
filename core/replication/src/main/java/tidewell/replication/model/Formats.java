package tidewell.replication.model;

/**
 * The version of messages and files. It covers what the entries and snapshots in them hold, so that no release replays a
 * log whose fields it would overlook.
 */
public final class Formats {
    static final int FIRST = 1;

    /** All is written in this one. 0.5.0 wrote 1, and 2 once a voter had been given up. 0.7.0 wrote 3, and 0.8.0 wrote 4. */
    public static final int NEWEST = 5;

    private Formats() {}

    public static boolean readable(int version) {
        return version >= FIRST && version <= NEWEST;
    }
}
