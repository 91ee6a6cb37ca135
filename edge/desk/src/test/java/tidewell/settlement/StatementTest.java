package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.Owners;
import tidewell.protocol.Pools;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Deliveries;
import tidewell.protocol.log.Enrolment;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Schedule;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Steps;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Report;
import tidewell.settlement.ledger.CutRule;
import tidewell.settlement.query.Times;

@Tag("slow")
class StatementTest {
    private static final long HOUR_MICROS = 3_600_000_000L;

    @TempDir
    Path root;

    /** 20 s were lost, and a hold may have outlasted them. The unit is sold before it hands in 1,000 s of records. */
    @Test
    void lostCommandsFillNoMoreThanTheLostTimeAndAreTheSellers(@TempDir Path restored) {
        var record = new Books(restored, Books.POOL, "Ash");
        record.command(1, 0, 10_000, 9_000);
        record.replicas.sealAll();
        record.command(1_000, 20_000, 10_000, 0);
        record.enrol(
                Books.POOL, Owners.handOver(Books.unit(0, "Ash"), "Birch", Books.micros(30_000), Books.micros(30_000)));
        record.command(1_001, 40_000, 10_000, 0);
        for (int epoch = 2; epoch < 102; epoch++) {
            record.report(0, epoch, 9_000, 10_000);
        }

        for (int seals = 0; seals < 2; seals++) {
            assertThat(List.of(
                            record.sum(Document.STATEMENT, "unmatched_up_kwh"),
                            record.sum(Document.OWNERS, "unmatched_up_kwh", "owner", "Ash")))
                    .containsExactly(0.075, 0.075);
            record.replicas.sealAll();
        }
    }

    /** It is logged as it was last heard, then whole, and again by an agent that restarts after another restore. */
    @Test
    void aRecordOfALostCommandCountsOnceHoweverOftenItIsLogged(@TempDir Path restored) {
        var record = new Books(restored, Books.POOL, "Ash");
        record.command(1, 0, 10_000, 9_000);
        record.command(1_000, 60_000, 10_000, 0);
        for (int millis : List.of(4_000, 10_000, 10_000)) {
            record.replicas.sealAll();
            record.report(0, 2, 9_000, millis);
        }

        assertThat(record.sum(Document.UNMATCHED, "in_force_ms")).isEqualTo(10_000);
        assertThat(record.sum(Document.STATEMENT, "unmatched_up_kwh")).isEqualTo(0.025);
        assertThat(record.sum(Document.OWNERS, "unmatched_up_kwh")).isEqualTo(0.025);
    }

    /** Epochs 2 to 4 were lost in a restore. The last record is beyond its unit's ratings. */
    @Test
    void deliveriesUnderLostCommandsAreStatedApartWhereTheRecordGoesOn(@TempDir Path restored) {
        var record = new Books(restored, Books.POOL, "Ash", "Birch");
        record.command(1, 0, 10_000, 9_000, 9_000);
        record.replicas.sealAll();
        record.command(1_000, 2L * Books.QUARTER_MILLIS, 10_000, 0);
        record.report(0, 2, 9_000, 2_000);
        record.report(1, 3, -7_200, 10_000);
        record.report(1, 4, 900_000, 2_000);

        for (int seals = 0; seals < 2; seals++) {
            for (Document table : List.of(Document.STATEMENT, Document.OWNERS)) {
                assertThat(record.sum(table, "unmatched_up_kwh", "quarter", Books.FIRST_QUARTER + 2))
                        .isEqualTo(0.005);
                assertThat(record.sum(table, "unmatched_down_kwh")).isEqualTo(0.02);
                assertThat(record.sum(table, "delivered_down_kwh")).isZero();
            }
            assertThat(record.sum(Document.OWNERS, "unmatched_down_kwh", "owner", "Birch"))
                    .isEqualTo(0.02);
            record.replicas.sealAll();
        }
    }

    @Test
    void duckDbReadsTheParquetExportAndItsSumsEqualTheStatements() throws IOException, SQLException {
        var replicas = new Replicas(root, CutRule.DEFAULT);
        replicas.time.setWall(replicas.time.wallMicros() + 800_000_000);
        var pool = new FlakyPool(replicas, 2_100, 1);
        pool.run(120);
        try (var desk = new Desk(replicas)) {
            desk.run("export", "--pool=p01", "--format=parquet", "--out", root.resolve("export"));
            desk.run("query", "commands", "--pool=p01", "--out", root.resolve("rows.csv"));
            desk.run("statement", "--pool=p01", "--day=2027-01-15", "--out", root);
        }
        String parquet = "'" + root.resolve("export/settlement.parquet") + "'";
        Path issued = root.resolve("p01/2027-01-15_UTC/statement");
        String quarter = "(proposed_us // 900000000) % 96 + 1 as quarter";
        String energy = "delivered_w::bigint * in_force_ms";
        String byEpoch = "select %s, epoch, sum(%s) as energy from %s group by all".formatted(quarter, energy, parquet);
        String byRow = "select %s, owner, %s as energy from %s".formatted(quarter, energy, parquet);
        String sums = "round(sum(greatest(energy, 0)) / 3.6e9, 6), round(sum(greatest(-energy, 0)) / 3.6e9, 6)";
        String stated = "metered_up_kwh, metered_down_kwh from '%s' where commands > 0 order by all";

        assertThat(sql("select quarter, " + sums + " from (" + byEpoch + ") group by all order by all"))
                .hasSize(2)
                .isEqualTo(sql("select quarter, " + stated.formatted(issued.resolve("statement.csv"))));
        assertThat(sql("select quarter, owner, " + sums + " from (" + byRow + ") group by all order by all"))
                .hasSize(6)
                .isEqualTo(sql("select quarter, owner, " + stated.formatted(issued.resolve("owners.csv"))));
        assertThat(sql("select count(*) from (from " + parquet + " intersect all from '" + root.resolve("rows.csv")
                        + "')"))
                .containsExactly(pool.expected().size() + " ");
        assertThat(sql("select name from parquet_schema(" + parquet + ") where logical_type = 'StringType()'"))
                .containsExactly("pool ", "unit ", "outcome ", "owner ", "impossible ");
    }

    @Test
    void eachQuarterHourShowsItsOwnAward() throws IOException, SQLException {
        var replicas = new Replicas(root, CutRule.DEFAULT);
        long nextQuarterSecond = (replicas.time.wallSeconds() / 900 + 1) * 900;
        var up = Steps.newBuilder().addFromS(nextQuarterSecond).addWatts(40_000);
        var settings = Pools.defaults(Replicas.POOL, 100_000).toBuilder()
                .setSchedule(Schedule.newBuilder().setUp(up));
        replicas.commit(Entry.newBuilder()
                .setEnrolment(Enrolment.newBuilder()
                        .setSettings(settings)
                        .addUnits(Unit.newBuilder().setName("u0")))
                .build());
        command(replicas, 1);
        replicas.time.setWall(nextQuarterSecond * 1_000_000);
        command(replicas, 2);
        try (var desk = new Desk(replicas)) {
            desk.run("statement", "--pool=p01", "--day=2027-01-15", "--out", root);
        }

        assertThat(sql(
                        "select sold_up_kw::int, sold_down_kw::int from '%s' where sold_up_kw is not null order by quarter"
                                .formatted(root.resolve("p01/2027-01-15_UTC/statement/statement.csv"))))
                .containsExactly("100 100 ", "40 0 ");

        Desk.offline(
                "statement",
                "--pool=p01",
                "--month=2027-01",
                "--archive",
                replicas.folder(0).path().resolve(".."),
                "--out",
                root);
        assertThat(sql(
                        "select sold_up_kw_h::decimal(9, 6), sold_down_kw_h::decimal(9, 6), stopped_s, manual_s from '%s' where day = '2027-01-15'"
                                .formatted(root.resolve("p01/2027-01_UTC/statement/statement.csv"))))
                .isEqualTo(sql(
                        "select sum(sold_up_kw * requested_s / 3600)::decimal(9, 6), sum(sold_down_kw * requested_s / 3600)::decimal(9, 6), 0, 0 from '%s'"
                                .formatted(root.resolve("p01/2027-01-15_UTC/statement/statement.csv"))));
    }

    @Test
    void aTargetThatStandsOverMidnightIsRequestedOnTheNextDayToo() throws IOException, SQLException {
        var replicas = new Replicas(root, CutRule.DEFAULT);
        long midnightMicros = keepTargetsForTwoHours(replicas);
        var target = Allocation.newBuilder().setEpoch(1).setTargetW(100_000).setDueUs(midnightMicros - HOUR_MICROS);
        revise(replicas, target, target.getDueUs());
        replicas.sealAll();
        revise(replicas, target.setRevision(1), midnightMicros);
        replicas.warn(1, midnightMicros + 3 * HOUR_MICROS);

        assertThat(requestedOnTheNextDay(replicas)).containsExactly("100 3600 ");
    }

    @Test
    void aTargetThatIsCarriedOnAsANewEpochIsRequestedNoLongerForThat() throws IOException, SQLException {
        var replicas = new Replicas(root, CutRule.DEFAULT);
        long midnightMicros = keepTargetsForTwoHours(replicas);
        var target = Allocation.newBuilder().setEpoch(1).setTargetW(100_000).setDueUs(midnightMicros);
        revise(replicas, target, target.getDueUs());
        target.setEpoch(2).setDueUs(midnightMicros + HOUR_MICROS).setKeptMs(3_600_000);
        revise(replicas, target, target.getDueUs());
        replicas.warn(2, midnightMicros + 3 * HOUR_MICROS);

        assertThat(requestedOnTheNextDay(replicas)).containsExactly("200 7200 ");
    }

    @Test
    void scheduledEnergyIsKeptApartFromWhatTargetsAskedFor() throws IOException, SQLException {
        var replicas = new Replicas(root, CutRule.DEFAULT);
        enrol(replicas, "Ash");
        long startMicros = (replicas.time.wallSeconds() / 900 + 1) * 900_000_000;
        // A quarter-hour of 60 kW asked on top of 20 kW sold. Then two with no operator, and 40 kW bought of which 36
        // flow.
        for (int step = 0; step < 1_350; step++) {
            boolean asked = step < 450;
            long atMicros = startMicros + step * 2_000_000L;
            var setpoint = Setpoints.newBuilder()
                    .addSlots(0)
                    .addWatts(asked ? 80_000 : -40_000)
                    .addHoldMs(4_000);
            revise(
                    replicas,
                    Allocation.newBuilder()
                            .setEpoch(step + 1)
                            .setDueUs(atMicros)
                            .setTargetW(asked ? 60_000 : 0)
                            .setKeptMs(asked ? 0 : 60_000)
                            .setScheduledW(asked ? 20_000 : -40_000)
                            .setSetpoints(setpoint),
                    atMicros);
            report(replicas, step + 1, asked ? 80_000 : -36_000);
        }
        try (var desk = new Desk(replicas)) {
            desk.run("statement", "--pool=p01", "--day=2027-01-15", "--out", root);
        }

        String query =
                "select round(delivered_up_kwh)::int, round(delivered_down_kwh)::int, round(scheduled_up_kwh)::int, round(scheduled_down_kwh)::int%s from '%s' where commands > 0 order by quarter";
        Path folder = root.resolve("p01/2027-01-15_UTC/statement");
        assertThat(sql(query.formatted(
                        ", round(off_schedule_kwh)::int, requested_s, in_band_s > 890",
                        folder.resolve("statement.csv"))))
                .containsExactly("15 0 5 0 0 900 true ", "0 0 0 10 1 0 false ", "0 0 0 10 1 0 false ");
        assertThat(sql(query.formatted("", folder.resolve("owners.csv"))))
                .containsExactly("15 0 5 0 ", "0 0 0 9 ", "0 0 0 9 ");
    }

    @Test
    void aScheduleThatStopsWithItsPoolIsNoShortfallOfTheStandingTarget() throws IOException, SQLException {
        var replicas = new Replicas(root, CutRule.DEFAULT);
        long midnightMicros = keepTargetsForTwoHours(replicas);
        revise(
                replicas,
                Allocation.newBuilder()
                        .setEpoch(1)
                        .setTargetW(100_000)
                        .setScheduledW(50_000)
                        .setDueUs(midnightMicros),
                midnightMicros);
        replicas.warn(1, midnightMicros + 3 * HOUR_MICROS);

        assertThat(requestedOnTheNextDay(replicas)).containsExactly("200 7200 ");
        assertThat(sql("select sum(shortfall_kwh)::int from '%s'"
                        .formatted(root.resolve("p01/2027-01-16_UTC/statement/statement.csv"))))
                .as("all but the band")
                .containsExactly("194 ");
    }

    /** Gives the next midnight. */
    private static long keepTargetsForTwoHours(Replicas replicas) {
        var settings = Pools.defaults(Replicas.POOL, 100_000).toBuilder().setKeepTargetMs(7_200_000);
        replicas.commit(Entry.newBuilder()
                .setEnrolment(Enrolment.newBuilder().setSettings(settings))
                .build());
        return (replicas.time.wallMicros() / (24 * HOUR_MICROS) + 1) * 24 * HOUR_MICROS;
    }

    private static void revise(Replicas replicas, Allocation.Builder revision, long atMicros) {
        replicas.time.setWall(atMicros);
        replicas.commit(Entry.newBuilder()
                .setAllocation(revision.setProposedUs(atMicros))
                .build());
    }

    /** In kilowatt-hours and seconds. */
    private List<String> requestedOnTheNextDay(Replicas replicas) throws IOException, SQLException {
        try (var desk = new Desk(replicas)) {
            desk.run("statement", "--pool=p01", "--day=2027-01-16", "--out", root);
        }
        return sql("select sum(requested_up_kwh)::int, sum(requested_s)::int from '%s'"
                .formatted(root.resolve("p01/2027-01-16_UTC/statement/statement.csv")));
    }

    @Test
    void anImpossibleRecordIsKeptMarkedNamedAndNotPaid() throws IOException, SQLException {
        var replicas = new Replicas(root, NothingIsLostTest.SHORT);
        enrol(replicas, Unit.newBuilder().setOwner("Ash").setDischargeW(100_000).setChargeW(50_000));
        int[][] records = {
            {90_000, 2_000}, {200_000_000, 2_000}, {-190_000, 2_000}, {90_000, 3_600_000}, {90_000, -1}, {1_800_000, 2}
        };
        for (int epoch = 1; epoch <= records.length; epoch++) {
            command(replicas, epoch);
            replicas.pass(2_000);
            if (epoch == 2) {
                replicas.sealAll();
            }
            report(replicas, epoch, records[epoch - 1][0], records[epoch - 1][1]);
        }
        try (var desk = new Desk(replicas)) {
            desk.run("query", "impossible", "--pool=p01", "--out", root.resolve("impossible.csv"));
            desk.run("statement", "--pool=p01", "--day=2027-01-15", "--out", root);
        }

        assertThat(sql("select epoch, unit, delivered_w, impossible from '" + root.resolve("impossible.csv") + "'"))
                .containsExactly(
                        "2 u0 200000000 power ", "3 u0 -190000 power ", "4 u0 90000 duration ", "5 u0 90000 duration ");
        for (String table : List.of("statement.csv", "owners.csv")) {
            assertThat(sql(
                            "select delivered_up_kwh, delivered_down_kwh, impossible_records, without_record from '%s' where commands > 0"
                                    .formatted(root.resolve("p01/2027-01-15_UTC/statement/" + table))))
                    .containsExactly("0.051 0 4 0 ");
        }
        assertThat(replicas.ledger(0).troubles())
                .singleElement()
                .matches(trouble -> trouble.problem().endsWith("from u0"));
    }

    @Test
    void aNewOwnerIsPaidFromTheEffectiveTimeOnWhetherSealedOrNot() throws IOException, SQLException {
        var replicas = new Replicas(root, CutRule.DEFAULT);
        long startMicros = replicas.time.wallMicros();
        Unit unit = Unit.newBuilder().setName("u0").setOwner("Ash").build();
        enrol(replicas, unit.toBuilder());
        for (int epoch = 1; epoch <= 10; epoch++) {
            if (epoch == 3 || epoch == 4) {
                unit = Owners.handOver(
                        unit,
                        epoch == 3 ? "Birch" : "Cedar",
                        epoch == 3 ? 0 : startMicros + 14_000_000,
                        replicas.time.wallMicros());
                enrol(replicas, unit.toBuilder());
            }
            command(replicas, epoch);
            replicas.pass(2_000);
            report(replicas, epoch, 90_000, 2_000);
        }
        for (boolean sealed : List.of(false, true)) {
            if (sealed) {
                replicas.sealAll();
                replicas.folder(0).open(1).checkHashes();
            }
            Path owners = root.resolve("owners.csv");
            try (var desk = new Desk(replicas)) {
                desk.run("query", "owners", "--pool=p01", "--day=2027-01-15", "--out", owners);
            }
            assertThat(sql("select owner, commands, delivered_up_kwh from '" + owners + "'"))
                    .containsExactly("Ash 2 0.1 ", "Birch 5 0.25 ", "Cedar 3 0.15 ");
        }
    }

    /** Two units cancel for 4 s. One then trips, and loses its record of the last 2. */
    @Test
    void aLostRecordDoesNotMakeThePoolSeemToHavePulledTheOtherWay() throws IOException, SQLException {
        var replicas = new Replicas(root, CutRule.DEFAULT);
        enrol(replicas, "Ash");
        var other = Enrolment.newBuilder()
                .setSettings(Pools.defaults(Replicas.POOL, 100_000))
                .addUnits(Unit.newBuilder().setSlot(1).setName("u1"));
        replicas.commit(Entry.newBuilder().setEnrolment(other).build());
        for (int epoch = 1; epoch <= 2; epoch++) {
            var setpoints = Setpoints.newBuilder()
                    .addAllSlots(List.of(0, 1))
                    .addAllWatts(List.of(100_000, -100_000))
                    .addAllHoldMs(List.of(4_000, 4_000));
            var allocation = Allocation.newBuilder()
                    .setEpoch(epoch)
                    .setDueUs(replicas.time.wallMicros())
                    .setProposedUs(replicas.time.wallMicros())
                    .setSetpoints(setpoints);
            replicas.commit(Entry.newBuilder().setAllocation(allocation).build());
            replicas.pass(2_000);
            report(replicas, epoch, 100_000);
        }
        report(replicas, 1, 1, -100_000, 2_000);
        try (var desk = new Desk(replicas)) {
            desk.run("query", "statement", "--pool=p01", "--day=2027-01-15", "--out", root.resolve("pool.csv"));
        }
        assertThat(sql("select round(sum(metered_up_kwh), 3), round(sum(delivered_up_kwh), 3) from '%s'"
                        .formatted(root.resolve("pool.csv"))))
                .containsExactly("0.056 0 ");
    }

    @Test
    void aUnitThatDeliversNothingIsPaidForNoFall() throws IOException, SQLException {
        var replicas = new Replicas(root, CutRule.DEFAULT);
        enrol(replicas, "Ash");
        for (int epoch = 1; epoch <= 5; epoch++) {
            command(replicas, epoch);
            replicas.pass(10_000);
            report(replicas, epoch, 0, 4_000);
        }
        try (var desk = new Desk(replicas)) {
            desk.run("query", "owners", "--pool=p01", "--day=2027-01-15", "--out", root.resolve("owners.csv"));
        }
        assertThat(sql("select delivered_up_kwh + delivered_down_kwh from '" + root.resolve("owners.csv") + "'"))
                .containsExactly("0 ");
    }

    @Test
    void eachMinuteShowsHowAUnitStoodAndItsOwnerIsCreditedWithWhatWasAvailable() throws IOException, SQLException {
        var replicas = new Replicas(root, NothingIsLostTest.SHORT);
        enrol(replicas, Unit.newBuilder().setOwner("Ash").setDischargeW(9_000).setChargeW(9_000));
        for (int epoch = 1; epoch <= 130; epoch++) {
            int minute = (epoch - 1) / 30;
            var report = Report.newBuilder()
                    .setBaselineW(-epoch)
                    .setDischargeLimitW(minute == 3 ? 900_000 : 8_000)
                    .setChargeLimitW(4_000)
                    .setWithdrawn(minute == 2);
            if (minute != 1) {
                replicas.ledger(0).heard(ReportRow.of((minute == 0 ? report.setChargePct(55) : report).build()));
            }
            command(replicas, epoch);
            replicas.pass(2_000);
        }
        replicas.sealAll();
        try (var desk = new Desk(replicas)) {
            desk.run("query", "availability", "--pool=p01", "--unit=u0", "--out", root.resolve("minutes.csv"));
            desk.run("query", "owners", "--pool=p01", "--day=2027-01-15", "--out", root.resolve("owners.csv"));
        }

        assertThat(Files.readAllLines(root.resolve("minutes.csv")).stream().skip(1))
                .containsExactly(
                        "p01,2027-01-15T08:00:00Z,u0,Ash,available,-30,55,8000,4000,false",
                        "p01,2027-01-15T08:01:00Z,u0,Ash,silent,,,,,false",
                        "p01,2027-01-15T08:02:00Z,u0,Ash,withdrawn,-90,,8000,4000,false",
                        "p01,2027-01-15T08:03:00Z,u0,Ash,available,-120,,900000,4000,false");
        assertThat(sql("select available_kw_h from '" + root.resolve("owners.csv") + "'"))
                .as("a minute of 8 and 4 kW, and one of 9 and 4 kW")
                .containsExactly("0.208333 ");
    }

    @Test
    void parquetMarksTheRowsWhoseTimeIsInDoubt() throws Exception {
        var books = new Books(root.resolve("nodes"), Books.POOL, "Ash");
        for (int epoch = 1; epoch <= 20; epoch++) {
            books.revise(Books.epoch(epoch, epoch * 2_000L)
                    .setTimeInDoubt(epoch % 8 == 1 || epoch == 16)
                    .setSetpoints(
                            Setpoints.newBuilder().addSlots(0).addWatts(1_000).addHoldMs(2_000)));
        }
        try (var desk = new Desk(books.replicas)) {
            desk.run("export", "--pool=p01", "--format=parquet", "--out", root.resolve("export"));
        }

        assertThat(sql("select epoch from '" + root.resolve("export/settlement.parquet") + "' where time_in_doubt"))
                .containsExactly("1 ", "9 ", "16 ", "17 ");
    }

    /** Ash follows, Birch stands still, and Cedar is never asked. */
    @Test
    void aUnitThatNeverFollowsEarnsNoCapacityShareOnceAnIssueOf070IsCorrected() throws Exception {
        var books = new Books(root.resolve("nodes"), Books.POOL, "Ash", "Birch", "Cedar");
        for (int epoch = 1; epoch <= 65; epoch++) {
            for (int slot = 0; slot < 3; slot++) {
                var report = Report.newBuilder()
                        .setSlot(slot)
                        .setDischargeLimitW(6_000)
                        .setChargeLimitW(6_000);
                books.replicas.ledger(0).heard(ReportRow.of(report.build()));
            }
            books.command(epoch, epoch * 2_000L, 4_000, 1_000, 1_000);
            books.report(0, epoch, 1_000, 2_000);
            books.report(1, epoch, 0, 2_000);
            books.replicas.pass(2_000);
        }
        Path owners = root.resolve("out/p01/2027-01-15_UTC/statement/owners.csv");
        try (var desk = new Desk(books.replicas)) {
            desk.run("statement", "--day=2027-01-15", "--out", root.resolve("out"));
            Files.writeString(owners, Files.readString(owners).replaceAll(",[^,\\n]*\\n", "\n"));
            desk.run("statement", "--month=2027-01", "--out", root.resolve("out"));
        }

        assertThat(root.resolve("out/p01/2027-01-15_UTC/correction-1")).exists();
        assertThat(sql("select owner, capacity_share from '" + root.resolve("out/p01/2027-01_UTC/statement/owners.csv")
                        + "'"))
                .containsExactly("Ash 0.5 ", "Birch 0.0 ", "Cedar 0.5 ");
    }

    /** Up to 0.3.0 the coordinator's own clock went into the record. */
    @ParameterizedTest
    @ValueSource(longs = {3_600, -3_600})
    void aStepInAnOldRecordIsMarkedAndSpoilsNoOtherQuarter(long stepSeconds) throws IOException, SQLException {
        var replicas = new Replicas(root, CutRule.DEFAULT);
        enrol(replicas, Unit.newBuilder());
        for (int epoch = 1; epoch <= 1_000; epoch++) {
            long signed = epoch == 10 ? stepSeconds : epoch == 13 ? -stepSeconds : 0;
            replicas.time.setWall(replicas.time.wallMicros() + signed * 1_000_000);
            command(replicas, epoch);
            replicas.pass(2_000);
            report(replicas, epoch, 100_000, 2_000);
        }
        Path statement = root.resolve("statement.csv");
        try (var desk = new Desk(replicas)) {
            desk.run("query", "statement", "--pool=p01", "--day=2027-01-15", "--out", statement);
        }
        assertThat(sql("select time_in_doubt > 0 from '" + statement + "' where quarter = 33"))
                .containsExactly("true ");
        assertThat(sql("select requested_up_kwh, delivered_up_kwh, time_in_doubt from '" + statement
                        + "' where quarter = 34"))
                .containsExactly("25.0 25.0 0 ");
    }

    /** One unit is asked for 100 kW for half an hour, and gives 90 kW in the third five minutes of each quarter. */
    @ParameterizedTest
    @CsvSource({
        "2027-03-28, 2027-03-28T00:45:00Z, 92, 8, 2027-03-28T01:45:00+01:00, 2027-03-28T03:00:00+02:00",
        "2027-10-31, 2027-10-31T00:45:00Z, 100, 12, 2027-10-31T02:45:00+02:00, 2027-10-31T02:00:00+01:00"
    })
    void bothSummerTimeDaysComeOutRight(String day, Instant start, int quarters, int first, String before, String after)
            throws IOException {
        var replicas = new Replicas(root, CutRule.DEFAULT);
        replicas.time.setWall(Times.micros(start));
        enrol(replicas, "=HYPERLINK(\"x\")");
        for (int epoch = 1; epoch <= 900; epoch++) {
            command(replicas, epoch);
            replicas.pass(2_000);
            report(replicas, epoch, (epoch - 1) % 450 < 300 ? 100_000 : 90_000);
        }
        try (var desk = new Desk(replicas)) {
            desk.run("statement", "--pool=p01", "--day", day, "--zone=Europe/Berlin", "--out", root);
        }

        Path issued = root.resolve("p01/" + day + "_Europe-Berlin/statement");
        List<String> lines = Files.readAllLines(issued.resolve("statement.csv"));
        assertThat(lines).hasSize(1 + quarters);
        // 25 kWh asked; 10 kW less for 300 s is 0.833 kWh, and 7 kW of it is outside the band.
        String figures = ",25,0,24.166667,0,900,600,0.583333,450,0,1,1,0.9667,0.9889,600,24.166667,0,";
        assertThat(lines.get(first)).startsWith("p01," + first + "," + before + figures);
        assertThat(lines.get(first + 1)).startsWith("p01," + (first + 1) + "," + after + figures);
        assertThat(Files.readAllLines(issued.resolve("owners.csv")).get(1))
                .isEqualTo(
                        "p01," + first + "," + before
                                + ",\"'=HYPERLINK(\"\"x\"\")\",25,0,24.166667,0,900,600,0.583333,450,0,0,0,0,0,24.166667,0,0,0,0,24.166667,0,24.1425,24.190834,0,0,0,0,0");
    }

    @Test
    void lateEvidenceYieldsANumberedCorrectionAndTheFirstStatementIsKept() throws IOException {
        var replicas = new Replicas(root, CutRule.DEFAULT);
        enrol(replicas, "");
        command(replicas, 1);
        Path issues = root.resolve("p01/2027-01-15_UTC");
        Object[] issue = {"statement", "--pool=p01", "--day=2027-01-15", "--out", root};
        try (var desk = new Desk(replicas)) {
            desk.run(issue);
            String first = Files.readString(issues.resolve("statement/owners.csv"));
            assertThat(desk.run(issue).text()).contains("Nothing has changed");
            Path older = issues.resolve("statement/statement.csv");
            Files.writeString(older, Files.readString(older).replaceAll("(?m)(,[^,\n]*){2}$", ""));
            assertThat(desk.run(issue).text())
                    .as("after one that had fewer columns")
                    .contains("Nothing has changed");

            replicas.time.setWall(replicas.time.wallMicros() + 3 * 86_400_000_000L);
            command(replicas, 2);
            report(replicas, 1, 90_000);
            assertThat(desk.run(issue).text()).contains("correction-1");

            assertThat(first).endsWith(",u0,0,0,0,0,0,0,0,1,1,0,0,0,0,0,0,0,0,0,0,0,0,0.291667,0,0,0,0,0\n");
            assertThat(issues.resolve("statement/owners.csv")).hasContent(first);
            assertThat(issues.resolve("correction-1/owners.csv")).content().contains(",u0,0.055556,0,0.05,0,2,0,");
            String asOf =
                    Files.readString(issues.resolve("statement/as-of.txt")).strip();
            desk.run(
                    "query",
                    "owners",
                    "--pool=p01",
                    "--day=2027-01-15",
                    "--as-of",
                    asOf,
                    "--out",
                    root.resolve("again.csv"));
            assertThat(root.resolve("again.csv")).hasContent(first);
        }
    }

    @Test
    void oneCommandGivesAMonthWithEachOwnersShareAndSaysWhatIsUnfinished() throws IOException, SQLException {
        var replicas = new Replicas(root, CutRule.DEFAULT);
        Unit unit = Unit.newBuilder().setOwner("Ash, \"A\"").build();
        for (int epoch = 1; epoch <= 4; epoch++) {
            replicas.time.setWall(
                    Replicas.START_MICROS + epoch * Duration.ofDays(1).toNanos() / 1_000);
            enrol(
                    replicas,
                    (epoch < 4 ? unit : Owners.handOver(unit, "Birch", 0, replicas.time.wallMicros())).toBuilder());
            command(replicas, epoch);
            report(replicas, epoch, 90_000);
        }
        try (var desk = new Desk(replicas)) {
            desk.run("backup", root.resolve("backup"));
        }
        String said = Desk.offline("statement", "--month=2027-01", "--archive", root.resolve("backup"), "--out", root)
                .text();

        assertThat(said.lines())
                .hasSize(20)
                .filteredOn(line -> line.contains("Unfinished"))
                .hasSize(2);
        assertThat(root.resolve("p01/2027-01-18_UTC/statement/unfinished.txt")).doesNotExist();
        assertThat(root.resolve("p01/2027-01-19_UTC/statement/unfinished.txt")).exists();
        Path month = root.resolve("p01/2027-01_UTC/statement");
        assertThat(month.resolve("unfinished.txt")).exists();
        assertThat(sql("select owner, delivered_up_kwh, energy_share from '" + month.resolve("owners.csv") + "'"))
                .containsExactly("Ash, \"A\" 0.15 0.75 ", "Birch 0.05 0.25 ");
        assertThat(sql("select count(*), round(sum(delivered_up_kwh), 6) from '" + month.resolve("statement.csv")
                        + "'"))
                .containsExactly("19 0.2 ");
    }

    private static void enrol(Replicas replicas, String owner) {
        enrol(replicas, Unit.newBuilder().setOwner(owner));
    }

    private static void enrol(Replicas replicas, Unit.Builder unit) {
        var enrolment = Enrolment.newBuilder()
                .setSettings(Pools.defaults(Replicas.POOL, 100_000))
                .addUnits(unit.setName("u0"));
        replicas.commit(Entry.newBuilder().setEnrolment(enrolment).build());
    }

    private static void command(Replicas replicas, long epoch) {
        var allocation = Allocation.newBuilder()
                .setEpoch(epoch)
                .setTargetW(100_000)
                .setDueUs(replicas.time.wallMicros())
                .setProposedUs(replicas.time.wallMicros())
                .setSetpoints(
                        Setpoints.newBuilder().addSlots(0).addWatts(100_000).addHoldMs(4_000));
        replicas.commit(Entry.newBuilder().setAllocation(allocation).build());
    }

    private static void report(Replicas replicas, long epoch, int watts) {
        report(replicas, epoch, watts, 2_000);
    }

    private static void report(Replicas replicas, long epoch, int watts, int millis) {
        report(replicas, 0, epoch, watts, millis);
    }

    private static void report(Replicas replicas, int slot, long epoch, int watts, int millis) {
        var record = Deliveries.newBuilder()
                .addSlots(slot)
                .addStamps(Stamp.of(epoch, 0))
                .addDeliveredW(watts)
                .addInForceMs(millis)
                .addFirstSinceBoot(epoch == 1);
        replicas.commit(Entry.newBuilder().setDeliveries(record).build());
    }

    private static List<String> sql(String query) throws SQLException {
        try (var database = DriverManager.getConnection("jdbc:duckdb:");
                var statement = database.createStatement();
                var result = statement.executeQuery(query)) {
            var rows = new ArrayList<String>();
            while (result.next()) {
                var row = new StringBuilder();
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    row.append(result.getString(column)).append(' ');
                }
                rows.add(row.toString());
            }
            return rows;
        }
    }
}
