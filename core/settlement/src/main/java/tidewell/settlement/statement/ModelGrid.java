package tidewell.settlement.statement;

import static tidewell.settlement.statement.StepResponse.PARTS;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The models that a unit's records are compared with, and the sums of that comparison. Each shape has a ladder of lags,
 * and rungs count through one ladder after another.
 *
 * <p>A record is compared with all models at once, in loops that the compiler turns into vector instructions. Statements
 * of earlier releases must come out the same to the bit, so each model's terms are added in a fixed order.
 */
final class ModelGrid {
    private static final double SHORTEST_LAG_MILLIS = 90;
    private static final double LAG_RATIO = 1.4;
    static final int LAGS = 14;

    /** @param rampMillis what a ramp limit adds to the lag of a change as large as the unit's rating */
    private record Shape(double deadShare, double rampMillis) {}

    /** With one dead share alone, a fleet's errors lean one way, and its pool is paid too little at each turn. */
    private static final List<Shape> SHAPES = Stream.concat(
                    Stream.of(StepResponse.USUAL_DEAD_SHARE, 0.3, 0.8)
                            .flatMap(dead -> Stream.of(0, 200, 500, 1_200).map(ramp -> new Shape(dead, ramp))),
                    Stream.of(new Shape(0, 0), new Shape(0.97, 0), new Shape(StepResponse.USUAL_DEAD_SHARE, 2_500)))
            .toList();

    static final int MODELS = LAGS * SHAPES.size();

    /** The first rung of the shape without a dead time follows at once. */
    private static final int NO_LAG = LAGS * SHAPES.indexOf(new Shape(0, 0));

    private static final int SHAPE_COUNT = SHAPES.size();
    private static final double[] LAG_MILLIS = new double[LAGS];

    /** By part and place, without what a ramp adds. */
    private static final double[][] DELAY_MILLIS = new double[PARTS][MODELS];

    static {
        Arrays.setAll(LAG_MILLIS, lag -> SHORTEST_LAG_MILLIS * Math.pow(LAG_RATIO, lag));
        for (int rung = 0; rung < MODELS; rung++) {
            for (int part = 0; part < PARTS; part++) {
                DELAY_MILLIS[part][place(rung)] = model(1, rung, 0, 1).delayMillis(part, 0);
            }
        }
    }

    // By place, weighed by time: a model's power squared, times the metered power, and times that of the rung before.
    private final double[] squares = new double[MODELS];
    private final double[] products = new double[MODELS];
    private final double[] crossProducts = new double[MODELS];

    private final double sizeWatts;

    ModelGrid(double sizeWatts) {
        this.sizeWatts = sizeWatts;
    }

    /** @param shift how far its lag lies toward the next rung's */
    static StepResponse model(double gain, int rung, double shift, double sizeWatts) {
        Shape shape = SHAPES.get(rung / LAGS);
        return new StepResponse(
                gain,
                LAG_MILLIS[rung % LAGS] * (rung == NO_LAG ? shift * LAG_RATIO : 1 + shift * (LAG_RATIO - 1)),
                shape.deadShare(),
                shape.rampMillis() / sizeWatts);
    }

    /** The quickest come first, so those that are still following an old change lie together at the end. */
    private static int place(int rung) {
        return rung % LAGS * SHAPE_COUNT + rung / LAGS;
    }

    double squares(int rung) {
        return squares[place(rung)];
    }

    double product(int rung) {
        return products[place(rung)];
    }

    /** Of any but a ladder's first. */
    double crossProduct(int rung) {
        return crossProducts[place(rung)];
    }

    /** Where the unit was before its first record here is not known, so that one is left out. */
    void compare(ResponseHistory history) {
        var course = new Course(history, sizeWatts);
        for (int record = 1; record < history.records; record++) {
            double span = history.span[record];
            double[] wattMillis = course.energy(history.start[record], span);
            addProducts(wattMillis, wattMillis, span, squares, 0);
            // Loops that read one array at two places are not vectorised.
            System.arraycopy(wattMillis, 0, course.ofRungBefore, SHAPE_COUNT, MODELS - SHAPE_COUNT);
            addProducts(wattMillis, course.ofRungBefore, span, crossProducts, SHAPE_COUNT);
            addScaled(wattMillis, history.meanWatts[record], products);
        }
    }

    private static void addProducts(double[] first, double[] second, double span, double[] sums, int from) {
        for (int place = from; place < MODELS; place++) {
            sums[place] += first[place] * second[place] / span;
        }
    }

    private static void addScaled(double[] values, double factor, double[] sums) {
        for (int place = 0; place < MODELS; place++) {
            sums[place] += values[place] * factor;
        }
    }

    /** All models on their way through one history. The arrays are by place. */
    private static final class Course {
        private final ResponseHistory history;
        private final double[] rampMillisPerWatt = new double[MODELS];
        private final double[] wattMillis = new double[MODELS];
        private final double[] ofRungBefore = new double[MODELS];
        private final double[] shareWatts = new double[MODELS];

        // How many changes it has wholly followed, the power that they leave it at, and when it will have followed the
        // next.
        private final int[] settled = new int[MODELS];
        private final double[] settledWatts = new double[MODELS];
        private final double[] settlesAt = new double[MODELS];

        /** By change: all models before this place have wholly followed it. */
        private final int[] firstFollowing;

        Course(ResponseHistory history, double sizeWatts) {
            firstFollowing = new int[history.changes];
            this.history = history;
            Arrays.fill(settledWatts, history.firstWatts);
            for (int place = 0; place < MODELS; place++) {
                rampMillisPerWatt[place] = place < SHAPE_COUNT
                        ? SHAPES.get(place).rampMillis() / sizeWatts
                        : rampMillisPerWatt[place - SHAPE_COUNT];
                settlesAt[place] = settlingTime(place, 0);
            }
        }

        private double settlingTime(int place, int change) {
            return change == history.changes
                    ? Double.POSITIVE_INFINITY
                    : history.changeAt[change]
                            + (DELAY_MILLIS[PARTS - 1][place]
                                    + StepResponse.rampShare(PARTS - 1)
                                            * rampMillisPerWatt[place]
                                            * Math.abs(history.changeWatts[change]));
        }

        /** Good until the next call. */
        double[] energy(double start, double span) {
            settleUntil(start);
            int fewest = Integer.MAX_VALUE;
            int most = 0;
            for (int place = 0; place < MODELS; place++) {
                fewest = Math.min(fewest, settled[place]);
                most = Math.max(most, settled[place]);
            }
            for (int place = 0; place < MODELS; place++) {
                wattMillis[place] = settledWatts[place] * span;
            }
            // A model takes the changes from its first unsettled one until one lies past the record.
            int lastPast = -1;
            for (int change = fewest; change < history.changes && lastPast < most; change++) {
                if (history.changeAt[change] < start + span) {
                    follow(change, lastPast, start + span - history.changeAt[change], span);
                } else {
                    lastPast = change;
                }
            }
            return wattMillis;
        }

        private void settleUntil(double millis) {
            for (int place = 0; place < MODELS; place++) {
                while (settlesAt[place] <= millis) {
                    settledWatts[place] += history.changeWatts[settled[place]++];
                    settlesAt[place] = settlingTime(place, settled[place]);
                }
            }
        }

        private void follow(int change, int lastPast, double leftMillis, double span) {
            double watts = history.changeWatts[change];
            double share = watts / PARTS;
            while (firstFollowing[change] < MODELS && settled[firstFollowing[change]] > change) {
                firstFollowing[change]++;
            }
            int from = firstFollowing[change];
            for (int place = from; place < MODELS; place++) {
                // The sign bit is set if the model has settled past the one change, and not yet this one.
                shareWatts[place] = share * (((lastPast - settled[place]) & (settled[place] - change - 1)) >>> 31);
            }
            for (int part = 0; part < PARTS; part++) {
                addPart(DELAY_MILLIS[part], StepResponse.rampShare(part), Math.abs(watts), leftMillis, span, from);
            }
        }

        private void addPart(double[] delays, double rampShare, double size, double leftMillis, double span, int from) {
            for (int place = from; place < MODELS; place++) {
                double millis = leftMillis - (delays[place] + rampShare * rampMillisPerWatt[place] * size);
                // Exactly the greater of it and zero, at a third of the cost.
                wattMillis[place] += shareWatts[place] * Math.min((millis + Math.abs(millis)) * 0.5, span);
            }
        }
    }
}
