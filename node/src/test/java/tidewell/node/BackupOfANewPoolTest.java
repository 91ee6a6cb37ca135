package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidewell.desk.record.cli.BackupCommand;
import tidewell.desk.record.cli.VerifyCommand;

@Timeout(180)
@Tag("slow")
class BackupOfANewPoolTest extends BackupFixture {
    @Override
    int[] nodes() {
        return new int[] {0, 1, 2};
    }

    @Test
    void oneThatWaitsForAFounderIsSavedWithNoRecord() throws Exception {
        apply("pools", "pool,sold_kw\na,100\n");
        target("a");
        cluster.stop(2);
        target("a");
        apply("pools", "pool,sold_kw\nnew,100\n");

        assertThat(succeed(new BackupCommand(), backup())).contains("pool new: it has not started");
        assertThat(succeed(new VerifyCommand(), backup())).contains("ok pool new: no segments");
    }
}
