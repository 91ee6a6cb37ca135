package tidewell.settlement.statement;

import java.util.ArrayList;
import java.util.List;
import tidewell.protocol.Commanding;

/**
 * When one unit did not follow its commands, by its records alone. Only a failure counts against it, so one that is never
 * asked loses nothing. The pool tries a unit again within minutes of a failure, and at least once an hour.
 */
final class Following {
    /** The least that the pool tests a unit with. If its minimum power is higher, a larger load soon shows that. */
    private static final int TELLING_WATTS = 600;

    /** Of such loads together. The slowest battery has got going by then. */
    private static final int FAILED_MILLIS = 6_000;

    /** One that has followed before may first sleep or rest for so long. */
    private static final int PAUSE_MILLIS = 40_000;

    /** A unit that only slept, rested or lost its link has shown that by then. */
    private static final int FORGIVEN_MILLIS = 180_000;

    private static final double FOLLOWED_SHARE = 0.25;
    private static final double UNSHOWN_SHARE = 0.9;

    /** Of its two ratings together. A mean under this, over so long, may be its meter's noise. */
    private static final double NOISE_SHARE = 0.0025;

    private static final int NOISE_MILLIS = 2_000;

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

    // Since its last record.
    private int lostCommands;
    private long lostFromMillis;
    private long lostUntilMillis;

    /** Takes all its commands in order. */
    void add(Command command) {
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
        if (follows(command)) {
            if (millis - FORGIVEN_MILLIS > failedMillis) {
                ended.add(new Lapse(failingFromMillis(), millis));
            }
            hasFollowed = true;
            unfollowedMillis = 0;
            unfollowedFromMillis = failedMillis = NONE;
        } else if (Math.abs((long) command.setpointWatts()) >= TELLING_WATTS && !isUnshown(command)) {
            unfollowedFromMillis = Math.min(unfollowedFromMillis, millis);
            unfollowedMillis += command.inForceMillis();
            failedMillis = unfollowedMillis < FAILED_MILLIS + (hasFollowed ? PAUSE_MILLIS : 0)
                    ? NONE
                    : Math.min(failedMillis, millis);
        }
    }

    /** By the commands so far, which should reach past the time that is forgiven. */
    boolean failsAt(long millis) {
        return (failedMillis != NONE && millis >= failingFromMillis())
                || (isOutOfReach() && millis >= lostFromMillis)
                || (!ended.isEmpty() && ended.stream().anyMatch(lapse -> lapse.contains(millis)));
    }

    /** A late meter shows a load under the commands after it. */
    private boolean follows(Command command) {
        double leastWatts = Math.max(FOLLOWED_SHARE * Math.abs((double) loadWatts), NOISE_SHARE * command.spanWatts());
        return command.proposedMillis() <= loadEndsMillis + Commanding.LONGEST_METER_LAG_MILLIS
                && Integer.signum(loadWatts) * (double) command.shown().netWattMillis()
                        > leastWatts * Math.max(NOISE_MILLIS, command.inForceMillis());
    }

    /** Its meter is minutes behind, so the record says that all of the load may have flowed. That is no failure. */
    private static boolean isUnshown(Command command) {
        return !command.counted().isBridged()
                && (double) command.doubtOfRecordsWattMillis()
                        >= UNSHOWN_SHARE
                                * Math.abs((double) command.setpointWatts())
                                * Math.max(1, command.inForceMillis());
    }

    /** If nothing shows that it ever followed, nothing shows that it would have before it failed. */
    private long failingFromMillis() {
        return hasFollowed ? unfollowedFromMillis : Long.MIN_VALUE;
    }

    private boolean isOutOfReach() {
        return lostCommands >= LOST_COMMANDS && lostUntilMillis - lostFromMillis > FORGIVEN_MILLIS;
    }
}
