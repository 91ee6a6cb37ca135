package tidewell.desk.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.desk.offer.PastConditions;

/** North has always had 800 kW of firm power upward, and charge for 600 kW downward. Two units of 500 kW stand in two areas. */
@Tag("slow")
class OfferCommandTest extends DeskFixture {
    private final LocalDate day = LocalDate.now(ZoneOffset.UTC).plusDays(2);

    @BeforeEach
    void enrol() throws IOException {
        now = Instant.now();
        run("units", "apply", file("""
                unit,pool,maker,link,discharge_kw,charge_kw,capacity_kwh,area
                u1,north,acme,cloud,500,500,1000,east
                u2,north,acme,cloud,500,500,1000,west
                """));
    }

    private void record(int days) {
        Instant end = now.truncatedTo(ChronoUnit.MINUTES);
        series = SERIES_HEADER
                + Stream.iterate(end.minus(Duration.ofDays(days)), end::isAfter, time -> time.plusSeconds(60))
                        .map(time -> time + ",800.5,900.5,950.5,950.5,800.5,600.5\n")
                        .collect(Collectors.joining());
    }

    private List<String> offer(String... more) {
        return run(Stream.concat(Stream.of("offer", "--pool", "north", "--day", day.toString()), Stream.of(more))
                        .toArray(String[]::new))
                .lines()
                .toList();
    }

    @Test
    void itsTableNamesWhatBindsAndIsLoadedWithoutAWarning() throws IOException {
        record(10);
        List<String> table = offer();

        assertThat(exitCode).isZero();
        assertThat(table)
                .hasSize(7)
                .contains("north,%sT04:00:00Z,%sT08:00:00Z,800.0,600.0,power,charge".formatted(day, day));
        assertThat(run("schedule", "apply", file(String.join("\n", table))))
                .contains("1 changed")
                .doesNotContain("warning", "note:");
        assertThat(offer("--block", "15m")).hasSize(97);
    }

    @Test
    void anAwardAboveTheOfferIsLoadedWithAWarning() throws IOException {
        record(10);
        String bids = "pool,from,until,down_kw,bid\nnorth,D 08:00,D 12:00,400,A\nnorth,D 11:00,D 12:00,300,B\n"
                .replace("D ", day + " ");

        assertThat(run("schedule", "apply", file(bids), "--zone", "UTC"))
                .contains(
                        "1 changed",
                        "sells 700 kW down at " + day + "T11:00:00Z",
                        "only 600 kW are safe to offer then (bound by: charge)");
    }

    @Test
    void limitsTradesAndOutagesEachTakeFromTheirOwnBlocks() throws IOException {
        record(10);
        run(
                "limits",
                "apply",
                "--zone",
                "UTC",
                file("area,from,until,max_up_kw\neast,D 01:00,D 01:10,250\n".replace("D ", day + " ")));
        run(
                "schedule",
                "apply",
                "--zone",
                "UTC",
                file("pool,from,until,scheduled_kw\nnorth,D 05:00,D 05:15,-100\n".replace("D ", day + " ")));
        String outages =
                file("\uFEFFUnit;From;Until\r\nu2;D 09:05;D 09:10\r\nu2;D 09:00;D 10:00\r\n".replace("D ", day + " "));

        assertThat(offer("--outages", outages))
                .map(row -> row.replaceFirst(".*Z,", ""))
                .containsSequence(
                        "600.0,600.0,grid_limit,charge",
                        "800.0,500.0,power,energy_schedule",
                        "300.0,100.0,outage,outage",
                        "800.0,600.0,power,charge");
    }

    @Test
    void itLooksAsFarAheadAsCoverDoes() throws IOException {
        record(10);
        run("limits", "apply", "--zone", "UTC", onTheDay("area,from,until,max_up_kw\neast,D 04:00,D 05:00,0\n"));
        run(
                "schedule",
                "apply",
                "--zone",
                "UTC",
                onTheDay("pool,from,until,scheduled_kw\nnorth,D 12:30,D 13:00,-100\n"));

        assertThat(powers(offer()))
                .containsSequence(
                        "400.0,600.0,grid_limit,charge",
                        "400.0,600.0,grid_limit,charge",
                        "800.0,500.0,power,energy_schedule",
                        "800.0,500.0,power,energy_schedule",
                        "800.0,600.0,power,charge");
    }

    @ParameterizedTest
    @ValueSource(strings = {"standing=retired", "standing=suspended", "discharge_kw=10"})
    void noOfferPassesWhatTheUnitsAreRatedFor(String change) throws IOException {
        record(10);
        run("units", "change", "u2", change);
        run("units", "change", "u1", "discharge_kw=300");

        assertThat(powers(offer()))
                .filteredOn(row -> row.matches("3[01]0\\.0,.*"))
                .hasSize(6);
    }

    @Test
    void anOutageOfASuspendedUnitIsTakenOffAForecast() throws IOException {
        run("units", "change", "u2", "standing=suspended");
        Path outages = Files.writeString(
                root.resolve("outages.csv"), "unit,from,until\nu2,D 00:00,D 24:00\n".replace("D ", day + " "));

        assertThat(powers(offer(
                        "--forecast",
                        onTheDay("pool,from,until,up_kw,down_kw\nnorth,D 00:00,D 24:00,800,800\n"),
                        "--outages",
                        outages.toString())))
                .contains("300.0,300.0,outage,outage");
    }

    @Test
    void theWholeRatingsOfUnitsThatHaveJustLeftAreTakenOffWhateverHasJoined() throws IOException {
        record(10);
        run("units", "change", "u2", "standing=suspended");
        run(
                "units",
                "apply",
                file("unit,pool,maker,link,discharge_kw,charge_kw,capacity_kwh\nu3,north,acme,cloud,500,500,1000\n"));
        conditions = new PastConditions(
                0,
                0,
                List.of(new PastConditions.Step(now.getEpochSecond(), -500, -500)),
                List.of(new PastConditions.Step(now.getEpochSecond(), 500, 500)),
                List.of(),
                List.of());

        assertThat(powers(offer()))
                .filteredOn("300.0,100.0,ratings,ratings"::equals)
                .hasSize(6);
    }

    private String onTheDay(String table) throws IOException {
        return file(table.replace("D ", day + " "));
    }

    private static List<String> powers(List<String> table) {
        return table.stream().map(row -> row.replaceFirst(".*Z,", "")).toList();
    }

    @Test
    void tooLittleHistoryIsSaidAndAForecastTakesItsPlace() throws IOException {
        record(5);
        assertThat(String.join("\n", offer()))
                .contains("north has no offer for 6 of 6 blocks", "99% needs 9 days")
                .doesNotContain("north,");
        assertThat(exitCode).isOne();
        assertThat(offer("--confidence", "95")).hasSize(7);
        assertThat(offer("--share", "50")).hasSize(7).last().asString().endsWith("400.0,300.0,power,charge");

        String forecast =
                file("pool,from,until,up_mw,down_mw\nnorth,D 00:00,D 24:00,1.5,0.25\n".replace("D ", day + " "));
        assertThat(offer("--forecast", forecast))
                .hasSize(7)
                .last()
                .asString()
                .endsWith("1000.0,250.0,sold_kw,forecast");
        assertThat(exitCode).isZero();
    }

    @Test
    void aShareOfTheFirstMinutesIsABidForTheWholeDayAndItsAwardsAreSaidNotToBeCompared() throws IOException {
        Instant end = now.truncatedTo(ChronoUnit.MINUTES);
        series = SERIES_HEADER + end.minusSeconds(90) + ",800.5,900.5,30.5,30.5,800.5,400.5\n" + end.minusSeconds(30)
                + ",800.5,900.5,700.5,950.5,800.5,600.5\n";

        List<String> lines = offer("--share", "50");

        assertThat(exitCode).isZero();
        assertThat(lines)
                .anyMatch(line -> line.contains("never been through 6 of 6 blocks") && line.contains("in 2 min"));
        List<String> table =
                lines.stream().filter(line -> !line.startsWith("north has")).toList();
        assertThat(table.subList(1, table.size())).hasSize(6).allMatch(row -> row.endsWith("350.0,200.0,speed,charge"));
        assertThat(run("schedule", "apply", file(String.join("\n", table))))
                .contains("1 changed", "note: awards of north could not be compared with an offer. That needs 9 days");
    }

    @Test
    void aPoolWithNoFiguresHasNoShare() {
        assertThat(offer("--share", "50")).anyMatch(line -> line.contains("its record has no figures"));
        assertThat(exitCode).isOne();
    }

    @Test
    void aWrongTableIsRefusedWithItsLineAndNothingIsPrinted() throws IOException {
        String span = day + " 08:00," + day + " 12:00";

        assertThat(offer("--outages", file("unit,from,until\nu1," + span + "\nU2," + span + "\n")))
                .singleElement()
                .asString()
                .contains("refused", "line 3, column unit", "not enrolled");
        assertThat(offer("--forecast", file("pool,from,until,up_kw\nnorth," + span + ",100\nnorth," + span + ",200\n")))
                .singleElement()
                .asString()
                .contains("refused", "line 3", "same time");
        assertThat(offer("--forecast", file("pool,from,until,up_kw\nnort," + span + ",100\n")))
                .singleElement()
                .asString()
                .contains("refused", "line 2, column pool");
    }

    @Test
    void aBacktestCountsThePastOffersThatHeld() {
        record(13);

        assertThat(run("offer", "--backtest", "--pool", "north")).containsPattern("north,(\\d\\d),\\1,100.0,100.0");
    }
}
