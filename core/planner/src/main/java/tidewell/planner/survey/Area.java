package tidewell.planner.survey;

import tidewell.planner.limit.AreaAllotment;

/** One planner's units in an area that has a limit, in one direction. */
final class Area {
    final String name;
    final int sign;
    final int[] slots;
    final AreaAllotment allotment;

    /** Whether its units have {@link AreaQuotas}. They need none while all that they can give is within the allotment. */
    boolean binds;

    /** The usable power that those keep from the pool. */
    double withheldWatts;

    /** Since when its meters have shown more than the allotment, with no load taken off for that. */
    double overSinceSeconds = Double.POSITIVE_INFINITY;

    /** What its steered units were asked for at the last survey. */
    double askedWatts;

    Area(String name, int sign, int[] slots, AreaAllotment allotment) {
        this.name = name;
        this.sign = sign;
        this.slots = slots;
        this.allotment = allotment;
    }

    /** Beyond the rounding of quotas. */
    boolean withholds() {
        return withheldWatts >= slots.length;
    }
}
