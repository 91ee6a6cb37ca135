package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidewell.catalog.wire.UnitRow;
import tidewell.common.Folders;
import tidewell.desk.record.cli.BackupCommand;
import tidewell.desk.record.cli.ExportCommand;
import tidewell.desk.record.cli.QueryCommand;
import tidewell.desk.record.cli.RestoreCommand;
import tidewell.desk.record.cli.VerifyCommand;
import tidewell.protocol.log.Shard;
import tidewell.protocol.log.Unit;
import tidewell.protocol.saved.SavedPool;
import tidewell.settlement.proof.Checkpoint;

/** A backup brings back everything, and neither it nor a restore harms what is there. */
@Timeout(120)
@Tag("slow")
class BackupTest extends BackupFixture {
    @BeforeEach
    void enrol() throws Exception {
        apply("pools", "pool,sold_kw\na,100\nb,100\n");
        apply("units", UNITS + units("a", 0, 6) + units("b", 0, 6));
        target("a");
        target("b");
    }

    @Test
    void allThatTheDeskWasToldComesBack() throws Exception {
        Instant tomorrow = Instant.now().truncatedTo(ChronoUnit.HOURS).plus(1, ChronoUnit.DAYS);
        String span = tomorrow + "," + tomorrow.plusSeconds(3_600);
        apply("pools", "pool,sold_kw,shards\nlock,10,3\n");
        apply("schedule", "pool,from,until,up_kw,down_kw,scheduled_kw\na," + span + ",20,10,\nb," + span + ",,,-30\n");
        apply("units", "unit,standing\na-1,retired\na-2,suspended\n");
        apply("units", "unit,maker\na-4,volta\n");
        apply("units", "unit,owner\nb-1,Seller\nb-2,Seller\n");
        apply("units", "unit,owner,owner_from\nb-1,Buyer," + tomorrow + "\nb-2,(none)," + tomorrow + "\n");
        List<String> before = listings();

        backUpLoseEverythingAndRestore();
        succeed(new RestoreCommand(), backup());

        assertThat(listings()).isEqualTo(before);
        assertThat(UnitRow.parseFrom(fleet().getPools(0).getSlots(4)).getUnit().getFormerMakersList())
                .containsExactly("acme");
        assertThatThrownBy(() -> apply("units", UNITS + units("a", 1, 2))).hasMessageContaining("is retired");
    }

    @Test
    void noTargetIsReadByTheBackupsSignWhileTodaysTableWaits() throws Exception {
        succeed(new BackupCommand(), backup());
        loseEverything();
        Path today = Files.writeString(folder.resolve("today.csv"), "pool,offtake_positive\na,true\n");
        var restore = CompletableFuture.runAsync(() -> succeed(new RestoreCommand(), backup(), "--pools", today));

        long epoch = cluster.accepted(0, "a", 9, 5);

        restore.join();
        assertThat(read("/v1/pools/a/revisions.csv")).contains("a," + epoch + ",0,9,-5,");
    }

    @Test
    void norByThatOfAPoolWithNoRecordWhenTheRestoreEndsMidway() throws Exception {
        apply("pools", "pool,sold_kw\nfresh,100\n");
        succeed(new BackupCommand(), backup());
        loseEverything();
        Path today = Files.writeString(folder.resolve("today.csv"), "pool,offtake_positive\nfresh,true\n");
        Path mislaid = Files.move(backup().resolve("b"), folder.resolve("mislaid"));

        assertThat(run(new RestoreCommand(), backup(), "--pools", today).status())
                .isNotZero();
        Eventually.holds("it waits", () -> read("/v1/pools/fresh/restoration").contains("\"lost\":true"));

        Files.move(mislaid, backup().resolve("b"));
        succeed(new RestoreCommand(), backup(), "--pools", today);
        long epoch = cluster.accepted(0, "fresh", 9, 5);
        assertThat(read("/v1/pools/fresh/revisions.csv")).contains("fresh," + epoch + ",0,9,-5,");
    }

    @Test
    void aWrongTableIsRefusedBeforeAnythingIsRestored() throws Exception {
        succeed(new BackupCommand(), backup());
        loseEverything();
        Path today = Files.writeString(folder.resolve("today.csv"), "pool,sold_kw,contract\na,120,C-17\n");

        assertThat(run(new RestoreCommand(), backup(), "--pools", today).text()).contains("contract");

        assertThat(fleet().getPoolsCount()).isZero();
        succeed(new RestoreCommand(), backup(), "--pools", today, "--ignore=contract");
        assertThat(fleet().getPools(0).getSettings().getSoldW()).isEqualTo(120_000);
    }

    @Test
    void soIsOneThatIsWrongOnlyBesideTheBackupsFleet() throws Exception {
        apply("units", "unit,standing\na-1,retired\n");
        succeed(new BackupCommand(), backup());
        loseEverything();
        Path pools = Files.writeString(folder.resolve("pools.csv"), "pool,sold_kw,replicas\nc,10,5\n");
        Path units = Files.writeString(folder.resolve("units.csv"), UNITS + units("c", 0, 1) + units("a", 1, 2));
        Object[] words = {backup(), "--pools", pools, "--units", units};

        assertThat(run(new RestoreCommand(), words).text()).contains("pools.csv line 2", "5 replicas");
        Files.writeString(pools, "pool,sold_kw\nc,10\n");
        assertThat(run(new RestoreCommand(), words).text()).contains("units.csv line 3", "is retired");

        assertThat(fleet().getPoolsCount()).isZero();
        Files.writeString(units, UNITS + units("c", 0, 1));
        succeed(new RestoreCommand(), words);
    }

    @Test
    void norWhenAnotherPoolsBackupIsDamaged() throws Exception {
        succeed(new BackupCommand(), backup());
        Files.delete(backup().resolve("b/0000000001.segment"));
        loseEverything();
        Path today = Files.writeString(folder.resolve("today.csv"), "pool,offtake_positive\na,true\n");

        assertThat(fail(new RestoreCommand(), backup(), "--pools", today)).contains("FAILED pool b");

        long epoch = cluster.accepted(0, "a", 9, 5);
        assertThat(read("/v1/pools/a/revisions.csv")).contains("a," + epoch + ",0,9,-5,");
    }

    @Test
    void aPoolThatIsDownHasItsUnitsSavedWithTheOthers() throws Exception {
        succeed(new BackupCommand(), backup());
        apply("units", UNITS + units("b", 6, 7));
        Path data = NodeConfig.read(cluster.config(0)).data();
        cluster.stop(0);
        Folders.delete(data.resolve("pools/b"));
        Folders.delete(data.resolve("archive/b"));
        cluster.start(0);
        awaitLost("b");

        assertThat(fail(new BackupCommand(), backup())).contains("FAILED pool b");

        assertThat(backup().resolve("b/units.csv")).content().contains("b-6,");
    }

    @Test
    void aMoveAndASplitThatWereUnderWayAreFinished() throws Exception {
        apply("pools", "pool,shards\nb,2\n");
        Eventually.holds(
                "the split has begun", () -> fleet().getPools(1).getSettings().getShardsCount() > 0);
        apply("units?move=true", "unit,pool\na-3,b\n");

        backUpLoseEverythingAndRestore();

        assertThat(fleet().getPools(1).getSettings().getShardsList())
                .as("the pool's own log keeps the units that it had, for their rows and late records")
                .hasSize(2)
                .allMatch(shard -> shard.getStage() == Shard.Stage.OWNING
                        && shard.getInheritedSlots() == 6
                        && shard.getAfterEpoch() > 0);
        target("b");
        Eventually.holds(
                "the unit is in its new pool",
                () -> cluster.get(0, "/v1/pools/b/roster.csv").body().contains("a-3,b,"));
    }

    /** Or the shards would keep the records of the backup's last commands, and match none. */
    @Test
    void aSplitBeforeTheFirstTargetLeavesTheRestoredEpochsWithTheParent() throws Exception {
        long epoch = target("b");
        backUpLoseEverythingAndRestore();

        apply("pools", "pool,shards\nb,2\n");

        Eventually.holds("a shard has its units", () -> firstShardIs(Shard.Stage.OWNING));
        assertThat(fleet().getPools(1).getSettings().getShards(0).getAfterEpoch())
                .isGreaterThanOrEqualTo(epoch);
    }

    private boolean firstShardIs(Shard.Stage stage) throws IOException {
        return fleet().getPools(1).getSettings().getShardsList().stream()
                .limit(1)
                .anyMatch(shard -> shard.getStage() == stage);
    }

    /** As when the node that took them loses its disk before a peer has fetched them. */
    @Test
    void aRestoreThatIsRunAgainBringsSegmentsThatNoReplicaHas() throws Exception {
        backUpLoseEverythingAndRestore();
        String rows = read("/v1/pools/a/revisions.csv?epoch=1");
        cluster.stop(0);
        Path segments = NodeConfig.read(cluster.config(0)).data().resolve("archive/a");
        Folders.delete(segments);
        cluster.start(0);

        succeed(new RestoreCommand(), backup());

        assertThat(segments.resolve("0000000001.segment"))
                .hasSameBinaryContentAs(backup().resolve("a/0000000001.segment"));
        assertThat(read("/v1/pools/a/revisions.csv?epoch=1")).isEqualTo(rows);
    }

    @Test
    void aRestoreLeavesTheFleetOfAnIdleClusterAlone() throws Exception {
        apply("pools", "pool,sold_kw\nunused,100\n");
        apply("units", UNITS + units("unused", 0, 2));
        succeed(new BackupCommand(), backup());
        apply("pools", "pool,sold_kw\na,60\nunused,60\n");
        apply("units", "unit,standing,owner\na-1,suspended,\na-2,retired,\na-3,,Buyer\nunused-1,suspended,\n");
        List<SavedPool> before = fleet().getPoolsList();

        assertThat(fail(new RestoreCommand(), backup())).contains("pool a: it has a record of its own");

        assertThat(fleet().getPoolsList()).isEqualTo(before);
    }

    @Test
    void aBackupOfAClusterThatLacksTheUnitsKeepsThoseThatItHas() throws Exception {
        apply("pools", "pool,sold_kw\nunused,100\n");
        apply("units", UNITS + units("unused", 0, 2));
        List<String> before = listings();
        succeed(new BackupCommand(), backup());
        loseEverything();
        apply("pools", "pool,sold_kw\na,100\nb,100\nunused,100\n");

        assertThat(fail(new BackupCommand(), backup()))
                .contains("pool a: ", "pool unused: the cluster lacks some of the 2 units");

        succeed(new VerifyCommand(), backup());
        succeed(new RestoreCommand(), backup());
        assertThat(listings()).isEqualTo(before);
    }

    /** The manual's way out when only a pool's log knows of a change. */
    @Test
    void aCatalogThatLostChangesIsMendedByABackupAndARestore() throws Exception {
        succeed(new BackupCommand(), backup());
        Path catalog = NodeConfig.read(cluster.config(0)).data().resolve("catalog");
        cluster.stop(0);
        copy(catalog, folder.resolve("old"));
        cluster.start(0);
        apply("units", UNITS + units("a", 6, 7));
        apply("units", "unit,standing\na-1,retired\n");
        Eventually.holds(
                "the log has both", () -> read("/v1/pools/a/roster.csv").contains("retired"));
        target("a");
        List<String> before = listings();
        cluster.stop(0);
        Folders.delete(catalog);
        copy(folder.resolve("old"), catalog);
        cluster.start(0);
        Eventually.holds(
                "it is noticed", () -> cluster.get(0, "/v1/fleet").body().contains("the catalog has lost"));

        assertThat(fail(new BackupCommand(), backup()))
                .contains("own roster is saved")
                .doesNotContain("FAILED pool");
        succeed(new VerifyCommand(), backup());
        loseEverything();
        succeed(new RestoreCommand(), backup());

        assertThat(listings()).isEqualTo(before);
        apply("units", UNITS + units("a", 7, 8));
        target("a");
        succeed(new BackupCommand(), backup());
    }

    @Test
    void aBackupWithoutTheCatalogHasTheLimitsOfAPoolThatHasHadNoTarget() throws Exception {
        Path catalog = NodeConfig.read(cluster.config(0)).data().resolve("catalog");
        apply("pools", "pool,sold_kw\nc,100\n");
        apply("units", UNITS + units("c", 0, 2));
        Eventually.holds(
                "its log runs",
                () -> cluster.get(0, "/v1/pools/c/roster.csv").body().contains("c-1"));
        apply("units", "unit,area\nc-0,F7\n");
        cluster.stop(0);
        copy(catalog, folder.resolve("old"));
        cluster.start(0);
        apply(
                "limits",
                "area,from,max_up_kw\nF7," + Instant.now().plusSeconds(7_200).truncatedTo(ChronoUnit.SECONDS)
                        + ",2.5\n");
        apply("pools", "pool,keep_target_ms\na,30000\n");
        cluster.stop(0);
        Folders.delete(catalog);
        copy(folder.resolve("old"), catalog);
        cluster.start(0);
        Eventually.holds(
                "it is noticed", () -> cluster.get(0, "/v1/fleet").body().contains("the catalog has lost"));

        assertThat(fail(new BackupCommand(), backup())).contains("own roster is saved");
        loseEverything();
        succeed(new RestoreCommand(), backup());

        assertThat(read("/v1/limits")).contains("F7", "2.5");
    }

    @Test
    void aBackupWithoutTheCatalogKeepsWhatOnlyThatKnew() throws Exception {
        Path catalog = NodeConfig.read(cluster.config(0)).data().resolve("catalog");
        apply("units", "unit,group,owner\na-1,first,Ada\na-2,second,Ada\n");
        apply("units", "unit,owner\na-1,Bo\na-2,Bo\n");
        apply("pools", "pool,keep_target_ms\na,20000\n");
        // Only an earlier release, or a restore, changes the sign of a pool with a record.
        apply("pools?over_backup=true", "pool,offtake_positive\na,true\n");
        succeed(new BackupCommand(), backup());
        SavedPool saved = fleet().getPools(0);
        cluster.stop(0);
        copy(catalog, folder.resolve("old"));
        cluster.start(0);
        apply("units", "unit,owner\na-2,Cy\n");
        apply("units", "unit,maker\na-3,second\n");
        apply("units", "unit,maker\na-3,third\n");
        apply("pools", "pool,keep_target_ms\na,30000\n");
        target("a");
        cluster.stop(0);
        Folders.delete(catalog);
        copy(folder.resolve("old"), catalog);
        cluster.start(0);
        Eventually.holds(
                "it is noticed", () -> cluster.get(0, "/v1/fleet").body().contains("the catalog has lost"));

        assertThat(fail(new BackupCommand(), backup())).contains("own roster is saved");
        loseEverything();
        succeed(new RestoreCommand(), backup());

        SavedPool back = fleet().getPools(0);
        assertThat(UnitRow.parseFrom(back.getSlots(1))).isEqualTo(UnitRow.parseFrom(saved.getSlots(1)));
        assertThat(UnitRow.parseFrom(back.getSlots(3)).getUnit().getFormerMakersList())
                .hasSize(2)
                .endsWith("second");
        UnitRow sold = UnitRow.parseFrom(back.getSlots(2));
        assertThat(sold.getLabelsMap()).containsEntry("group", "second");
        assertThat(sold.getUnit().getOwner()).isEqualTo("Cy");
        assertThat(sold.getUnit().getFormerOwnersList()).extracting("owner").endsWith("Ada", "Bo");
        assertThat(sold.getSale())
                .isNotEqualTo(UnitRow.parseFrom(saved.getSlots(2)).getSale());
        assertThat(back.getSettings().getKeepTargetMs()).isEqualTo(30_000);
        assertThat(back.getSinceUsMap())
                .containsOnlyKeys("offtake_positive")
                .containsValue(saved.getSinceUsOrThrow("offtake_positive"));
    }

    @Test
    void aMoveThatOnlyAShardsLogKnowsIsFinished() throws Exception {
        backUpAPoolWithShards();
        loseFromTheCatalog(() -> apply("units?move=true", "unit,pool,standing\ns-3,b,active\n"));

        assertThat(fail(new BackupCommand(), backup())).contains("own roster is saved");
        loseEverything();
        succeed(new RestoreCommand(), backup());

        Eventually.holds(
                "it is in its new pool", () -> read("/v1/pools/b/roster.csv").contains("s-3,b,"));
    }

    private void loseFromTheCatalog(Runnable changes) throws Exception {
        Path catalog = NodeConfig.read(cluster.config(0)).data().resolve("catalog");
        cluster.stop(0);
        copy(catalog, folder.resolve("old"));
        cluster.start(0);
        changes.run();
        cluster.stop(0);
        Folders.delete(catalog);
        copy(folder.resolve("old"), catalog);
        cluster.start(0);
        Eventually.holds(
                "it is noticed", () -> cluster.get(0, "/v1/fleet").body().contains("the catalog has lost"));
    }

    @Test
    void aMoveThatOnlyThePoolsLogKnowsIsFinished() throws Exception {
        loseFromTheCatalog(() -> {
            apply("units?move=true", "unit,pool,owner,standing\na-1,b,Cy,active\na-2,b,,suspended\na-3,b,,active\n");
            apply("units", "unit,standing\na-3,retired\n");
        });

        assertThat(fail(new BackupCommand(), backup())).contains("own roster is saved");
        loseEverything();
        succeed(new RestoreCommand(), backup());

        SavedPool back = fleet().getPools(0);
        var sold = UnitRow.parseFrom(back.getSlots(1)).getTransfer();
        assertThat(sold.getPool()).isEqualTo("b");
        assertThat(sold.getUnit().getOwner()).isEqualTo("Cy");
        assertThat(sold.getUnit().getStanding()).isEqualTo(Unit.Standing.ACTIVE);
        assertThat(UnitRow.parseFrom(back.getSlots(2)).getTransfer().getUnit().getStanding())
                .isEqualTo(Unit.Standing.SUSPENDED);
        Eventually.holds(
                "it is in its new pool", () -> read("/v1/pools/b/roster.csv").contains("a-1,b,"));
        assertThat(read("/v1/pools/b/roster.csv")).doesNotContain("a-3,");
    }

    private static void copy(Path from, Path to) throws IOException {
        try (var paths = Files.walk(from)) {
            for (Path path : paths.toList()) {
                Files.copy(path, to.resolve(from.relativize(path)));
            }
        }
    }

    @Test
    void aPoolThatIsLostSaysSoAndIsRestoredBesideTheOthers() throws Exception {
        succeed(new BackupCommand(), backup());
        String saved = read("/v1/pools/a/revisions.csv?epoch=1");
        long lostEpoch = target("a");
        long soundEpoch = target("b");
        lose("a");

        assertThat(cluster.target(0, "a", "{\"seq\": 99, \"target_kw\": 1}").statusCode())
                .isEqualTo(503);
        assertThat(cluster.get(0, "/v1/pools/a/settlement.csv").statusCode()).isEqualTo(503);
        assertThat(fail(new BackupCommand(), backup()))
                .contains("FAILED pool a: the record of a is on none of its replicas");
        assertThat(succeed(
                        new QueryCommand(),
                        "REVISIONS",
                        "--pool=b",
                        "--archive=" + backup(),
                        "--out=" + folder.resolve("b.csv")))
                .isEmpty();
        assertThat(folder.resolve("b.csv")).content().contains("\nb," + soundEpoch + ",0,");

        assertThat(fail(new RestoreCommand(), backup()))
                .contains("pool a: 1 segments", "FAILED pool b: it has a record");

        assertThat(read("/v1/pools/a/revisions.csv?epoch=1"))
                .startsWith(saved.lines().findFirst().orElseThrow())
                .contains("\na,1,0,");
        assertThat(target("a")).isGreaterThan(lostEpoch);
        assertThat(target("b")).isLessThan(soundEpoch + 100);
    }

    @Test
    void aShardThatIsLostAloneIsRestoredBesideItsPool() throws Exception {
        backUpAPoolWithShards();
        lose("s~0");
        assertThat(cluster.get(0, "/v1/pools/s/settlement.csv").statusCode()).isEqualTo(503);

        assertThat(fail(new RestoreCommand(), backup())).contains("4 units").doesNotContain("FAILED pool s");
        assertThat(fail(new RestoreCommand(), backup()))
                .as("again, as when the answer was lost")
                .contains("4 units")
                .doesNotContain("FAILED pool s");

        target("s");
        succeed(new BackupCommand(), backup());
        succeed(new VerifyCommand(), backup());
    }

    @Test
    void aPoolIsBackedUpThoughOneShardWentBackToAnOlderBackup() throws Exception {
        backUpAPoolWithShards();
        long saved = shardSegments();
        Path early = checkpoint("early.txt");
        Eventually.holds("the shard is ahead of the backup", () -> target("s") > 0 && shardSegments() > saved + 1);
        Path late = checkpoint("late.txt");
        Path newer = folder.resolve("newer");
        succeed(new BackupCommand(), newer);
        lose("s~0");
        run(new RestoreCommand(), backup());

        assertThat(read("/v1/pools/s/proof.json?unit=s-0")).contains("shard s~0 " + saved);
        succeed(new BackupCommand(), backup());

        succeed(new VerifyCommand(), backup(), "--checkpoint=" + early);
        assertThat(fail(new VerifyCommand(), backup(), "--checkpoint=" + late)).contains("vouches for");
        assertThat(fail(new BackupCommand(), newer)).contains("name a new folder");
        succeed(new VerifyCommand(), newer, "--checkpoint=" + late);
        succeed(new ExportCommand(), "--pool=s", "--out=" + folder.resolve("export"));
        succeed(new VerifyCommand(), folder.resolve("export"));
        target("s");
        backUpLoseEverythingAndRestore();
    }

    @Test
    void aPoolIsBackedUpThoughOneShardWasGivenUp() throws Exception {
        backUpAPoolWithShards();
        lose("s~0");

        succeed(new RestoreCommand(), "--give-up=s");

        succeed(new BackupCommand(), folder.resolve("new"));
        succeed(new VerifyCommand(), folder.resolve("new"));
    }

    private Path checkpoint(String file) throws IOException {
        return Files.writeString(folder.resolve(file), read("/v1/pools/s/checkpoint.txt"));
    }

    private long shardSegments() throws IOException {
        return Checkpoint.parse("the answer", read("/v1/pools/s/checkpoint.txt?seal=true"))
                .shards()
                .getFirst()
                .getSegments();
    }

    @Test
    void aLostPoolWithoutABackupIsGivenUpByOneCommand() throws Exception {
        long lostEpoch = target("a");
        assertThat(run(new RestoreCommand(), "--give-up=a").text()).contains("has lost no record");
        lose("a");

        succeed(new RestoreCommand(), "--give-up=a");

        assertThat(target("a")).isGreaterThan(lostEpoch);
    }

    @Test
    void aDamagedPoolStopsNoOtherAndWaitsForABetterCopy() throws Exception {
        succeed(new BackupCommand(), backup());
        Path segment = backup().resolve("a/0000000001.segment");
        Path kept = Files.move(segment, folder.resolve("kept"));
        Files.createDirectory(backup().resolve("lost+found"));
        loseEverything();

        assertThat(fail(new RestoreCommand(), backup()))
                .contains("FAILED pool a: segment 1 is missing", "pool b: 1 segments");
        target("b");
        awaitLost("a");

        Files.move(kept, segment);
        succeed(new RestoreCommand(), backup());
        target("a");
    }

    @Test
    void aDeadlineThatOnlyAnEarlierReleaseAllowedIsRestored() throws Exception {
        succeed(new BackupCommand(), backup());
        Files.delete(backup().resolve("_backup.json"));
        try (var files = Files.walk(backup())) {
            for (Path file : files.filter(path -> path.getFileName().toString().startsWith("fleet-"))
                    .toList()) {
                Files.delete(file);
            }
        }
        Files.writeString(
                backup().resolve("a/pool.csv"), "pool,sold_kw,deadline_ms,fence_ms,replicas\na,100.0,1500,700,1\n");
        loseEverything();

        assertThat(succeed(new RestoreCommand(), backup())).contains("saved by 0.4.0 or earlier");
        backUpLoseEverythingAndRestore();

        assertThat(fleet().getPools(0).getSettings().getDeadlineMs()).isEqualTo(1_500);
    }

    private void backUpAPoolWithShards() throws Exception {
        apply("pools", "pool,sold_kw,shards\ns,100,2\n");
        apply("units", UNITS + units("s", 0, 4));
        Eventually.holds(
                "each shard has a record",
                () -> target("s") > 0 && fleet().getPools(2).getSettings().getRecordedLogsCount() == 3);
        succeed(new BackupCommand(), backup());
    }

    private void lose(String pool) throws Exception {
        cluster.stop(0);
        try (var folders = Files.walk(NodeConfig.read(cluster.config(0)).data(), 2)) {
            for (Path each : folders.filter(path -> path.endsWith(pool)).toList()) {
                Folders.delete(each);
            }
        }
        cluster.start(0);
        awaitLost(pool);
    }

    private void awaitLost(String pool) throws Exception {
        Eventually.holds(
                "the loss is a finding",
                () -> cluster.get(0, "/v1/status")
                        .body()
                        .contains("the record of " + pool + " is on none of its replicas"));
    }
}
