package tidewell.verification;

import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.verification.node.NodeSeeds;
import tidewell.verification.node.TransitionWorld;
import tidewell.verification.node.TransitionWorld.Kind;
import tidewell.verification.node.TransitionWorld.Transition;
import tidewell.verification.world.Check;

/** A load counts until it has ended, through every move, split, restart and restore. */
@Tag("slow")
class TransitionsUnderLastingLoadTest {
    @Test
    void noSeedBreaksACheck() {
        Seeds seeds = Seeds.run(
                "transitions under lasting load",
                NodeSeeds.SHIPPED::withTransitions,
                Kind.values().length * Transition.values().length);

        Stream.of(Check.values()).forEach(seeds::assertKept);
        for (Kind kind : Kind.values()) {
            Stream.of(Transition.values()).forEach(each -> seeds.assertSaw(TransitionWorld.pair(kind, each)));
        }
    }
}
