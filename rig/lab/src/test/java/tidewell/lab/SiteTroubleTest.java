package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.planner.model.Figures;
import tidewell.planner.model.Figures.Trouble;

/** What goes wrong on real sites, each kind against the real agents and physics. */
@Tag("slow")
class SiteTroubleTest {
    private static Run rideOut(String event, int mostMisses) {
        Run run = Run.of(event);
        assertThat(run.tally().misses()).isLessThanOrEqualTo(mostMisses);
        assertThat(run.tally().silentMisses()).isZero();
        return run;
    }

    private static void assertNamed(Run run, Trouble trouble) {
        assertThat(run.figuresAtTheEnd().suspects())
                .extracting(Figures.Suspect::trouble)
                .contains(trouble);
    }

    @Test
    void aUnitWhoseReadingIsRepeatedIsSetAside() {
        Run run = Run.of(
                Run.recipe("{at_s: 15, do: repeat, units: {share: 0.05}}")
                        .with("activations", "[]")
                        .with("shape", "sharp"),
                Contender.TIDEWELL);

        assertThat(run.tally().misses()).isZero();
        assertNamed(run, Trouble.METER_STUCK);
    }

    @Test
    void aDrainBehindFrozenReportsIsCoveredByTheMeter() {
        Run run = rideOut(
                "{at_s: 12, do: freeze, units: {maker: m1}}, {at_s: 16.3, do: drain, units: {maker: m1}, to_pct: 0}",
                1);

        assertThat(run.loadLeft(16, 20)).isLessThan(0.3);
    }

    @Test
    void aJumpingChargeMovesNothing() {
        Run run = rideOut("{at_s: 15, do: jump_charge, units: {share: 0.5}, every_s: 2}", 0);

        assertThat(run.loadLeft(15, 16)).isBetween(0.8, 1.2);
    }

    @Test
    void zerosForUnknownDoNotUnloadAUnit() {
        Run run = rideOut("{at_s: 15, do: zero_readings, units: {share: 0.7}}", 0);

        assertThat(run.loadLeft(15, 16)).isBetween(0.8, 1.2);
    }

    @Test
    void aMeterWithTheWrongSignIsSetAsideAndNamed() {
        Run run = rideOut("{at_s: 15, do: misscale, units: {share: 0.1}, factor: -1}", 0);

        assertThat(run.setpointsOfHitUnits(25)).filteredOn(watts -> watts != 0).hasSizeLessThan(20);
        assertNamed(run, Trouble.METER_WRONG);
    }

    @Test
    void aMeterThatCountsKilowattsIsUnloadedAndNamed() {
        Run run = rideOut("{at_s: 15, do: misscale, units: {share: 0.05}, factor: 0.001}", 1);

        assertThat(run.loadLeft(15, 18)).isLessThan(0.3);
        assertNamed(run, Trouble.UNTESTED);
    }

    @Test
    void meterBlipsAreRejected() {
        Run run = rideOut("{at_s: 15, do: meter_blip, units: {share: 0.2}, every_s: 3}", 0);

        assertThat(run.loadLeft(15, 16)).isBetween(0.8, 1.2);
    }

    @Test
    void aMeterThatReadsHighIsNamed() {
        assertNamed(rideOut("{at_s: 5, do: misscale, units: {share: 0.1}, factor: 1.08}", 0), Trouble.METER_HIGH);
    }

    @Test
    void aUnitThatAcknowledgesAndDoesNotFollowIsSubstituted() {
        Run run = rideOut("{at_s: 16.1, do: ignore, units: {share: 0.15}}", 2);

        assertThat(run.score().outsideSeconds()).isLessThan(3);
        assertNamed(run, Trouble.UNTESTED);
    }

    @Test
    void aBatteryThatItsOwnerTakesBackGetsNoLoad() {
        Run run = rideOut("{at_s: 16.1, do: withdraw, units: {share: 0.15}}", 2);

        assertThat(run.setpointsOfHitUnits(19)).containsOnly(0);
    }

    @Test
    void aFlappingLinkIsUnloadedWithoutAMiss() {
        Run run = rideOut("{at_s: 15, do: flap, units: {share: 0.1}, every_s: 4}", 0);

        assertThat(run.loadLeft(15, 32)).isLessThan(0.2);
    }

    @Test
    void aThrottlingCloudIsNotFloodedWithRetries() {
        Run run = rideOut("{at_s: 15, do: throttle, units: {maker: m1}, every_s: 5}", 0);

        int sentBefore =
                run.setpointsOfHitUnits(5).size() - run.setpointsOfHitUnits(15).size();
        assertThat(run.setpointsOfHitUnits(34)).hasSizeLessThan(sentBefore);
    }

    @Test
    void theSlowestFleetSettlesWithoutHunting() {
        Run run = Run.of(Run.recipe("").with("slow_share", 1).with("latency_ms", 200), Contender.TIDEWELL);

        assertThat(run.tally().misses()).isZero();
        assertThat(run.score().errorKwSeconds() / run.score().wantedKwSeconds()).isLessThan(0.01);
    }

    @Test
    void noUnitIsSentMoreThanTwentyCommandsInTenSeconds() {
        Run run = Run.of(
                Run.recipe("{at_s: 15, do: silence, units: {share: 0.6}, direction: up}")
                        .with("activations", "[]")
                        .with("shape", "sharp")
                        .with("period_s", 0.2)
                        .with("units", 100),
                Contender.TIDEWELL);

        for (int fromMillis = 0; fromMillis < 35_000; fromMillis += 100) {
            Map<Integer, Integer> sent = new HashMap<>();
            for (Recording.Revision revision : run.recording().revisions) {
                if (revision.atMillis() >= fromMillis && revision.atMillis() <= fromMillis + 10_000) {
                    revision.allocation()
                            .getSetpoints()
                            .getSlotsList()
                            .forEach(slot -> sent.merge(slot, 1, Integer::sum));
                }
            }
            assertThat(sent.values()).isNotEmpty().allMatch(commands -> commands <= 20);
        }
    }
}
