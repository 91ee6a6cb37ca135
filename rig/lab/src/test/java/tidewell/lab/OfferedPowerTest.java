package tidewell.lab;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.planner.model.Figures;

/** Power is offered only as far as charge and evidence bear it out. */
@Tag("slow")
class OfferedPowerTest {
    private static Figures figuresAt(long millis, Hearing run) {
        var seen = new AtomicReference<Figures>();
        run.at(
                millis,
                () -> seen.set(
                        run.trial.coordinator().replica.status().orElseThrow().figures()));
        run.trial.runPastTheLastTarget(4_000);
        return requireNonNull(seen.get());
    }

    private static Figures.Direction downWithHousesOf(double kw) {
        String keys = "units: 40, duration_s: 20, columns: {capacity_kwh: 5, sim_soc_pct: 90, sim_house_kw: %s}"
                .formatted(kw);
        return figuresAt(15_000, Hearing.of(keys, _ -> -0.05)).down();
    }

    @Test
    void roomThatTheOwnersSunWillFillIsNotOffered() {
        Figures.Direction sunny = downWithHousesOf(-3);

        assertThat(downWithHousesOf(0).lastingWatts()).isPositive();
        assertThat(sunny.usableWatts()).isPositive();
        assertThat(sunny.lastingWatts()).isZero();
        assertThat(sunny.sellableFourHoursWatts()).isZero();
    }

    @Test
    void unitsThatFollowNothingAreNotOfferedTheOtherWayUntilTheyMove() {
        String keys = "units: 60, duration_s: 110, events: [{at_s: 10, do: ignore, units: {share: 1}, for_s: 60}]";
        Hearing failed = Hearing.of(keys, seconds -> seconds < 70 ? 0.8 : -1);
        Hearing mended = Hearing.of(keys, seconds -> seconds < 70 ? 0.8 : -1);
        long soldWatts = failed.pool.pool().soldWatts();

        assertThat(figuresAt(69_000, failed).down().firmWatts()).isLessThan(soldWatts / 4);
        assertThat(figuresAt(105_000, mended).down().usableWatts()).isGreaterThan(soldWatts);
    }

    @Test
    void aReversalThatNoUnitHasShownIsNotOfferedInTime() {
        Hearing run = Hearing.of(
                "units: 60, duration_s: 76, columns: {sim_house_kw: 0.5, sim_reverse_ms: 20000}",
                seconds -> seconds < 70 ? 0.2 : -3);
        double offeredKw = (double) figuresAt(69_900, run).down().inTimeWatts() / 1e3;

        assertThat(offeredKw)
                .isLessThan(2 * Math.abs(run.kw(70_000, 74_000).min().orElseThrow()));
    }

    @Test
    void norJustAfterTheyHaveStopped() {
        assertLittleIsOfferedInTheRestAfter(1.5);
    }

    @Test
    void howeverLightTheirLoadsWere() {
        assertLittleIsOfferedInTheRestAfter(0.6);
    }

    private static void assertLittleIsOfferedInTheRestAfter(double share) {
        Hearing run = Hearing.of(
                "seed: 3, units: 60, duration_s: 56, drops_per_h: 0, slow_share: 0, "
                        + "columns: {sim_house_kw: 0, sim_reverse_ms: 20000}",
                seconds -> seconds < 40 ? share : seconds < 50 ? 0 : -3);

        assertThat(figuresAt(49_900, run).down().inTimeWatts())
                .isLessThan(run.pool.pool().soldWatts() / 5);
    }

    @Test
    void oneThatTheirLikeHaveShownIs() {
        Hearing run = Hearing.of(
                "units: 60, duration_s: 76, columns: {sim_house_kw: 0.5}",
                seconds -> seconds > 30 && seconds < 40 ? -0.5 : 0.2);

        assertThat(figuresAt(69_900, run).down().inTimeWatts())
                .isGreaterThan(run.pool.pool().soldWatts());
    }
}
