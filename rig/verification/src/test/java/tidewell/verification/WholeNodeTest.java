package tidewell.verification;

import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidewell.verification.node.NodeSeeds;
import tidewell.verification.world.Check;

/** Every promise, on whole nodes, with every feature and every fault drawn together. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Tag("slow")
class WholeNodeTest {
    private static final int QUICK_SEEDS = 200;

    private Seeds seeds;

    @BeforeAll
    void run() {
        seeds = Seeds.run("whole nodes", NodeSeeds.SHIPPED, QUICK_SEEDS);
    }

    @ParameterizedTest
    @EnumSource(Check.class)
    void noSeedBreaks(Check check) {
        seeds.assertKept(check);
    }

    @Test
    void theSeedsMetEveryFeature() {
        assertSaw(
                "targets accepted, targets refused, targets unknown, targets reached, enrolments, enrolments of a retired unit, moves of units",
                "suspensions, sales, splits, awards, trades, changes of settings, pools created under load, added nodes, drained nodes",
                "removed nodes, replaced nodes, rested nodes, backups, restores, restores of one pool, refused changes of sign, signs turned by a restore, readings of a record, listings, statements, keep-alives applied",
                "orders to stop, orders to manual, orders to resume, stops under a test, manual targets that were looked for",
                "series with sealed pages, live seconds of steady power, settled seconds of steady power, tests passed, tests failed, tests whose command was killed");
    }

    @Test
    void theSeedsMetEveryFault() {
        assertSaw(
                "kills, blackouts, pauses, stalled loops, slow CPUs, cuts, storms, slow disks, full disks, stepped clocks, trips, bad lines, faults of a cloud",
                "nodes that got an empty disk, nodes that got an old disk, nodes that got a flipped byte, nodes that stayed dead, nodes lost for good",
                "backups that failed, misses that were owed a notice in time, fenced-out commands at units that had not heard the successor");
    }

    private void assertSaw(String... lists) {
        for (String what : String.join(", ", lists).split(", ", -1)) {
            seeds.assertSaw(what);
        }
    }
}
