package tidewell.settlement.statement;

import org.jspecify.annotations.Nullable;
import tidewell.protocol.Commanding;

/**
 * What a slow unit was asked and has shown since it last followed. A short load may come and go between two readings, and the pool ends a
 * load at the first reading that lacks it. So a load counts as a whole, once it has stood for long enough to be read.
 */
final class SlowFollowing {
    /** A record may seem to end so long before the next command was proposed, though its hold did not run out. */
    private static final int JITTER_MILLIS = 2_000;

    /** Of the time in which a load is read. One record shows too little, since it may have minutes of a counter's noise. */
    private static final double SUMMED_SHARE = 0.25;

    /** Loads in one direction without a break. The watts are those of the least. */
    record Run(int watts, long fromMillis, long untilMillis) {
        long millis() {
            return untilMillis - fromMillis;
        }
    }

    private @Nullable Run run;

    /** The first that has stood for long enough. */
    private @Nullable Run awaited;

    // The most that its newest records add up to in each direction, beyond noise.
    private double upWattMillis;
    private double downWattMillis;

    /** Takes the next command that has a record. */
    void add(Command command, int readWithinMillis) {
        double shownWattMillis = (double) command.shown().netWattMillis();
        double noiseWattMillis = Following.NOISE_SHARE * command.spanWatts() * command.inForceMillis();
        upWattMillis = Math.max(0, upWattMillis + shownWattMillis - noiseWattMillis);
        downWattMillis = Math.max(0, downWattMillis - shownWattMillis - noiseWattMillis);
        if (Math.abs((long) command.setpointWatts()) >= Following.TELLING_WATTS) {
            loaded(command, readWithinMillis);
        }
    }

    private void loaded(Command command, int readWithinMillis) {
        long millis = command.proposedMillis();
        int watts = command.setpointWatts();
        long untilMillis = millis + command.inForceMillis();
        if (run == null || (long) run.watts() * watts < 0 || millis > run.untilMillis() + JITTER_MILLIS) {
            run = new Run(watts, millis, untilMillis);
        } else {
            run = new Run(Math.abs(watts) < Math.abs(run.watts()) ? watts : run.watts(), run.fromMillis(), untilMillis);
        }
        if (awaited == null && run.millis() >= readWithinMillis) {
            awaited = run;
            run = null;
        }
    }

    /** @param loadWatts its last load, or 0 if that can no longer show */
    boolean follows(int loadWatts, int readWithinMillis) {
        if (loadWatts == 0 && awaited == null) {
            upWattMillis = downWattMillis = 0;
        }
        return shows(loadWatts, readWithinMillis) || (awaited != null && shows(awaited.watts(), readWithinMillis));
    }

    private boolean shows(int watts, int readWithinMillis) {
        double leastWatts = Following.leastFollowingWatts(watts);
        return watts != 0
                && (watts > 0 ? upWattMillis : downWattMillis)
                        > leastWatts * Math.max(Following.NOISE_MILLIS, SUMMED_SHARE * readWithinMillis);
    }

    /** Gives that load up, once even a reading that was old when it came would have shown it. */
    @Nullable
    Run takeOverdue(long millis, int readWithinMillis) {
        Run overdue = awaited;
        if (overdue == null
                || millis <= overdue.untilMillis() + readWithinMillis + Commanding.LONGEST_METER_LAG_MILLIS) {
            return null;
        }
        awaited = null;
        return overdue;
    }
}
