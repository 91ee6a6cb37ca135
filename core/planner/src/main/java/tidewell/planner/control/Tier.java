package tidewell.planner.control;

import java.util.Arrays;
import tidewell.planner.estimate.Decay;
import tidewell.planner.estimate.Response;
import tidewell.planner.estimate.TrackedUnit;

/** The steerable units of one quickness and one standing, as the last survey found them. Steering moves them as one. */
final class Tier {
    /** The slowest lag of each class but the last. */
    private static final double[] LAG_SECONDS = {0.6, 0.85, 1.25, 2, 3.2};

    static final int CLASSES = 6;

    /** A lag counts the time to ramp through this share of nameplate. */
    private static final double TYPICAL_MOVE = 0.1;

    // When a unit needs a command, and whether its budget of commands allows more than that.
    static final byte DUE_IN_ROUND = 1;
    static final byte DUE_NOW = 2;
    static final byte MAY_MOVE = 4;

    /** False for units on probation, which are loaded only when the others are not enough. */
    final boolean trusted;

    // A row for each unit.
    int[] slots = {};
    byte[] flags = {};
    int count;

    /** Where the next small move starts looking for units, so that all take their turn. */
    int cursor;

    final Side up = new Side();
    final Side down = new Side();

    /** The sum of the goals, which is where the tier's power will settle. */
    double levelWatts;

    double meteredWatts;

    // Over the units that may be moved, the first as the weight of the next three.
    private double swingWatts;
    private double delayWeighted;
    private double tauWeighted;
    private double gainWeighted;
    private double rampWattsPerSecond;

    /** The tier's sums in one direction. All are positive. */
    static final class Side {
        double usableWatts;
        double preferredWatts;

        /** How much further the units that may be moved can go. */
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

    void clear() {
        count = 0;
        levelWatts = meteredWatts = swingWatts = delayWeighted = tauWeighted = gainWeighted = rampWattsPerSecond = 0;
        up.usableWatts = up.preferredWatts = up.roomWatts = 0;
        down.usableWatts = down.preferredWatts = down.roomWatts = 0;
    }

    void add(UnitTable table, int slot, int unitFlags) {
        if (count == slots.length) {
            slots = Arrays.copyOf(slots, Math.max(16, 2 * count));
            flags = Arrays.copyOf(flags, slots.length);
        }
        slots[count] = slot;
        flags[count++] = (byte) unitFlags;
        double goalWatts = table.value(slot, UnitTable.GOAL_WATTS);
        double upWatts = table.value(slot, UnitTable.UP_WATTS);
        double downWatts = table.value(slot, UnitTable.DOWN_WATTS);
        levelWatts += goalWatts;
        meteredWatts += table.value(slot, UnitTable.METERED_WATTS);
        up.usableWatts += upWatts;
        down.usableWatts += downWatts;
        up.preferredWatts += table.value(slot, UnitTable.UP_PREFERRED_WATTS);
        down.preferredWatts += table.value(slot, UnitTable.DOWN_PREFERRED_WATTS);
        double swing = upWatts + downWatts;
        if ((unitFlags & MAY_MOVE) != 0 && swing > 0) {
            up.roomWatts += upWatts - goalWatts;
            down.roomWatts += downWatts + goalWatts;
            swingWatts += swing;
            delayWeighted += swing * table.value(slot, UnitTable.DELAY_SECONDS);
            tauWeighted += swing * table.value(slot, UnitTable.TAU_SECONDS);
            gainWeighted += swing * table.value(slot, UnitTable.GAIN);
            rampWattsPerSecond += table.value(slot, UnitTable.RAMP_WATTS_PER_SECOND);
        }
    }

    boolean is(int row, int flag) {
        return (flags[row] & flag) != 0;
    }

    Side side(int sign) {
        return sign > 0 ? up : down;
    }

    /** The whole range, both ways, of the units that may be moved. */
    double swingWatts() {
        return swingWatts;
    }

    /** From a command leaving until power starts to move. */
    double delaySeconds() {
        return delayWeighted / swingWatts;
    }

    double tauSeconds() {
        return tauWeighted / swingWatts;
    }

    double lagSeconds() {
        return delaySeconds() + tauSeconds();
    }

    /** How much more the tier would deliver, this long after it was asked for all its usable power. */
    double addedWatts(int sign, double afterSeconds) {
        if (swingWatts == 0) {
            return 0;
        }
        double wayWatts = Math.max(0, side(sign).usableWatts - sign * levelWatts);
        return wayWatts * (1 - Decay.after(Math.max(0, afterSeconds - delaySeconds()) / tauSeconds()));
    }

    double gain() {
        return gainWeighted / swingWatts;
    }

    double rampWattsPerSecond() {
        return rampWattsPerSecond;
    }
}
