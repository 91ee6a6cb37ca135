package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidewell.desk.record.cli.BackupCommand;
import tidewell.desk.record.cli.CheckpointCommand;
import tidewell.desk.record.cli.RestoreCommand;
import tidewell.desk.record.cli.VerifyCommand;
import tidewell.protocol.LogIds;
import tidewell.protocol.saved.SavedSlot;

/** A cluster is lost, and the desk has tables that are newer than its backup. */
@Timeout(240)
@Tag("slow")
class TodaysTablesTest extends BackupFixture {
    private final Instant tomorrow = Instant.now().truncatedTo(ChronoUnit.HOURS).plus(1, ChronoUnit.DAYS);

    @BeforeEach
    void enrol() {
        apply("pools", "pool,sold_kw\na,100\n");
        apply("units", UNITS + units("a", 0, 3));
    }

    @Test
    void whatTheLostClusterHadTakenIsTakenAgainAndASuspensionBeforeAnyTarget() throws Exception {
        apply("schedule", "pool,from,until,up_kw\na," + tomorrow + "," + tomorrow.plusSeconds(3_600) + ",100\n");
        target("a");
        succeed(new BackupCommand(), backup());
        loseEverything();
        Path pools = Files.writeString(folder.resolve("pools.csv"), "pool,sold_kw\na,80\n");
        Path units = Files.writeString(
                folder.resolve("units.csv"),
                "unit,owner,owner_from,standing\na-1,Ada," + tomorrow.minus(2, ChronoUnit.DAYS) + ",suspended\n");

        var restore = CompletableFuture.supplyAsync(
                () -> succeed(new RestoreCommand(), backup(), "--pools", pools, "--units", units));
        cluster.accepted(0, "a", 9, 5);

        assertThat(read("/v1/units/a-1")).contains("suspended");
        assertThat(restore.join()).contains("cut to today's sold_kw", "was sold since");
        assertThat(fleet().getPools(0).getSettings().getSchedule().getUp().getWattsList())
                .containsExactly(80_000L, 0L);
        assertThat(read("/v1/units/a-1")).contains("Ada");
    }

    @Test
    void aSaleThatTheBackupOnlyPlannedMayHaveBeenMadeSince() throws Exception {
        apply("units", "unit,owner,owner_from\na-1,Bo," + tomorrow + "\n");
        succeed(new BackupCommand(), backup());
        loseEverything();

        succeed(
                new RestoreCommand(),
                backup(),
                "--units",
                Files.writeString(folder.resolve("units.csv"), "unit,owner,owner_from\na-1,Bo,\n"));

        assertThat(SavedSlot.parseFrom(fleet().getPools(0).getSlots(1))
                        .getUnit()
                        .getFormerOwnersList())
                .singleElement()
                .matches(seller -> seller.getUntilUs() < tomorrow.toEpochMilli() * 1_000);
    }

    @Test
    void aDamagedPoolWithShardsKeepsNoOtherBack() throws Exception {
        apply("pools", "pool,sold_kw,shards\nbad,100,2\n");
        apply("units", UNITS + units("bad", 0, 4));
        target("bad");
        succeed(new BackupCommand(), backup());
        Files.delete(backup().resolve("bad/0000000001.segment"));
        loseEverything();
        Path pools = Files.writeString(folder.resolve("pools.csv"), "pool,sold_kw\na,120\nbad,120\n");

        // The catalog waits only for a pool that has been founded, so a first try makes this one.
        Path mislaid = Files.move(backup().resolve("a"), folder.resolve("mislaid"));
        fail(new RestoreCommand(), backup(), "--pools", pools);
        Files.move(mislaid, backup().resolve("a"));
        Eventually.holds(
                "it has started", () -> !LogIds.isAwaited(fleet().getPools(0).getSettings()));

        assertThat(fail(new RestoreCommand(), backup(), "--pools", pools)).contains("FAILED pool bad");

        target("a");
    }

    @Test
    void aPoolWithNoTargetYetVerifiesAndIsNotReplacedByOneThatIsMadeAnew() throws Exception {
        Eventually.holds(
                "it has started", () -> !LogIds.isAwaited(fleet().getPools(0).getSettings()));
        Path kept = folder.resolve("kept.txt");
        succeed(new CheckpointCommand(), "--pool=a", "--out", kept);
        succeed(new BackupCommand(), backup());
        succeed(new VerifyCommand(), backup(), "--checkpoint", kept);
        loseEverything();
        enrol();

        assertThat(fail(new BackupCommand(), backup())).contains("name a new folder");
    }

    @Test
    void norInTheFolderOfAnEarlierRelease() throws Exception {
        apply("pools", "pool,sold_kw\nNew,100\n");
        target("a");
        succeed(new BackupCommand(), backup());
        disk().makeItOfAnEarlierRelease();
        loseEverything();
        enrol();
        apply("pools", "pool,sold_kw\nNew,50\n");

        fail(new BackupCommand(), backup());

        assertThat(backup().resolve("New/pool.csv")).content().contains("New,100,");
    }
}
