package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidewell.desk.record.cli.RestoreCommand;

@Timeout(120)
@Tag("slow")
class LostAtOnceTest extends BackupFixture {
    @Test
    void aPoolThatLosesItsLogJustAfterItsFirstTargetIsLostAndGivesNoEpochAgain() throws Exception {
        apply("pools", "pool,sold_kw\na,100\n");
        apply("units", UNITS + units("a", 0, 6));
        long epoch = cluster.accepted(0, "a", 1, 5);
        cluster.stop(0);
        Path data = NodeConfig.read(cluster.config(0)).data();
        Files.move(data.resolve("pools/a"), folder.resolve("lost"));
        cluster.start(0);

        Eventually.holds("it is lost", () -> read("/v1/status").contains("on none of its replicas"));
        assertThat(cluster.target(0, "a", "{\"seq\":1,\"target_kw\":-9}").statusCode())
                .isEqualTo(503);

        succeed(new RestoreCommand(), "--give-up=a");
        assertThat(target("a")).isGreaterThan(epoch);
    }
}
