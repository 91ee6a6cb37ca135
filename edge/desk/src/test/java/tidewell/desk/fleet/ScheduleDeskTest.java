package tidewell.desk.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Instant;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.protocol.EnergySchedule;
import tidewell.protocol.log.PoolSettings;

@Tag("slow")
class ScheduleDeskTest extends DeskFixture {
    private static final String HEADER = "pool,from,until,up_kw,down_kw\n";

    @Test
    void directionsAreSoldApartAndNothingIsSoldBetweenAwards() throws IOException {
        String table = """
                Pool;From;Until;Up_kW;Down_kW
                north;05.01.2027 12:00;05.01.2027 16:00;800;
                north;05.01.2027 15:00;;;250,5
                north;05.01.2027 20:00;05.01.2027 24:00;0;900
                """;

        assertThat(run("schedule", "apply", file(table), "--zone", "Europe/Berlin"))
                .endsWith("1 changed\n");

        assertThat(listed()).isEqualTo(HEADER + """
                north,2027-01-05T11:00:00Z,2027-01-05T14:00:00Z,800,0
                north,2027-01-05T14:00:00Z,2027-01-05T14:15:00Z,800,250.5
                north,2027-01-05T14:15:00Z,2027-01-05T15:00:00Z,800,0
                north,2027-01-05T15:00:00Z,2027-01-05T19:00:00Z,0,0
                north,2027-01-05T19:00:00Z,2027-01-05T23:00:00Z,0,900
                """);
    }

    @Test
    void aRepeatChangesNothingAndOtherSettingsLeaveTheScheduleAlone() throws IOException {
        String table = HEADER + "north,2027-01-05T09:00:00Z,2027-01-05T12:00:00Z,800,700\n";
        run("schedule", "apply", file(table));
        run("pools", "set", "north", "band_pct=4");
        now = Instant.parse("2027-01-05T09:10:00Z");

        assertThat(run("schedule", "apply", file(table))).isEqualTo("1 unchanged\n");
        assertThat(listed()).isEqualTo(table);
    }

    @Test
    void aTradeWhoseRampCannotBeginInTimeIsNotTakenInSilence() throws IOException {
        run("pools", "set", "north", "schedule_ramp_ms=900000");
        now = Instant.parse("2027-01-05T09:09:00Z");
        String header = "pool,from,until,scheduled_kw\n";

        assertThat(run("schedule", "apply", file(header + "north,2027-01-05T09:00:00Z,,500\n")))
                .contains("line 2", "too late");
        String next = file(header + "north,2027-01-05T09:15:00Z,,500\n");
        assertThat(run("schedule", "apply", next)).contains("1 changed", "only from 2027-01-05T09:16:31Z");

        now = Instant.parse("2027-01-05T09:29:00Z");
        assertThat(run("schedule", "apply", next)).isEqualTo("1 unchanged\n");
    }

    @ParameterizedTest
    @CsvSource({"10000, 900000", "900000, 10000"})
    void aNewRampHoldsOnlyForStepsWhoseRampHasYetToBegin(int oldMillis, int newMillis) throws IOException {
        run("pools", "set", "north", "schedule_ramp_ms=" + oldMillis);
        run("schedule", "apply", file("pool,from,until,scheduled_kw\nnorth,2027-01-05T09:15Z,2027-01-05T09:45Z,500\n"));
        PoolSettings before = north();
        now = Instant.parse("2027-01-05T09:13:00Z");

        run("pools", "set", "north", "schedule_ramp_ms=" + newMillis);

        for (long millis = now.toEpochMilli(); millis < now.toEpochMilli() + 600_000; millis += 1_000) {
            assertThat(EnergySchedule.wattsAt(north(), millis)).isEqualTo(EnergySchedule.wattsAt(before, millis));
        }
        long endMillis = Instant.parse("2027-01-05T09:45:00Z").toEpochMilli();
        assertThat(EnergySchedule.wattsAt(north(), endMillis + newMillis / 4)).isEqualTo(125_000);

        run("schedule", "apply", file("pool,from,scheduled_kw\nnorth,2027-01-05T09:15Z,100\n"));
        assertThat(EnergySchedule.wattsAt(north(), now.toEpochMilli()))
                .as("a ramp that has begun")
                .isEqualTo(EnergySchedule.wattsAt(before, now.toEpochMilli()));
    }

    @ParameterizedTest
    @CsvSource({"60000, 2000, true", "60000, 2000, false", "2000, 60000, true", "2000, 60000, false"})
    void rampsOfTwoLengthsNeverPassEveryTrade(int oldMillis, int newMillis, boolean rampFirst) throws IOException {
        String row = "pool,from,scheduled_kw\nnorth,2027-01-05T09:00Z,";
        run("pools", "set", "north", "schedule_ramp_ms=" + oldMillis);
        run("schedule", "apply", file(row + "100\n"));
        now = now.plusSeconds(oldMillis / 2_000 + 2);

        run("pools", "set", "north", "schedule_ramp_ms=" + (rampFirst ? newMillis : oldMillis));
        run("schedule", "apply", file(row + "-100\n"));
        run("pools", "set", "north", "schedule_ramp_ms=" + newMillis);

        assertThat(LongStream.range(0, 200)
                        .map(second -> EnergySchedule.wattsAt(north(), now.toEpochMilli() + second * 1_000)))
                .allMatch(watts -> Math.abs(watts) <= 100_000)
                .endsWith(-100_000L);
    }

    @Test
    void rampsThatOnlyTouchDoNotHoldTheWholeSchedule() throws IOException {
        run("pools", "set", "north", "schedule_ramp_ms=899000");
        run(
                "schedule",
                "apply",
                file("pool,from,scheduled_kw\nnorth,2027-01-05T09:15Z,1\nnorth,2027-01-05T09:30Z,2\n"));
        now = Instant.parse("2027-01-05T09:13:00Z");

        run("pools", "set", "north", "schedule_ramp_ms=900000");

        assertThat(north().getSchedule().getKeptRampsList()).hasSize(1);
    }

    private PoolSettings north() {
        return cluster.node(3)
                .catalog()
                .directory()
                .poolRow("north")
                .orElseThrow()
                .getSettings();
    }

    @Test
    void anAwardThatIsOverEndsTheTimeOfSoldKw() throws IOException {
        String table = HEADER + "north,2027-01-05T04:00Z,2027-01-05T08:00Z,800,800\nnorth,2027-01-05T12:00Z,,500,500\n";

        assertThat(run("schedule", "apply", file(table))).contains("rows that lie in the past");
        assertThat(listed()).contains("north,2027-01-05T09:00:00Z,2027-01-05T12:00:00Z,0,0");
    }

    @Test
    void energyIsScheduledWithoutEndingSoldKwAndItsListLoadsBack() throws IOException {
        String table = "pool,from,scheduled_kw\nnorth,2027-01-05T09:00Z,-250.5\nnorth,2027-01-05T09:30Z,100\n";
        now = Instant.parse("2027-01-05T09:05:00Z");
        run("schedule", "apply", file(table));

        assertThat(listed()).isEqualTo("""
                pool,from,until,up_kw,down_kw,scheduled_kw
                north,2027-01-05T09:00:00Z,2027-01-05T09:15:00Z,,,-250.5
                north,2027-01-05T09:15:00Z,2027-01-05T09:30:00Z,,,0
                north,2027-01-05T09:30:00Z,2027-01-05T09:45:00Z,,,100
                """);
        assertThat(run("schedule", "apply", file(listed()))).isEqualTo("1 unchanged\n");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            west,2027-01-05T13:00Z,,5,5                    | there is no pool west
            north,2027-01-05T13:00Z,,1001,5                | more than the sold_kw
            north,2027-01-05T13:00Z,,5,-5                  | down_kw
            north,2027-01-05T13:10Z,,5,5                   | not on a quarter-hour
            north,2027-01-05 13:00,,5,5                    | has no offset
            north,2027-01-05T13:00Z,2027-01-05T13:00Z,5,5  | not after from
            north,2027-01-05T13:00Z,,,                     | gives no power
            north,2028-01-05T13:00Z,,5,5                   | Check the date
            south,2027-01-05T12:00Z,,5,                    | overlaps line 2
            """)
    void oneBadRowRefusesTheWholeTable(String row, String cause) throws IOException {
        String table = HEADER + "south,2027-01-05T12:00Z,,100,100\n" + row + "\n";

        assertThat(run("schedule", "apply", file(table)))
                .startsWith("refused: ")
                .contains("line 3", cause);
        assertThat(listed()).isEqualTo(HEADER);
    }

    private String listed() {
        return run("schedule", "list", "--csv").replace("\r", "");
    }
}
