package tidewell.settlement.statement;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidewell.protocol.Commanding;

/**
 * When one unit did not follow its commands, by its records alone. Only a failure counts against it, so one that is never
 * asked loses nothing. The pool tries a quick unit again within minutes of a failure, and at least once an hour.
 */
final class Following {
    /** The least that the pool tests a unit with. If its minimum power is higher, a larger load soon shows that. */
    static final int TELLING_WATTS = 600;

    /** Of such loads together. The slowest battery has got going by then. */
    private static final int FAILED_MILLIS = 6_000;

    /** One that has followed before may first sleep or rest for so long. */
    private static final int PAUSE_MILLIS = 40_000;

    /** A unit that only slept, rested or lost its link has shown that by then. */
    private static final int FORGIVEN_MILLIS = 180_000;

    private static final double FOLLOWED_SHARE = 0.25;

    /** Of its two ratings together. A mean under this, over so long, may be its meter's noise. */
    static final double NOISE_SHARE = 0.0025;

    static final int NOISE_MILLIS = 2_000;

    /** Even an idle unit is sent so many zeros in the time that is forgiven. */
    private static final int LOST_COMMANDS = 4;

    private static final long NONE = Long.MAX_VALUE;

    private record Lapse(long fromMillis, long untilMillis) {
        boolean contains(long millis) {
            return millis >= fromMillis && millis < untilMillis;
        }
    }

    private final List<Lapse> ended = new ArrayList<>(0);
    private boolean hasFollowed;
    private int loadWatts;
    private long loadEndsMillis;

    // Since it last followed.
    private long unfollowedMillis;
    private long unfollowedFromMillis = NONE;
    private long failedMillis = NONE;
    private @Nullable SlowFollowing slow;

    // Since its last record.
    private int lostCommands;
    private long lostFromMillis;
    private long lostUntilMillis;

    /**
     * Takes all its commands in order.
     *
     * @param readWithinMillis how long a load must stand to be read, if the unit is slow, or else 0
     */
    void add(Command command, int readWithinMillis) {
        long millis = command.proposedMillis();
        if (!command.hasRecord()) {
            lostFromMillis = lostCommands++ == 0 ? millis : lostFromMillis;
            lostUntilMillis = millis;
            return;
        }
        if (isOutOfReach()) {
            ended.add(new Lapse(lostFromMillis, millis));
        }
        lostCommands = 0;
        if (command.setpointWatts() != 0) {
            loadWatts = command.setpointWatts();
            loadEndsMillis = millis + command.inForceMillis();
        }
        if (readWithinMillis > 0) {
            addSlow(command, readWithinMillis);
        } else if (follows(command)) {
            followed(millis);
        } else if (Math.abs((long) command.setpointWatts()) >= TELLING_WATTS) {
            stoodStill(millis, command.inForceMillis(), millis);
        }
    }

    private void addSlow(Command command, int readWithinMillis) {
        long millis = command.proposedMillis();
        SlowFollowing since = slow == null ? new SlowFollowing() : slow;
        slow = since;
        since.add(command, readWithinMillis);
        boolean mayShow = millis <= loadEndsMillis + readWithinMillis + Commanding.LONGEST_METER_LAG_MILLIS;
        if (since.follows(mayShow ? loadWatts : 0, readWithinMillis)) {
            followed(millis);
            return;
        }
        SlowFollowing.Run unshown = since.takeOverdue(millis, readWithinMillis);
        if (unshown != null) {
            stoodStill(unshown.fromMillis(), Math.max(FAILED_MILLIS, unshown.millis()), millis);
        }
    }

    private void followed(long millis) {
        if (millis - FORGIVEN_MILLIS > failedMillis) {
            ended.add(new Lapse(failingFromMillis(), millis));
        }
        hasFollowed = true;
        unfollowedMillis = 0;
        unfollowedFromMillis = failedMillis = NONE;
        slow = null;
    }

    private void stoodStill(long fromMillis, long forMillis, long knownMillis) {
        unfollowedFromMillis = Math.min(unfollowedFromMillis, fromMillis);
        unfollowedMillis += forMillis;
        failedMillis = unfollowedMillis < FAILED_MILLIS + (hasFollowed ? PAUSE_MILLIS : 0)
                ? NONE
                : Math.min(failedMillis, knownMillis);
    }

    /** By the commands so far, which should reach past the time that is forgiven. */
    boolean failsAt(long millis) {
        return (failedMillis != NONE && millis >= failingFromMillis())
                || (isOutOfReach() && millis >= lostFromMillis)
                || (!ended.isEmpty() && ended.stream().anyMatch(lapse -> lapse.contains(millis)));
    }

    /** A late meter shows a load under the commands after it. */
    private boolean follows(Command command) {
        double leastWatts = Math.max(leastFollowingWatts(loadWatts), NOISE_SHARE * command.spanWatts());
        return command.proposedMillis() <= loadEndsMillis + Commanding.LONGEST_METER_LAG_MILLIS
                && Integer.signum(loadWatts) * (double) command.shown().netWattMillis()
                        > leastWatts * Math.max(NOISE_MILLIS, command.inForceMillis());
    }

    /** A share of a tiny load is no more than a dead unit's meter shows. */
    static double leastFollowingWatts(int loadWatts) {
        return FOLLOWED_SHARE * Math.max(TELLING_WATTS, Math.abs((double) loadWatts));
    }

    /** If nothing shows that it ever followed, nothing shows that it would have before it failed. */
    private long failingFromMillis() {
        return hasFollowed ? unfollowedFromMillis : Long.MIN_VALUE;
    }

    private boolean isOutOfReach() {
        return lostCommands >= LOST_COMMANDS && lostUntilMillis - lostFromMillis > FORGIVEN_MILLIS;
    }
}
