package tidewell.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class MixedPlannerTest {
    /** A default that it left alone would never reach the planner of the quick units. */
    @Test
    void itPassesOnEveryCall() {
        assertThat(Arrays.stream(MixedPlanner.class.getMethods()).filter(Method::isDefault))
                .isEmpty();
    }
}
