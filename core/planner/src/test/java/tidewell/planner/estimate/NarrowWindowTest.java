package tidewell.planner.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NarrowWindowTest {
    private final NarrowWindow window = new NarrowWindow();
    private int nowSeconds;

    private void run(int seconds, double eachTakesSeconds) {
        for (int passed = 0; passed < seconds; passed++) {
            IntStream.range(0, 500).forEach(_ -> window.took(eachTakesSeconds));
            window.review(++nowSeconds);
        }
    }

    @ParameterizedTest
    @CsvSource({"0.2, 300", "1.1, 850", "2.8, 1500"})
    void itIsWholeUntilTheLinksAreKnownAndThenFollowsThem(double eachTakesSeconds, int millis) {
        run(10, eachTakesSeconds);
        assertThat(window.millis()).isEqualTo(1_500);

        run(1, eachTakesSeconds);
        assertThat(window.millis()).isEqualTo(millis);
    }

    @Test
    void aFewLostCommandsMakeItWholeAtOnceAndForAWhile() {
        run(11, 0.2);
        IntStream.range(0, 5).forEach(_ -> window.took(Double.POSITIVE_INFINITY));
        assertThat(window.millis()).isEqualTo(1_500);

        run(10, 0.2);
        assertThat(window.millis()).isEqualTo(1_500);
        run(1, 0.2);
        assertThat(window.millis()).isEqualTo(300);
    }
}
