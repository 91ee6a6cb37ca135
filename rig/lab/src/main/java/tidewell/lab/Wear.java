package tidewell.lab;

import java.util.Arrays;

/** What following a pool's targets costs its units, from their true power once a second. */
final class Wear {
    /** A unit has turned once it delivers this share of its nameplate the other way. */
    private static final double TURNED_SHARE = 0.01;

    private final double[] lastWatts;
    private final int[] lastSign;
    private final int[] turns;

    /** The energy that went through the batteries, and the part of it that the pool delivered. */
    double grossJoules;

    double netJoules;

    /** How far the units' power moved, added up. */
    double travelWatts;

    Wear(int units) {
        lastWatts = new double[units];
        lastSign = new int[units];
        turns = new int[units];
    }

    void add(int unit, double watts, double nameplateWatts) {
        grossJoules += Math.abs(watts);
        travelWatts += Math.abs(watts - lastWatts[unit]);
        lastWatts[unit] = watts;
        if (Math.abs(watts) > TURNED_SHARE * nameplateWatts) {
            int sign = watts > 0 ? 1 : -1;
            turns[unit] += sign == -lastSign[unit] ? 1 : 0;
            lastSign[unit] = sign;
        }
    }

    /** Comes after each second's units. */
    void closeSecond() {
        netJoules += Math.abs(Arrays.stream(lastWatts).sum());
    }

    /** The changes between charging and discharging that only one unit in a hundred exceeds. */
    int turnsOfTheWorst() {
        return Arrays.stream(turns).sorted().toArray()[turns.length * 99 / 100];
    }
}
