package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidewell.common.Folders;
import tidewell.desk.record.cli.BackupCommand;
import tidewell.desk.record.cli.RestoreCommand;
import tidewell.desk.record.cli.VerifyCommand;
import tidewell.web.Json;

/** A restore of an older backup ends before the pool's own log has its record. The newer one is then restored. */
@Timeout(180)
@Tag("slow")
class RestoreOfTheWrongBackupTest extends BackupFixture {
    private static final String[] LOGS = {"a", "a~0", "a~1"};

    private Path older;
    private Path newer;

    @BeforeEach
    void backUpTwice() throws Exception {
        older = folder.resolve("older");
        newer = folder.resolve("newer");
        apply("pools", "pool,sold_kw,shards\na,100,2\n");
        apply("units", UNITS + units("a", 0, 6));
        backUpAfterATarget(older);
        apply("units", "unit,standing\na-1,suspended\n");
        backUpAfterATarget(newer);
    }

    @Test
    void itIsRefusedWhileTheFleetIsTheOlderOnes() throws Exception {
        loseEverything();
        succeed(new RestoreCommand(), older);
        lose(LOGS);

        assertRefused("its settings and units from a restore of an older backup");
        succeed(new RestoreCommand(), older);
    }

    /** Those bear no time but that of their last segment. */
    @Test
    void andSoIsOneOfAnEarlierReleaseWithTheSameRecord() throws Exception {
        new BackupOnDisk(newer).makeItOfAnEarlierRelease();
        loseEverything();
        succeed(new RestoreCommand(), newer);
        lose(LOGS);
        Path units = newer.resolve("a/units.csv");
        Files.writeString(units, Files.readString(units).replace("suspended", "active"));

        assertRefused("its settings and units from a restore of an older backup");
    }

    @Test
    void aBackupMeanwhileLeavesTheNewerFleetInItsFolder() throws Exception {
        loseEverything();
        succeed(new RestoreCommand(), older);
        lose(LOGS);

        assertThat(run(new BackupCommand(), newer).status()).isOne();

        assertRefused("its settings and units from a restore of an older backup");
        loseEverything();
        succeed(new RestoreCommand(), newer);
        assertThat(read("/v1/pools/a/units")).contains("suspended");
    }

    @Test
    void aShardThatHasGoneOnFromTheOlderOneIsNamedAndTheOtherIsRestored() throws Exception {
        lose("a~0", "a~1");
        succeed(new RestoreCommand(), older);
        long restored = segmentsOfAShard();
        while (segmentsOfAShard() < restored + 3) {
            backUpAfterATarget(backup());
        }
        lose("a~1");

        assertRefused("an older backup was restored to a~0, which may have a record");
        assertThat(read("/v1/pools/a~1/restoration")).contains("\"blank\":false");
    }

    @Test
    void aBackupThatWasTakenSinceARestoreIsTaken() throws Exception {
        loseEverything();
        succeed(new RestoreCommand(), older);
        backUpAfterATarget(backup());
        lose(LOGS);

        succeed(new RestoreCommand(), backup());
    }

    @Test
    void itIsRefusedWhileAShardIsTheOlderOnesAndTakenOnceThatIsMovedAway() throws Exception {
        lose(LOGS);
        succeed(new RestoreCommand(), older);
        lose("a");

        assertRefused("an older backup was restored to a~0, a~1: move");
        lose(LOGS);
        succeed(new RestoreCommand(), newer);
        succeed(new BackupCommand(), backup());
        succeed(new VerifyCommand(), backup(), "--checkpoint=" + newer.resolve("a/checkpoint.txt"));
    }

    private void backUpAfterATarget(Path into) throws Exception {
        long before = segmentsOfAShard();
        Eventually.holds("the shard has sealed a target", () -> {
            target("a");
            succeed(new BackupCommand(), into);
            return segmentsOfAShard() > before;
        });
    }

    private long segmentsOfAShard() throws Exception {
        return Json.MAPPER
                .readTree(read("/v1/pools/a~0/restoration"))
                .path("segments")
                .asLong();
    }

    private void lose(String... logs) throws Exception {
        cluster.stop(0);
        Path data = NodeConfig.read(cluster.config(0)).data();
        for (String log : logs) {
            Folders.delete(data.resolve("pools/" + log));
            Folders.delete(data.resolve("archive/" + log));
        }
        cluster.start(0);
        Eventually.holds("it is lost", () -> read("/v1/status").contains("on none of its replicas"));
    }

    private void assertRefused(String reason) {
        Run run = run(new RestoreCommand(), newer);
        assertThat(run.text()).contains(reason).doesNotContain("Restored.");
        assertThat(run.status()).isOne();
    }
}
