package tidewell.planner.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.planner.Planner;
import tidewell.planner.model.Figures.Suspect;
import tidewell.planner.model.Figures.Trouble;
import tidewell.protocol.Pools;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Report;

/** Units 0 to 49 are never heard, and 50 to 52 report. */
class TroublesTest {
    private static final int UNITS = 53;
    private static final int UNIT_WATTS = 5_000;

    private final Planner planner = Planner.create();
    private long nowMillis;

    TroublesTest() {
        planner.enrol(
                Pools.defaults("p", 10_000),
                IntStream.range(0, UNITS)
                        .mapToObj(slot -> Unit.newBuilder()
                                .setSlot(slot)
                                .setName("u" + slot)
                                .setDischargeW(UNIT_WATTS)
                                .setChargeW(UNIT_WATTS)
                                .setCapacityWh(10_000)
                                .build())
                        .toList());
    }

    private void run(int seconds, BiFunction<Integer, Report.Builder, Report.Builder> odd) {
        for (int i = 0; i < 2 * seconds; i++) {
            nowMillis += 500;
            for (int slot = 50; slot < UNITS; slot++) {
                var report = Report.newBuilder()
                        .setSlot(slot)
                        .setBootId(1)
                        .setClockMs(1_000_000 + nowMillis)
                        .setDeliveredW(0)
                        .setChargePct(50)
                        .setDischargeLimitW(UNIT_WATTS)
                        .setChargeLimitW(UNIT_WATTS);
                planner.heard(ReportRow.of(odd.apply(slot, report).build()), nowMillis);
            }
        }
    }

    @Test
    void aUnitThatKeepsStoredRecordsIsNamedUntilThatStops() {
        run(5, (_, report) -> report);
        planner.keepsStoredRecords(51, nowMillis);
        run(2, (_, report) -> report);
        assertThat(planner.figures(nowMillis).suspects()).containsExactly(new Suspect("u51", Trouble.RECORDS_PILE_UP));
        assertThat(planner.troubles(nowMillis, 0, 0).counts()).containsEntry(Trouble.RECORDS_PILE_UP, 1);

        run(45, (_, report) -> report);
        assertThat(planner.figures(nowMillis).suspects()).isEmpty();
    }

    @Test
    void twinsAndWrappedClocksComeFirstAndCountForNothing() {
        run(5, (_, report) -> report);
        run(10, (slot, report) -> switch (slot) {
            case 51 -> report.setClockMs(nowMillis);
            case 52 -> report.setBootId(1 + nowMillis / 500 % 2);
            default -> report;
        });

        Figures figures = planner.figures(nowMillis);

        assertThat(figures.suspects())
                .containsExactly(new Suspect("u52", Trouble.NAME_SHARED), new Suspect("u51", Trouble.CLOCK_WENT_BACK));
        assertThat(planner.troubles(nowMillis, 0, 2).page()).isEqualTo(figures.suspects());
        assertThat(figures.up().usableWatts()).isEqualTo(UNIT_WATTS);
    }

    @Test
    void aUnitThatKeepsRebootingIsNoTwin() {
        run(10, (slot, report) -> slot == 52 ? report.setBootId(nowMillis) : report);

        assertThat(planner.figures(nowMillis).suspects()).isEmpty();
    }

    /** Its house has it above any minimum, and its meter may round the load away. */
    @ParameterizedTest
    @CsvSource({"210, false", "900, true"})
    void onlyALoadThatNoMeterRoundsAwayCanBeFailed(int setpointWatts, boolean listed) {
        run(50, (_, report) -> report.setBaselineW(1_500 + (int) (nowMillis % 7)));
        for (int revision = 0; revision < 15; revision++) {
            int applied = revision;
            long sentMillis = nowMillis;
            planner.commanded(
                    Stamp.of(1, revision),
                    Setpoints.newBuilder()
                            .addSlots(50)
                            .addWatts(setpointWatts)
                            .addHoldMs(3_000)
                            .build(),
                    nowMillis);
            run(
                    1,
                    (slot, report) -> slot != 50
                            ? report
                            : report.setBaselineW(1_500)
                                    .setDeliveredW((int) (nowMillis / 500 % 3))
                                    .setEpoch(1)
                                    .setRevision(applied)
                                    .setSetpointW(setpointWatts)
                                    .setAppliedAgeMs((int) (nowMillis - sentMillis - 50))
                                    .setHoldLeftMs((int) (3_050 - nowMillis + sentMillis)));
        }

        assertThat(planner.figures(nowMillis).suspects().contains(new Suspect("u50", Trouble.NOT_FOLLOWING)))
                .isEqualTo(listed);
    }

    @Test
    void pagesNameEveryUnitOnce() {
        run(5, (slot, report) -> slot == 52 ? report.setBootId(1 + nowMillis / 500 % 2) : report);

        assertThat(planner.troubles(nowMillis, 0, 0).total()).isEqualTo(51);
        assertThat(IntStream.range(0, 9)
                        .mapToObj(page -> planner.troubles(nowMillis, 7 * page, 7))
                        .flatMap(troubles -> troubles.page().stream()))
                .hasSize(51)
                .doesNotHaveDuplicates();
    }
}
