package tidewell.verification.pool;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.verification.Seeds;
import tidewell.verification.world.Check;
import tidewell.verification.world.NodeFaults;
import tidewell.verification.world.Run;
import tidewell.verification.world.Weather;

/** Every promise, while all commands come too late for the pool's own fence window and nodes fail. */
@Tag("slow")
class WideWindowTest {
    private static final String WIDENED = "revisions with a widened window";
    private static final int USUAL_FENCE_MILLIS = 1_500;

    @Test
    void thePromisesHoldWhileThePlannerWidensTheWindow() {
        Seeds runs = Seeds.run("late pool", WideWindowTest::run, 60);

        for (Check check : Check.values()) {
            runs.assertKept(check);
        }
        runs.assertSaw(WIDENED);
        runs.assertSaw("fenced-out commands at units that had not heard the successor");
    }

    private static Run run(long seed) {
        var world = new PoolWorld(seed);
        world.start();
        world.timeline.run(4_000);
        for (Site site : world.sites) {
            long micros = world.timeline.spread(1_600_000, 2_900_000);
            site.down = new Weather(micros, micros + 50_000, 0, 0, 0.05);
        }
        world.timeline.run(8_000);
        var nodeFaults = new NodeFaults(world.cluster);
        nodeFaults.begin(world.timeline.spread(700, 6_000));
        world.timeline.run(20_000);
        nodeFaults.end();
        world.sites.forEach(site -> site.down = Site.USUAL_LINK);
        Run run = world.finish();
        long widened = new PoolRecord(world.cluster.chronicle)
                .allocations().stream()
                        .filter(revision -> revision.getFenceMs() > USUAL_FENCE_MILLIS)
                        .count();
        run.counts().put(WIDENED, widened);
        return run;
    }
}
