package tidewell.planner.estimate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OvershootTest {
    private static final double NAMEPLATE_WATTS = 10_000;

    /** The swing is a damped cosine, which at no frequency is a first-order response. */
    @ParameterizedTest
    @CsvSource({"0, 0", "2.4, 0.3"})
    void aKindsOvershootIsLearnedFromNoisyReadings(double radiansPerSecond, double overshootShare) {
        var kind = new Kind(0);
        var response = new Response(NAMEPLATE_WATTS, kind);
        Overshoot.Step step = kind.overshoot.new Step();
        for (int crest = 0; crest < Tuning.TELLING_CRESTS; crest++) {
            kind.overshoot.crested();
        }
        var random = new Random(1);
        int fromWatts = 0;
        for (int move = 0; move < 200; move++) {
            int toWatts = move % 2 == 0 ? 3_000 : 1_000;
            step.asked(toWatts, 10 * move);
            for (double age = random.nextDouble(0.5); age < 10; age += 0.5) {
                double left = Math.exp(-0.9 * age) * Math.cos(radiansPerSecond * age);
                double watts = response.gain() * (toWatts - left * (toWatts - fromWatts));
                step.read(watts + response.noiseWatts() * random.nextGaussian(), 10 * move + age, response);
            }
            fromWatts = toWatts;
        }

        assertThat(kind.overshootShare()).isCloseTo(overshootShare, within(overshootShare / 5));
    }
}
