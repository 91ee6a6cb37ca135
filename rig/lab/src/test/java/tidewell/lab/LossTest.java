package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.checker.PoolScore;
import tidewell.scenario.Recipe;
import tidewell.testkit.ManySeeds;

/** The reserve, repeated trips, and plans that outlive their coordinator. */
@Tag("slow")
class LossTest {
    private static Run family(String name) {
        PoolCase pool = new Families(1000, 1, null).cases(name, 1).getFirst();
        return Run.of(pool, pool.settings(), Contender.TIDEWELL);
    }

    @Test
    void theReserveLeavesLessOfAQuickMakerUncovered() {
        Recipe tight = Run.recipe("").with("nameplate_ratio", 1.5).with("quick_makers", 2);

        long without = Run.of(tight, Contender.NO_RESERVE).figuresAtTheEnd().uncoveredWatts();

        assertThat(Run.of(tight, Contender.TIDEWELL).figuresAtTheEnd().uncoveredWatts())
                .isLessThan(without);
    }

    private static Recipe tripOfAQuickMaker() {
        return Run.recipe("{at_s: 30.1, do: trip, units: {maker: m2}}")
                .with("nameplate_ratio", 1.5)
                .with("quick_makers", 2);
    }

    @Test
    void aQuickMakerThatTripsIsMadeUpAsItsHoldsEnd() {
        ManySeeds.upTo(16)
                .staysUnder(
                        "time outside the corridor after a maker's trip, s",
                        3.95,
                        4.6,
                        seed -> Run.of(tripOfAQuickMaker().with("seed", seed), Contender.TIDEWELL)
                                .score()
                                .outsideSeconds());
    }

    /** Fleets differ by about 0.15 s around 3.8 s. */
    @Test
    void orLittleLaterOnAverage() {
        int fleets = 8;
        double meanSeconds = 0;
        for (int seed = 1; seed <= fleets; seed++) {
            Recipe tight = tripOfAQuickMaker().with("seed", seed);

            PoolScore score = Run.of(tight, Contender.TIDEWELL).score();

            assertThat(score.overshoot()).as("seed " + seed).isLessThan(0.03);
            meanSeconds += score.outsideSeconds() / fleets;
        }
        assertThat(meanSeconds).isLessThan(3.9);
    }

    @Test
    void aMakerThatNothingCouldReplaceRidesOutAShortSilence() {
        Recipe tight = Run.recipe("{at_s: 20, do: silence, units: {maker: m2}, for_s: 5}")
                .with("nameplate_ratio", 1.15);

        assertThat(Run.of(tight, Contender.TIDEWELL).tally().misses()).isZero();
    }

    @Test
    void aPoolWithRoomToSpareIsCovered() {
        assertThat(Run.of("").figuresAtTheEnd().uncoveredWatts()).isZero();
    }

    @Test
    void aPoolThatKeepsTrippingIsCoveredAsItsShorterHoldsEnd() {
        PoolScore score = family("loss-trips").score();

        assertThat(score.outsideSeconds()).isLessThan(3.2);
        assertThat(score.overshoot()).isLessThan(0.03);
    }

    @Test
    void aCoordinatorThatIsLostJustAfterAJumpLeavesNoOvershoot() {
        assertThat(family("loss-of-coordinators").score().overshoot()).isLessThan(0.03);
    }

    @Test
    void slowCommitsCostNoTarget() {
        assertThat(family("slow-commits").tally().misses()).isZero();
    }
}
