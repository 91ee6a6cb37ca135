package tidewell.planner.survey;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecentTargetsTest {
    private final RecentTargets targets = new RecentTargets();

    private void aim(long epoch, double watts, double dueSeconds) {
        targets.add(new RecentTargets.Target(epoch, watts, 0.03 * Math.abs(watts), dueSeconds, dueSeconds + 4));
    }

    @Test
    void aTargetWidensTheCorridorUntilFourSecondsAfterItWasReplaced() {
        aim(1, 1_000, 0);
        aim(2, 500, 10);

        assertThat(targets.edgeWatts(1, 1, 13.9)).isEqualTo(1_030);
        assertThat(targets.edgeWatts(1, 1, 14)).isEqualTo(515);
        assertThat(targets.edgeWatts(-1, 1, 11)).isEqualTo(485);
    }

    @Test
    void aTargetIsWatchedUntilItsOwnDeadlineThoughALaterOneHasAShorter() {
        targets.add(new RecentTargets.Target(1, 1_000, 30, 0, 60));
        aim(2, 2_000, 1);
        for (int second = 0; second <= 10; second++) {
            targets.observe(100 * second, second);
        }

        assertThat(targets.find(1).orElseThrow().stillToGo(30)).isZero();
    }

    @Test
    void aHighTargetIsOnAPlateauSoonAfterARampButLongAfterAJump() {
        for (int epoch = 1; epoch <= 9; epoch++) {
            aim(epoch, 100 * epoch, 2 * epoch);
        }
        assertThat(targets.isOnPlateau(1_000, 18)).isFalse();
        assertThat(targets.isOnPlateau(1_000, 24)).isTrue();
        assertThat(targets.isOnPlateau(2_000, 24)).isFalse();

        aim(10, -900, 30);
        assertThat(targets.isOnPlateau(1_000, 50)).isFalse();
        assertThat(targets.isOnPlateau(1_000, 56)).isTrue();
    }

    @Test
    void aSignalThatKeepsItsDirectionIsExpectedToGoOn() {
        for (int epoch = 1; epoch <= 10; epoch++) {
            aim(epoch, 1_000 - 20 * epoch, 2 * epoch);
        }

        assertThat(targets.nextStepWatts()).isEqualTo(-20);
        assertThat(targets.nextDueSeconds()).isEqualTo(22);
    }

    @Test
    void nothingIsExpectedOfASignalThatJumpsOrTurnsAtEveryStep() {
        for (int epoch = 1; epoch <= 10; epoch++) {
            aim(epoch, 1_000 * (epoch / 5), 2 * epoch);
        }
        assertThat(targets.nextStepWatts()).isZero();

        for (int epoch = 11; epoch <= 20; epoch++) {
            aim(epoch, 2_000 + 100 * (epoch % 2), 2 * epoch);
        }
        assertThat(targets.nextStepWatts()).isZero();
    }

    @Test
    void anEpochThatIsAimedAtAgainReplacesItselfAndAllAfterIt() {
        aim(1, 1_000, 0);
        aim(2, 500, 2);
        aim(1, 750, 0);

        assertThat(targets.newest().watts).isEqualTo(750);
        assertThat(targets.find(2)).isEmpty();
    }

    @Test
    void aReversalLeavesNoLastingBase() {
        aim(1, 900, 0);
        aim(2, 1_000, 2);
        assertThat(targets.lastingWatts(-20)).isEqualTo(900);

        aim(3, -1_000, 4);
        assertThat(targets.lastingWatts(-20)).isZero();
    }
}
