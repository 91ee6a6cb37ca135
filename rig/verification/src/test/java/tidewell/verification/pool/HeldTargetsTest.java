package tidewell.verification.pool;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.verification.Seeds;
import tidewell.verification.world.Check;
import tidewell.verification.world.Run;

/** Every promise, with an operator whose targets stand for much longer than their deadline. */
@Tag("slow")
public class HeldTargetsTest {
    @Test
    void aTargetThatIsLostLongAfterItWasMetIsToldInTime() {
        Seeds runs = Seeds.run("held targets", HeldTargetsTest::run, 100);

        for (Check check : Check.values()) {
            runs.assertKept(check);
        }
        runs.assertSaw("lapses owed a notice");
        runs.assertSaw("shortfalls said to have ended");
    }

    public static Run run(long seed) {
        var pool = PoolWorld.POOL.toBuilder().setPeriodMs(15_000).setKeepTargetMs(30_000);
        return new PoolWorld(seed, pool.build()).runThroughFaults();
    }
}
