package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.Unit;

/** The fleet desk corrects what is enrolled of units while they are under load. */
@Tag("slow")
class AmendedUnitsTest {
    private static final long AMENDED_MILLIS = 21_170;

    enum Change {
        MAKER,
        POWER,
        CAPACITY,
        LAG,
        GAP;

        Unit of(Unit unit) {
            Unit.Builder next = unit.toBuilder();
            return (switch (this) {
                        case MAKER -> next.setMaker("successor");
                        case POWER ->
                            next.setDischargeW(unit.getDischargeW() / 5).setChargeW(unit.getChargeW() / 5);
                        case CAPACITY -> next.setCapacityWh(unit.getCapacityWh() + 100);
                        case LAG -> next.setMeterLagMs(unit.getMeterLagMs() + 100);
                        case GAP -> next.setCommandGapMs(unit.getCommandGapMs() + 100);
                    })
                    .build();
        }
    }

    private static Hearing amended(String keys, UnaryOperator<Unit> change) {
        Hearing run = Hearing.of("seed: 1, units: 300, duration_s: 40, " + keys, seconds -> seconds < 29.9 ? 0.8 : 0.4);
        run.at(AMENDED_MILLIS, () -> run.trial.cluster.amend(change));
        return run;
    }

    private static UnaryOperator<Unit> ofOneMaker(Change change) {
        return unit -> unit.getMaker().equals("m2") ? change.of(unit) : unit;
    }

    @ParameterizedTest
    @EnumSource
    void theirPowerIsNotReplacedWhileTheyDeliverIt(Change change) {
        assertThat(amended("hardware: ideal", ofOneMaker(change)).run().score().overshoot())
                .isLessThan(0.03);
    }

    /** A former maker's reports are ignored, and its successor may take a while to connect. */
    @Test
    void verdictsStayTrueWhenTheyAreNotHeardAfterwards() {
        Hearing run = amended(
                        "hardware: real, events: [{at_s: 21, do: silence, units: {maker: m2}, for_s: 10}]",
                        ofOneMaker(Change.MAKER))
                .run();

        assertThat(run.falseMet()).isEmpty();
        assertThat(run.told)
                .noneMatch(told -> told.is(Notice.Kind.SHORT)
                        && run.score().verdicts().get(told.target()).reached());
        assertThat(run.silentMisses()).isEmpty();
        assertThat(run.score().overshoot()).isLessThan(0.03);
    }

    /** To save a rationed unit's changes, a setpoint may otherwise stay a quarter of its nameplate beyond its limit. */
    @Test
    void noSetpointIsRenewedBeyondALoweredRating() {
        assertThat(highestShareOfTheFormerRating(85)).isBetween(0.8, 0.88);
    }

    /** A weak unit, or one that is taken for weak, is asked for more to make up for that. */
    @Test
    void norIsOneSentBeyondARatingThatStays() {
        assertThat(highestShareOfTheFormerRating(100)).isBetween(0.95, 1.012);
    }

    @Test
    void notEvenByOnePercent() {
        assertThat(highestShareOfTheFormerRating(100)).isBetween(0.95, 1.001);
    }

    @Test
    void aSuspendedUnitIsSentNoLoadHoweverSmallItsLastWas() {
        for (int seed = 1; seed <= 8; seed++) {
            Hearing run = Hearing.of("units: 200, duration_s: 26, seed: " + seed, seconds -> 0.3 - seconds / 100);
            run.at(
                    19_800,
                    () -> run.trial.cluster.amend(unit -> unit.getSlot() % 2 == 0
                            ? unit.toBuilder()
                                    .setStanding(Unit.Standing.SUSPENDED)
                                    .build()
                            : unit));

            assertThat(run.run().recording.revisions.stream()
                            .filter(revision -> revision.atMillis() >= 20_000)
                            .map(revision -> revision.allocation().getSetpoints())
                            .flatMapToInt(sent -> IntStream.range(0, sent.getSlotsCount())
                                    .filter(row -> sent.getSlots(row) % 2 == 0)
                                    .map(sent::getWatts)))
                    .as("seed " + seed)
                    .containsOnly(0);
        }
    }

    @Test
    void aSuspendedUnitThatLosesItsCommandsIsNotSentItsFormerLoad() {
        Hearing run = Hearing.of(
                "seed: 1, units: 100, duration_s: 30, "
                        + "events: [{at_s: 19, do: silence, direction: down, units: {share: 0.4}, for_s: 6}]",
                _ -> 0.8);
        run.at(
                19_200,
                () -> run.trial.cluster.amend(unit -> unit.getSlot() % 2 == 0
                        ? unit.toBuilder().setStanding(Unit.Standing.SUSPENDED).build()
                        : unit));

        assertThat(run.run().recording.revisions.stream()
                        .filter(revision -> revision.atMillis() >= 19_700)
                        .map(revision -> revision.allocation().getSetpoints())
                        .flatMapToInt(sent -> IntStream.range(0, sent.getSlotsCount())
                                .filter(row -> sent.getSlots(row) % 2 == 0)
                                .map(sent::getWatts)))
                .containsOnly(0);
    }

    /** The pool is at its limit. Setpoints count from the baseline. */
    private static double highestShareOfTheFormerRating(int ratingPct) {
        Hearing run = amended(
                "nameplate_ratio: 0.7, columns: {command_gap_ms: 5000}",
                unit -> unit.toBuilder()
                        .setDischargeW(unit.getDischargeW() * ratingPct / 100)
                        .build());
        Map<Integer, Integer> lowestBaselineWatts = new HashMap<>();
        run.trial.sockets.firmware = reports -> {
            reports.getReportsList()
                    .forEach(report -> lowestBaselineWatts.merge(report.getSlot(), report.getBaselineW(), Math::min));
            return reports;
        };
        run.run();

        List<Unit> roster = run.pool.roster();
        DoubleStream shares = run.recording.revisions.stream()
                .filter(revision -> revision.atMillis() > AMENDED_MILLIS + 500)
                .map(revision -> revision.allocation().getSetpoints())
                .flatMapToDouble(sent -> IntStream.range(0, sent.getSlotsCount())
                        .mapToDouble(row ->
                                (double) (sent.getWatts(row) + lowestBaselineWatts.getOrDefault(sent.getSlots(row), 0))
                                        / roster.get(sent.getSlots(row)).getDischargeW()));
        return shares.max().orElseThrow();
    }
}
