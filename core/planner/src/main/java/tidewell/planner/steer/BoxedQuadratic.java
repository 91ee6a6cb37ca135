package tidewell.planner.steer;

import java.util.Arrays;

/** Minimises {@code slope·x + x·curvature·x / 2} for a few dozen variables, each between bounds that include zero. */
final class BoxedQuadratic {
    private final int size;

    /** Each row ends at the diagonal. */
    private final double[][] curvature;

    private final double[] slope;
    private final double[] least;
    private final double[] most;

    // The variables that are not pinned, and Cholesky's root of their curvature with its diagonal inverted. Pinning or
    // freeing one mends the root, which is cheaper than a new one by the number of variables.
    private final int[] free;
    private final double[][] root;
    private int freeCount;

    private final boolean[] pinned;
    private final double[] step;
    private final double[] gradient;

    /** Whether the root is that of the present curvature. */
    private boolean factored;

    BoxedQuadratic(int size) {
        this.size = size;
        curvature = new double[size][];
        gradient = new double[size];
        slope = new double[size];
        least = new double[size];
        most = new double[size];
        free = new int[size];
        root = new double[size][];
        pinned = new boolean[size];
        step = new double[size];
        for (int i = 0; i < size; i++) {
            curvature[i] = new double[i + 1];
            root[i] = new double[size];
        }
    }

    /** Makes room for another problem of the same size. */
    void clear() {
        clearSlope();
        for (double[] row : curvature) {
            System.arraycopy(slope, 0, row, 0, row.length);
        }
        factored = false;
    }

    /** The same, but the curvature stays. Unless that is added to, the next minimum costs far less. */
    void clearSlope() {
        Arrays.fill(slope, 0);
    }

    void bound(int i, double leastValue, double mostValue) {
        least[i] = Math.min(0, leastValue);
        most[i] = Math.max(0, mostValue);
    }

    void addSlope(int i, double amount) {
        slope[i] += amount;
    }

    /** The matrix is symmetric, and must end up positive definite. */
    void addCurvature(int i, int j, double amount) {
        curvature[Math.max(i, j)][Math.min(i, j)] += amount;
        factored = false;
    }

    /** Adds so much of a row to the slope. It may end before the last variable. */
    void addSlopes(double[] row, double amount) {
        for (int i = 0; i < row.length; i++) {
            slope[i] += amount * row[i];
        }
    }

    /** Adds each row's product with itself to the curvature, by its weight. Four alike in length cost little more than one. */
    void addCurvatures(double[][] rows, double[] weights) {
        double[][] four = new double[4][];
        double[] theirWeights = new double[4];
        for (int next = 0; next < rows.length; ) {
            int count = 0;
            for (int length = rows[next].length;
                    count < 4 && next < rows.length && rows[next].length == length;
                    next++) {
                four[count] = rows[next];
                theirWeights[count] = weights[next];
                count += weights[next] == 0 ? 0 : 1;
            }
            if (count > 0) {
                Arrays.fill(four, count, 4, four[0]);
                Arrays.fill(theirWeights, count, 4, 0);
                addCurvatures(four[0], four[1], four[2], four[3], theirWeights);
            }
        }
    }

    private void addCurvatures(double[] a, double[] b, double[] c, double[] d, double[] weights) {
        for (int i = 0; i < a.length; i++) {
            double ofA = weights[0] * a[i];
            double ofB = weights[1] * b[i];
            double ofC = weights[2] * c[i];
            double ofD = weights[3] * d[i];
            double[] row = curvature[i];
            for (int j = 0; j < row.length; j++) {
                row[j] += (ofA * a[j] + ofB * b[j]) + (ofC * c[j] + ofD * d[j]);
            }
            factored = false;
        }
    }

    /** An active-set method: go toward the free minimum, pin what hits a bound, and free what pulls away from one. */
    double[] minimum() {
        double[] x = new double[size];
        if (!factored) {
            freeCount = 0;
            Arrays.fill(pinned, true);
            factored = true;
        }
        System.arraycopy(slope, 0, gradient, 0, size);
        release(x);
        for (int pass = 0; pass < 2 * size; pass++) {
            newtonStep();
            boolean arrived = advance(x);
            if (arrived && freeCount == size) {
                break;
            }
            takeGradient(x);
            if (arrived && !release(x)) {
                break;
            }
        }
        return x;
    }

    /** What a step would gain if there were no curvature. */
    double mostGain(double[] x) {
        return -dot(slope, x, size);
    }

    /** Goes as far along the step as the bounds allow, and says whether that was all the way. */
    private boolean advance(double[] x) {
        double share = 1;
        int blocker = -1;
        for (int place = 0; place < freeCount; place++) {
            int i = free[place];
            double room = (step[place] > 0 ? most[i] : least[i]) - x[i];
            if (step[place] != 0 && room / step[place] < share) {
                share = room / step[place];
                blocker = place;
            }
        }
        for (int place = 0; place < freeCount; place++) {
            int i = free[place];
            x[i] = Math.clamp(x[i] + share * step[place], least[i], most[i]);
        }
        if (blocker >= 0) {
            int i = free[blocker];
            x[i] = step[blocker] > 0 ? most[i] : least[i];
            pin(blocker);
        }
        return blocker < 0;
    }

    private boolean release(double[] x) {
        int before = freeCount;
        for (int i = 0; i < size; i++) {
            if (pinned[i] && !pressesOnBound(i, x[i], gradient[i])) {
                free(i);
            }
        }
        return freeCount > before;
    }

    /** Gives the root a last row. */
    private void free(int i) {
        double[] row = root[freeCount];
        for (int place = 0; place < freeCount; place++) {
            double shared = curvature[Math.max(i, free[place])][Math.min(i, free[place])];
            row[place] = (shared - dot(row, root[place], place)) * root[place][place];
        }
        row[freeCount] = 1 / Math.sqrt(Math.max(curvature[i][i] - dot(row, row, freeCount), 1e-12));
        free[freeCount++] = i;
        pinned[i] = false;
    }

    /** Takes a row out of the root. Rotations then clear what the rows below it have beyond the diagonal. */
    private void pin(int place) {
        pinned[free[place]] = true;
        double[] spare = root[place];
        System.arraycopy(free, place + 1, free, place, --freeCount - place);
        System.arraycopy(root, place + 1, root, place, freeCount - place);
        root[freeCount] = spare;
        for (int column = place; column < freeCount; column++) {
            double on = root[column][column];
            double beyond = 1 / root[column][column + 1];
            double inverse = 1 / Math.sqrt(on * on + beyond * beyond);
            double cosine = on * inverse;
            double sine = beyond * inverse;
            root[column][column] = inverse;
            for (int below = column + 1; below < freeCount; below++) {
                double[] row = root[below];
                double left = row[column];
                row[column] = cosine * left + sine * row[column + 1];
                row[column + 1] = cosine * row[column + 1] - sine * left;
            }
        }
    }

    private boolean pressesOnBound(int i, double value, double gradient) {
        return (gradient <= 0 && value >= most[i] - 1e-9) || (gradient >= 0 && value <= least[i] + 1e-9);
    }

    private void takeGradient(double[] x) {
        for (int i = 0; i < size; i++) {
            double[] row = curvature[i];
            double own = x[i];
            double sum = slope[i] + row[i] * own;
            for (int j = 0; j < i; j++) {
                sum += row[j] * x[j];
                gradient[j] += row[j] * own;
            }
            gradient[i] = sum;
        }
    }

    /** Solves for the variables that are not pinned, by their places in the root. */
    private void newtonStep() {
        for (int place = 0; place < freeCount; place++) {
            step[place] = (-gradient[free[place]] - dot(root[place], step, place)) * root[place][place];
        }
        for (int place = freeCount - 1; place >= 0; place--) {
            double[] row = root[place];
            double solved = step[place] * row[place];
            step[place] = solved;
            for (int above = 0; above < place; above++) {
                step[above] -= row[above] * solved;
            }
        }
    }

    /** In two sums, since each addition must wait for the one before. */
    static double dot(double[] left, double[] right, int length) {
        double even = 0;
        double odd = 0;
        int i = 0;
        for (; i < length - 1; i += 2) {
            even += left[i] * right[i];
            odd += left[i + 1] * right[i + 1];
        }
        return i < length ? even + odd + left[i] * right[i] : even + odd;
    }
}
