package tidewell.dispatch.status;

import java.util.OptionalDouble;
import tidewell.planner.model.Figures;
import tidewell.planner.model.UnheardBaseline;

/**
 * Makes a sum of all of a pool's houses from its leaders' figures, which may lack some. A unit that leaves or enters those
 * sums is no change of the houses.
 */
final class HouseCount {
    /** No house is taken to have more than so many times the usual size. That is about a usual unit's rating. */
    private static final double MOST_SIZES = 5;

    /** What one set of figures says of the houses. */
    record Sums(int units, int answering, long answeringWatts, UnheardBaseline unheard) {
        static Sums of(Figures figures, UnheardBaseline unheard) {
            UnheardBaseline.Leaving leaving = unheard.leaving();
            return new Sums(
                    figures.units() + leaving.units(),
                    figures.answering() + leaving.units(),
                    figures.baselineWatts() + leaving.watts(),
                    unheard);
        }

        private int known() {
            return units - unheard.unknownUnits();
        }

        private int silent() {
            return Math.max(0, known() - answering);
        }

        private double watts() {
            return (double) (answeringWatts + unheard.watts());
        }

        private double sizeWatts() {
            return (double) unheard.spreadWatts() / Math.sqrt(Math.max(1, units));
        }

        /** The doubt of so many houses, if nothing is known but that they are like the others. */
        private double likeDoubtWatts(int some) {
            return some * Math.abs(watts()) / Math.max(1, known()) + Math.sqrt(some) * sizeWatts();
        }

        /** A difference of two sums also has what the other houses did between them. */
        private double possibleFor(int some, double differenceWatts) {
            double mostWatts = MOST_SIZES * some * sizeWatts();
            return Math.clamp(differenceWatts, -mostWatts, mostWatts);
        }
    }

    private final MissingHouses missing = new MissingHouses();
    private Sums sums;
    private long readMillis;

    /**
     * @param first figures in which no unit is between two logs
     * @param declaredWatts what the houses were last declared to give, if that was lately
     */
    HouseCount(Sums first, OptionalDouble declaredWatts, long nowMillis) {
        sums = first;
        readMillis = nowMillis;
        int unknown = first.unheard.unknownUnits();
        if (unknown > 0 && declaredWatts.isPresent()) {
            double lackWatts = declaredWatts.getAsDouble() - first.watts();
            double doubtWatts = Math.max(Math.abs(lackWatts), first.likeDoubtWatts(unknown));
            missing.add(new MissingHouses.Group(
                    unknown, first.possibleFor(unknown, lackWatts), doubtWatts, true, nowMillis));
        }
        doubtStrangers();
    }

    /** Whether these may have some units twice: in the older figures of the log that handed them over, and in their heir's. */
    boolean mayCountTwice(Sums next) {
        return next.unheard.leaving().units() > 0 && next.units > sums.known() + missing.units();
    }

    /**
     * Returns the power of the houses that have joined the pool since the last reading, less that of those which have left it.
     *
     * @param whole no unit is between two logs, so one that the figures lack has left the pool
     */
    double read(Sums next, boolean whole, long nowMillis) {
        int found = next.known() - sums.known();
        double joinedWatts = 0;
        if (found < 0) {
            missing.add(lost(-found, next, nowMillis));
        } else if (found > 0) {
            MissingHouses.Counted back = missing.take(found, nowMillis);
            joinedWatts = back.units() < found ? next.watts() - sums.watts() - back.watts() : 0;
        }
        sums = next;
        readMillis = nowMillis;
        doubtStrangers();
        int left = whole ? missing.units() - next.unheard.unknownUnits() : 0;
        return joinedWatts - missing.take(left, nowMillis).watts();
    }

    /** Whether these count other units than the last reading did, however many. */
    boolean hasOtherUnits(Sums next) {
        return sums.unheard.members() != next.unheard.members()
                && sums.unheard.members() != 0
                && next.unheard.members() != 0;
    }

    /** As {@link #read}, where the pool's units have changed. All of the difference is theirs, and none has gone missing. */
    double readOtherUnits(Sums next, long nowMillis) {
        readMillis = nowMillis;
        double formerWatts = watts();
        sums = next;
        missing.take(missing.units() - next.unheard.unknownUnits(), nowMillis);
        doubtStrangers();
        return watts() - formerWatts;
    }

    private MissingHouses.Group lost(int units, Sums next, long nowMillis) {
        double fallWatts = sums.watts() - next.watts();
        if (next.units != sums.units || units > sums.silent()) {
            double doubtWatts =
                    Math.max(Math.abs(fallWatts) + Math.sqrt(units) * sums.sizeWatts(), sums.likeDoubtWatts(units));
            return new MissingHouses.Group(units, fallWatts, doubtWatts, true, nowMillis);
        }
        // A new leader lacks units that were silent. One that was cut off had many more, whose doubt has ended.
        double share = (double) units / sums.silent();
        double doubtWatts = Math.max(Math.abs(fallWatts), share * (double) sums.unheard.doubtWatts());
        return new MissingHouses.Group(units, share * (double) sums.unheard.watts(), doubtWatts, true, nowMillis);
    }

    /** No declared baseline has the houses of units that no leader has heard. */
    private void doubtStrangers() {
        int units = sums.unheard.unknownUnits() - missing.units();
        if (units > 0) {
            missing.add(new MissingHouses.Group(units, 0, sums.likeDoubtWatts(units), false, readMillis));
        }
    }

    /** At the last reading, like the next. */
    double watts() {
        return sums.watts() + missing.watts(readMillis);
    }

    double doubtWatts() {
        return (double) sums.unheard.doubtWatts() + missing.doubtWatts(readMillis);
    }

    UnheardBaseline unheard() {
        return sums.unheard;
    }

    long readMillis() {
        return readMillis;
    }
}
