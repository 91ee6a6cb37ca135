package tidewell.planner.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ThresholdTest {
    private final Threshold kind = new Threshold(40, least -> 2 * least, () -> {});

    private Threshold.Bounds units(int count, double above, double below) {
        Threshold.Bounds bounds = kind.new Bounds();
        for (int i = 0; i < count; i++) {
            bounds = kind.new Bounds();
            bounds.isAbove(above);
            bounds.isBelow(below);
        }
        return bounds;
    }

    @Test
    void aUnitThatHasShownNothingTakesWhatItsKindHas() {
        units(3, 19, 24);
        units(3, 15, 21);

        assertThat(kind.new Bounds().value()).isBetween(19.0, 21.0);
    }

    @Test
    void aFewUnitsThatNeverStartDoNotMakeTheirKindSleepy() {
        units(50, 0, 0.4);
        Threshold.Bounds broken = units(10, 30, Double.POSITIVE_INFINITY);

        assertThat(kind.new Bounds().value()).isZero();
        assertThat(broken.value()).isEqualTo(60);
        assertThat(broken.unexplained()).isEqualTo(30);
    }

    @Test
    void aStallIsExplainedOnceAUnitOfTheKindHasComeOutOfOne() {
        Threshold.Bounds asleep = units(5, 12, Double.POSITIVE_INFINITY);
        assertThat(asleep.unexplained()).isEqualTo(12);

        units(3, 19, 21);

        assertThat(asleep.unexplained()).isZero();
    }
}
