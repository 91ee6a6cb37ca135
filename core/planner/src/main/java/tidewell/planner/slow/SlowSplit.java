package tidewell.planner.slow;

import static java.util.Comparator.comparingDouble;

import java.util.List;

/** Turns a move of the slow units' sum into setpoints. Each write is dear, so it moves few units, and those all the way. */
final class SlowSplit {
    /** A unit that has room for less of its rating is passed over, unless that is all that is wanted. */
    private static final double WORTH_A_WRITE_SHARE = 0.1;

    private final List<SlowUnit> units;
    private final double stillWatts;
    private final double mostLoadWatts;
    private final double nowSeconds;

    /**
     * @param units those that answer and are sound
     * @param stillWatts a smaller move is left out
     * @param mostLoadWatts a unit gets more only once the others are full
     */
    SlowSplit(List<SlowUnit> units, double stillWatts, double mostLoadWatts, double nowSeconds) {
        this.mostLoadWatts = mostLoadWatts;
        this.units = units;
        this.stillWatts = stillWatts;
        this.nowSeconds = nowSeconds;
    }

    /** No unit is loaded while another has a load the other way. */
    void move(double watts) {
        int sign = watts > 0 ? 1 : -1;
        double leftWatts = unload(sign, Math.abs(watts));
        if (leftWatts > stillWatts) {
            load(sign, leftWatts);
        }
    }

    /** The newest loads go first, so that the others stand long enough for a reading to check them. */
    private double unload(int sign, double watts) {
        List<SlowUnit> opposed = units.stream()
                .filter(unit -> sign * unit.wantedWatts() < 0)
                .sorted(comparingDouble(unit -> -unit.power.changedSeconds()))
                .toList();
        double leftWatts = watts;
        for (SlowUnit unit : opposed) {
            double loadWatts = Math.abs(unit.headingWatts());
            if (leftWatts > 0 && loadWatts <= leftWatts + stillWatts / 2) {
                leftWatts -= loadWatts;
                unit.want(0);
            }
        }
        List<SlowUnit> larger =
                opposed.stream().filter(unit -> unit.wantedWatts() != 0).toList();
        if (larger.isEmpty() || leftWatts <= stillWatts) {
            return leftWatts;
        }
        for (SlowUnit unit : larger) {
            if (unit.takesANewLoad(nowSeconds)) {
                unit.want((int) Math.round(unit.wantedWatts() * (1 - leftWatts / Math.abs(unit.headingWatts()))));
                return 0;
            }
        }
        // None may be written but to release it, so others take what that is too much.
        SlowUnit smallest = larger.stream()
                .min(comparingDouble(unit -> Math.abs(unit.headingWatts())))
                .orElseThrow();
        double beyondWatts = Math.abs(smallest.headingWatts()) - leftWatts;
        smallest.want(0);
        load(-sign, beyondWatts);
        return 0;
    }

    private void load(int sign, double watts) {
        var _ = load(sign, load(sign, watts, mostLoadWatts), Double.POSITIVE_INFINITY);
    }

    /** Idle units go first, and of those the ones with most writes to spare. Returns what is left. */
    private double load(int sign, double watts, double mostWatts) {
        List<SlowUnit> free = units.stream()
                .filter(unit -> sign * unit.wantedWatts() >= 0 && unit.takesANewLoad(nowSeconds))
                .sorted(comparingDouble((SlowUnit unit) -> Math.abs(Integer.signum(unit.wantedWatts())))
                        .thenComparingDouble(SlowUnit::restedSeconds)
                        .thenComparingDouble(
                                unit -> -unit.charge.joules(sign, unit.enrolled()) / unit.nameplateWatts()))
                .toList();
        double leftWatts = watts;
        for (SlowUnit unit : free) {
            double hasWatts = Math.abs(unit.wantedWatts());
            double moreWatts =
                    Math.min(Math.min(mostWatts, unit.usableWatts(sign)) - hasWatts, leftWatts / unit.power.gain());
            if (leftWatts > stillWatts / 2
                    && moreWatts
                            >= Math.min(
                                    leftWatts, WORTH_A_WRITE_SHARE * Math.min(mostLoadWatts, unit.ratingWatts(sign)))) {
                unit.want(sign * (int) (hasWatts + moreWatts));
                leftWatts -= unit.power.gain() * moreWatts;
            }
        }
        return leftWatts;
    }
}
