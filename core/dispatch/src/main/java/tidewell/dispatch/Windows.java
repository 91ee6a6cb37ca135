package tidewell.dispatch;

/**
 * How long a revision's commands may take. A successor waits until every window has closed, so late in a period a window
 * closes soon after the next target is due. If the coordinator lives, that target's entry opens the rest of it.
 */
final class Windows {
    /** About when a successor can have been elected, if the coordinator stops just as the target is due. */
    private static final int PAST_TARGET_MILLIS = 400;
    /** Nearly all commands make this. */
    private static final int LEAST_MILLIS = 500;
    /** A target that is later than this keeps to no beat. */
    private static final int OVERDUE_MILLIS = 50;

    /** With more than this allowed for a commit, a second copy would come too late to be of use. */
    private static final int MOST_ALLOWANCE_MILLIS = 100;

    private Windows() {}

    /** @param allowanceMillis the part of the whole window that a commit between distant replicas uses up */
    static int firstPartMillis(int wholeMillis, int allowanceMillis, long untilNextTargetMillis) {
        if (untilNextTargetMillis < -OVERDUE_MILLIS || allowanceMillis > MOST_ALLOWANCE_MILLIS) {
            return wholeMillis;
        }
        return (int) Math.min(
                wholeMillis, allowanceMillis + Math.max(LEAST_MILLIS, untilNextTargetMillis + PAST_TARGET_MILLIS));
    }
}
