package tidewell.settlement.statement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tidewell.protocol.Counted;

/** A unit's modelled power over one record or fall, as steps. One instance takes stretch after stretch. */
final class Outline {
    record Level(long fromMillis, long toMillis, long milliwatts) {}

    /** A model that shows less of a direction than this part of its counter is no guide to where the rest lay. */
    private static final double MOST_SCALE = 4;

    private long[] atMillis = new long[4 * StepResponse.PARTS];
    /** The change at each time. They are kept in order of time. */
    private long[] milliwatts = new long[atMillis.length];

    private int steps;
    private long endMillis;
    private long upMicrojoules;
    private long downMicrojoules;

    void begin(long fromMillis, long toMillis, long levelMilliwatts) {
        steps = 0;
        endMillis = toMillis;
        step(fromMillis, levelMilliwatts);
    }

    void step(long millis, long changeMilliwatts) {
        if (steps == atMillis.length) {
            atMillis = Arrays.copyOf(atMillis, 2 * steps);
            milliwatts = Arrays.copyOf(milliwatts, 2 * steps);
        }
        int place = steps++;
        for (; place > 0 && atMillis[place - 1] > millis; place--) {
            atMillis[place] = atMillis[place - 1];
            milliwatts[place] = milliwatts[place - 1];
        }
        atMillis[place] = millis;
        milliwatts[place] = changeMilliwatts;
    }

    /** After its last step. */
    Outline end() {
        upMicrojoules = 0;
        downMicrojoules = 0;
        long level = 0;
        for (int i = 0; i < steps; i++) {
            level += milliwatts[i];
            upMicrojoules += Math.max(0, level) * lengthMillis(i);
            downMicrojoules += Math.max(0, -level) * lengthMillis(i);
        }
        return this;
    }

    /** Without a sign, in microjoules. */
    private long energy(int sign) {
        return sign > 0 ? upMicrojoules : downMicrojoules;
    }

    long netMicrojoules() {
        return energy(1) - energy(-1);
    }

    /** Draws each direction as near to its counter as it may be scaled, and gives the net energy of that. */
    long draw(UnitPower.Sink sink, Counted.BothWays counted) {
        return draw(sink, scale(counted.upWattMillis(), 1), scale(counted.downWattMillis(), -1));
    }

    private double scale(long wattMillis, int sign) {
        return Math.min(MOST_SCALE, wattMillis * 1e3 / (double) Math.max(1, energy(sign)));
    }

    /** Gives the net energy of what was drawn, in microjoules. */
    long draw(UnitPower.Sink sink, double upScale, double downScale) {
        long energy = 0;
        long level = 0;
        long drawn = 0;
        for (int i = 0; i < steps; i++) {
            level += milliwatts[i];
            long next = scaled(level, upScale, downScale);
            sink.change(atMillis[i], next - drawn);
            drawn = next;
            energy += drawn * lengthMillis(i);
        }
        sink.change(endMillis, -drawn);
        return energy;
    }

    /** The power that is drawn with these scales, from each step to the next. */
    List<Level> levels(double upScale, double downScale) {
        List<Level> levels = new ArrayList<>(steps);
        long level = 0;
        for (int i = 0; i < steps; i++) {
            level += milliwatts[i];
            levels.add(new Level(atMillis[i], atMillis[i] + lengthMillis(i), scaled(level, upScale, downScale)));
        }
        return levels;
    }

    private static long scaled(long level, double upScale, double downScale) {
        return Math.round(level * (level > 0 ? upScale : downScale));
    }

    private long lengthMillis(int step) {
        return (step + 1 < steps ? atMillis[step + 1] : endMillis) - atMillis[step];
    }
}
