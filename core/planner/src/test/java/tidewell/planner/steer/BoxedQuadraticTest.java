package tidewell.planner.steer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BoxedQuadraticTest {
    /** The least of (x + y - 6)² + (x - y)² / 100, which without bounds lies at x = y = 3. */
    private static double[] minimum(double mostX) {
        var problem = new BoxedQuadratic(2);
        for (int i = 0; i < 2; i++) {
            problem.addSlope(i, -6);
            problem.addCurvature(i, i, 1.01);
            problem.bound(i, -10, i == 0 ? mostX : 10);
        }
        problem.addCurvature(1, 0, 0.99);
        return problem.minimum();
    }

    /** At the minimum, a variable has a slope only if a bound keeps it from going down that. */
    @Test
    void findsTheMinimumAfterManyVariablesArePinnedAndFreed() {
        int size = 24;
        var random = new Random(1);
        var problem = new BoxedQuadratic(size);
        for (int trial = 0; trial < 50; trial++) {
            problem.clear();
            double[] slope = random.doubles(size, -3, 3).toArray();
            double[][] effects = new double[size][];
            Arrays.setAll(effects, _ -> random.doubles(40).toArray());
            for (int i = 0; i < size; i++) {
                problem.bound(i, -random.nextInt(2), 1);
                problem.addSlope(i, slope[i]);
                for (int j = 0; j <= i; j++) {
                    problem.addCurvature(i, j, BoxedQuadratic.dot(effects[i], effects[j], 40));
                }
            }

            double[] x = problem.minimum();

            for (int i = 0; i < size; i++) {
                double gradient = slope[i];
                for (int j = 0; j < size; j++) {
                    gradient += BoxedQuadratic.dot(effects[i], effects[j], 40) * x[j];
                }
                assertThat(gradient).isBetween(x[i] == 1 ? -1e9 : -1e-6, x[i] == 0 || x[i] == -1 ? 1e9 : 1e-6);
            }
        }
    }

    @Test
    void findsTheFreeMinimum() {
        assertThat(minimum(10)).containsExactly(new double[] {3, 3}, within(1e-9));
    }

    @Test
    void whatOneVariableCannotTakeGoesToTheOther() {
        assertThat(minimum(1)).containsExactly(new double[] {1, 5.01 / 1.01}, within(1e-9));
    }
}
