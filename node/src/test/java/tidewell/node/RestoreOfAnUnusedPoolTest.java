package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidewell.desk.record.cli.RestoreCommand;

@Timeout(120)
@Tag("slow")
class RestoreOfAnUnusedPoolTest extends BackupFixture {
    /** A restore that failed for another pool has to be. */
    @Test
    void itCanBeRunAgainOnceThePoolHasTakenATarget() throws Exception {
        apply("pools", "pool,sold_kw\na,100\n");
        apply("units", UNITS + units("a", 0, 6));
        backUpLoseEverythingAndRestore();
        long epoch = target("a");

        succeed(new RestoreCommand(), backup());

        assertThat(read("/v1/pools/a/revisions.csv")).contains("a," + epoch + ",0,");
    }
}
