package tidewell.catalog.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.catalog.Cluster;
import tidewell.catalog.Edits;
import tidewell.protocol.Clock;
import tidewell.replication.storage.FileDisk;

class HostingTest implements Clock {
    private long nowMillis;

    /** Each answer may be a megabyte, and may be merely slow. */
    @Test
    void unitsThatDoNotComeAreAskedForEverMoreRarely(@TempDir Path root) {
        var cluster = new Cluster(root, 3, 1);
        cluster.insist(0, Edits.pools(1000));
        cluster.insist(0, Edits.fleet(30, 1));
        var askedMillis = new ArrayList<Long>();
        var hosting = new Hosting(
                0,
                this,
                (_, _) -> askedMillis.add(nowMillis),
                cluster.node(0),
                new PageFiles(new FileDisk(root), Runnable::run),
                new UnaidedHandovers(0, this, (_, _) -> {}, cluster.node(0)));

        hosting.follow(cluster.directory());
        for (; nowMillis <= 50_000; nowMillis += 100) {
            hosting.tick();
        }

        assertThat(askedMillis).containsExactly(0L, 500L, 1_500L, 3_500L, 7_500L, 15_500L, 31_500L, 47_500L);
    }

    @Override
    public long nowMillis() {
        return nowMillis;
    }

    @Override
    public long wallMicros() {
        return 0;
    }
}
