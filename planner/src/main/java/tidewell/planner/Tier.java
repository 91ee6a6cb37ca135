package tidewell.planner;

import java.util.Arrays;

/** The steerable units of one quickness and one standing, as the last survey found them. Steering moves them as one. */
final class Tier {
    /** The slowest lag of each class but the last. */
    private static final double[] LAG_SECONDS = {0.6, 0.85, 1.25, 2, 3.2};

    static final int CLASSES = LAG_SECONDS.length + 1;

    /** A lag counts the time to ramp through this share of nameplate. */
    private static final double TYPICAL_MOVE = 0.1;

    /** A unit that can keep up its full power this long is loaded in full before the emptier ones are. */
    private static final double AMPLE_SECONDS = 1.5 * 3600;

    /** A correction leaves a unit enough of its command budget for a renewal. */
    private static final int COMMANDS_TO_MOVE = 2;

    /** False for units on probation, which are loaded only when the others are not enough. */
    final boolean trusted;

    // A row for each unit.
    TrackedUnit[] units = new TrackedUnit[0];
    float[] goalWatts = new float[0];
    float[] setpointWatts = new float[0];
    float[] slackSeconds = new float[0];
    byte[] spareCommands = new byte[0];
    int count;

    /** Where the next small move starts looking for units, so that all take their turn. */
    int cursor;

    final Side up = new Side();
    final Side down = new Side();

    /** The sum of the goals, which is where the tier's power will settle. */
    double levelWatts;

    double meteredWatts;
    private double weight;
    private double delayWeighted;
    private double tauWeighted;
    private double rampWattsPerSecond;

    /** The tier's sums in one direction. All are positive. */
    static final class Side {
        double usableWatts;
        double preferredWatts;

        /** How much further the units that may be commanded now can go. */
        double roomWatts;
    }

    Tier(boolean trusted) {
        this.trusted = trusted;
    }

    static int classOf(TrackedUnit unit) {
        Response response = unit.response;
        double lagSeconds = unit.link.latencySeconds()
                + response.deadSeconds()
                + Math.max(response.tauSeconds(), TYPICAL_MOVE * unit.nameplateWatts / response.rampWattsPerSecond());
        int lagClass = 0;
        for (double boundSeconds : LAG_SECONDS) {
            lagClass += lagSeconds > boundSeconds ? 1 : 0;
        }
        return lagClass;
    }

    /** The part of a unit's usable power that its energy makes it fair to use, so that all run empty together. */
    static double preferredWatts(TrackedUnit unit, int sign) {
        double byEnergyWatts = unit.charge.joules(sign) * (1 / AMPLE_SECONDS);
        return byEnergyWatts < unit.usableWatts(sign) ? byEnergyWatts : unit.usableWatts(sign);
    }

    void clear() {
        count = 0;
        levelWatts = meteredWatts = weight = delayWeighted = tauWeighted = rampWattsPerSecond = 0;
        up.usableWatts = up.preferredWatts = up.roomWatts = 0;
        down.usableWatts = down.preferredWatts = down.roomWatts = 0;
    }

    void add(TrackedUnit unit, double setpoint, double goal, double slack, int spare) {
        if (count == units.length) {
            grow();
        }
        units[count] = unit;
        setpointWatts[count] = (float) setpoint;
        goalWatts[count] = (float) goal;
        slackSeconds[count] = (float) slack;
        spareCommands[count++] = (byte) spare;
        levelWatts += goal;
        meteredWatts += unit.watts();
        up.usableWatts += unit.usableWatts(1);
        down.usableWatts += unit.usableWatts(-1);
        up.preferredWatts += preferredWatts(unit, 1);
        down.preferredWatts += preferredWatts(unit, -1);
        double swingWatts = unit.usableWatts(1) + unit.usableWatts(-1);
        if (spare >= COMMANDS_TO_MOVE && swingWatts > 0) {
            up.roomWatts += unit.usableWatts(1) - goal;
            down.roomWatts += unit.usableWatts(-1) + goal;
            weight += swingWatts;
            delayWeighted += swingWatts * (unit.link.latencySeconds() + unit.response.deadSeconds());
            tauWeighted += swingWatts * unit.response.tauSeconds();
            rampWattsPerSecond += unit.response.rampWattsPerSecond();
        }
    }

    private void grow() {
        int size = Math.max(16, count + count / 2);
        units = Arrays.copyOf(units, size);
        goalWatts = Arrays.copyOf(goalWatts, size);
        setpointWatts = Arrays.copyOf(setpointWatts, size);
        slackSeconds = Arrays.copyOf(slackSeconds, size);
        spareCommands = Arrays.copyOf(spareCommands, size);
    }

    boolean mayMove(int row) {
        return spareCommands[row] >= COMMANDS_TO_MOVE;
    }

    Side side(int sign) {
        return sign > 0 ? up : down;
    }

    /** The whole range, both ways, of the units that may be commanded now. */
    double swingWatts() {
        return weight;
    }

    /** From a command leaving until power starts to move. */
    double delaySeconds() {
        return delayWeighted / weight;
    }

    double tauSeconds() {
        return tauWeighted / weight;
    }

    double rampWattsPerSecond() {
        return rampWattsPerSecond;
    }
}
