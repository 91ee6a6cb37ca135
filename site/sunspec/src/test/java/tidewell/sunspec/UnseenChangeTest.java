package tidewell.sunspec;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tidewell.testkit.ExpectedToFail;

/** A site with a believed meter, whose inverter has been seen to follow its house between 300 and 1,500 W. */
class UnseenChangeTest {
    private static final int NOISE_WATTS = 50;

    private final ModelledInverter device = new ModelledInverter();
    private final ModelledSite site = new ModelledSite(device);
    private final Bench bench = Bench.ready(device);

    @BeforeEach
    void learnTheHabit() {
        for (int houseWatts : new int[] {1_500, 300, 1_500}) {
            site.houseWatts = houseWatts;
            bench.keep(0, 8_000);
        }
        bench.keep(2_000, 20_000);
    }

    @Test
    void aHouseThatStepsUnderASteadyLoadIsFollowed() {
        site.houseWatts = 300;
        bench.keep(2_000, 2_000);

        assertThat(bench.report.getDeliveredW()).isBetween(2_000 - NOISE_WATTS, 2_000 + NOISE_WATTS);
        assertThat(bench.unstatedErrorWatts()).isLessThan(NOISE_WATTS);
    }

    /** The pool takes two reports in a row that are so far beyond their setpoint for a wrong meter. */
    @Test
    @ExpectedToFail("S10")
    void soIsOneThatStepsJustAfterANewSetpoint() {
        bench.keep(800, 2_000);
        bench.keep(2_000, 2_000);
        bench.keep(800, 2_000);
        site.houseWatts = 300;
        bench.keep(800, 2_000);

        assertThat(bench.report.getDeliveredW()).isLessThan(800 + NOISE_WATTS);
    }

    @Test
    @ExpectedToFail("S11")
    void theTruthIsWithinTheDoubtThoughTheInverterWouldNowChargeByItsTariff() {
        site.control = _ -> -1_500;
        bench.keep(2_000, 20_000);

        assertThat(bench.unstatedErrorWatts()).isLessThan(NOISE_WATTS);
    }
}
