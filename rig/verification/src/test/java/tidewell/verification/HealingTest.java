package tidewell.verification;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.verification.machine.Rewiring;
import tidewell.verification.machine.VirtualHeap;
import tidewell.verification.machine.VirtualJdk;
import tidewell.verification.node.HealingStories;

@Tag("slow")
class HealingTest {
    private static final Rewiring LOADER = new Rewiring(List.of(VirtualJdk.class, VirtualHeap.class), Optional.empty());

    @ParameterizedTest
    @ValueSource(
            strings = {
                "aFullDiskIsReplaced",
                "aHungDiskIsReplaced",
                "oneVouchServesAllNodesThatWait",
                "anEmptiedNodeSoonVotesAgain",
                "poolsThatAreSetAsideOutliveTwoFailures",
                "aNodeWarnsOfATargetThatItPassedOn",
                "anAlarmIsListedThoughItsCoordinatorCanLogNothing"
            })
    void wholeNodes(String story, @TempDir Path folder) throws ReflectiveOperationException {
        LOADER.loadClass(HealingStories.class.getName())
                .getMethod(story, Path.class)
                .invoke(null, folder);
    }
}
