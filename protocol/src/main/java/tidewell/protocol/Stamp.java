package tidewell.protocol;

/** An (epoch, revision) packed into a long, so that the order of commands is the order of numbers. */
public final class Stamp {
    /** Below every command's stamp, since epochs count from 1. */
    public static final long NONE = 0;

    private static final int REVISION_BITS = 16;
    public static final int MAX_REVISION = (1 << REVISION_BITS) - 1;

    private Stamp() {}

    public static long of(long epoch, int revision) {
        return epoch << REVISION_BITS | (revision & MAX_REVISION);
    }

    public static long epoch(long stamp) {
        return stamp >>> REVISION_BITS;
    }

    public static int revision(long stamp) {
        return (int) (stamp & MAX_REVISION);
    }
}
