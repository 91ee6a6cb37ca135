package tidewell.planner.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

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

    @Test
    void findsTheFreeMinimum() {
        assertThat(minimum(10)).containsExactly(new double[] {3, 3}, within(1e-9));
    }

    @Test
    void whatOneVariableCannotTakeGoesToTheOther() {
        assertThat(minimum(1)).containsExactly(new double[] {1, 5.01 / 1.01}, within(1e-9));
    }
}
