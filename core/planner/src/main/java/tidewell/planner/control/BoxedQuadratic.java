package tidewell.planner.control;

/** Minimises {@code slope·x + x·curvature·x / 2} for a few dozen variables, each between bounds that include zero. */
final class BoxedQuadratic {
    private final int size;
    private final double[][] curvature;
    private final double[] slope;
    private final double[] least;
    private final double[] most;

    BoxedQuadratic(int size) {
        this.size = size;
        curvature = new double[size][size];
        slope = new double[size];
        least = new double[size];
        most = new double[size];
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
        curvature[i][j] += amount;
        curvature[j][i] = curvature[i][j];
    }

    /** An active-set method: go toward the free minimum, pin what hits a bound, and free what pulls away from one. */
    double[] minimum() {
        double[] x = new double[size];
        boolean[] pinned = new boolean[size];
        for (int i = 0; i < size; i++) {
            pinned[i] = pressesOnBound(i, 0, slope[i]);
        }
        for (int pass = 0; pass < 2 * size; pass++) {
            if (advance(x, newtonStep(x, pinned), pinned) && !release(x, pinned)) {
                break;
            }
        }
        return x;
    }

    /** Goes as far along the step as the bounds allow, and says whether that was all the way. */
    private boolean advance(double[] x, double[] step, boolean[] pinned) {
        double share = 1;
        int blocker = -1;
        for (int i = 0; i < size; i++) {
            double room = (step[i] > 0 ? most[i] : least[i]) - x[i];
            if (step[i] != 0 && room / step[i] < share) {
                share = room / step[i];
                blocker = i;
            }
        }
        for (int i = 0; i < size; i++) {
            x[i] = Math.clamp(x[i] + share * step[i], least[i], most[i]);
        }
        if (blocker >= 0) {
            x[blocker] = step[blocker] > 0 ? most[blocker] : least[blocker];
            pinned[blocker] = true;
        }
        return blocker < 0;
    }

    private boolean release(double[] x, boolean[] pinned) {
        boolean any = false;
        for (int i = 0; i < size; i++) {
            if (pinned[i] && !pressesOnBound(i, x[i], gradient(x, i))) {
                pinned[i] = false;
                any = true;
            }
        }
        return any;
    }

    private boolean pressesOnBound(int i, double value, double gradient) {
        return (gradient <= 0 && value >= most[i] - 1e-9) || (gradient >= 0 && value <= least[i] + 1e-9);
    }

    private double gradient(double[] x, int i) {
        double sum = slope[i];
        for (int j = 0; j < size; j++) {
            sum += curvature[i][j] * x[j];
        }
        return sum;
    }

    /** Solves for the variables that are not pinned, by Cholesky's method. */
    private double[] newtonStep(double[] x, boolean[] pinned) {
        double[][] root = new double[size][size];
        double[] step = new double[size];
        for (int i = 0; i < size; i++) {
            if (pinned[i]) {
                continue;
            }
            double rest = -gradient(x, i);
            for (int j = 0; j <= i; j++) {
                if (!pinned[j]) {
                    double sum = curvature[i][j];
                    for (int k = 0; k < j; k++) {
                        sum -= root[i][k] * root[j][k];
                    }
                    root[i][j] = j < i ? sum / root[j][j] : Math.sqrt(Math.max(sum, 1e-12));
                    rest -= root[i][j] * step[j];
                }
            }
            step[i] = rest / root[i][i];
        }
        for (int i = size - 1; i >= 0; i--) {
            if (!pinned[i]) {
                for (int j = i + 1; j < size; j++) {
                    step[i] -= root[j][i] * step[j];
                }
                step[i] /= root[i][i];
            }
        }
        return step;
    }
}
