package tidewell.verification.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.verification.Seeds;
import tidewell.verification.world.Check;

@Tag("slow")
class LogSeedsTest {
    @Test
    void theLogLosesNothingAndRecoversFromEveryMixOfFaults() {
        Seeds seeds = Seeds.run("log", LogWorld::run, 200);

        List.of(Check.values()).forEach(seeds::assertKept);
        List.of(
                        "entries",
                        "elections",
                        "reads",
                        "reads refused",
                        "looks with a voter removed",
                        "runs with one dead throughout")
                .forEach(seeds::assertSaw);
    }

    @Test
    void trueWordsAndResizingLoseNothing() {
        Seeds seeds = Seeds.run("kept log", LogWorld::runWithAKeeper, 200);

        List.of(Check.values()).forEach(seeds::assertKept);
        List.of("words for a disk", "voters given up", "growths from one", "growths", "shrinkings")
                .forEach(seeds::assertSaw);
    }

    /** Each once caught a sole voter that showed or applied what its disk lacked. */
    @ParameterizedTest
    @ValueSource(longs = {105_238, 107_852, 108_276, 111_381})
    void aSoleVoterWithAFullDiskGetsAheadOfNobody(long seed) {
        assertThat(LogWorld.runWithAKeeper(seed).findings()).isEmpty();
    }

    /** In the first a returned replica had led a term unseen. In the second two of five disks are from before the growth. In the third a voter with a longer log had not answered. */
    @ParameterizedTest
    @ValueSource(longs = {203_791, 214_801, 311_813})
    void anOutdatedRosterElectsNobody(long seed) {
        assertThat(LogWorld.runWithAKeeper(seed).findings()).isEmpty();
    }

    /** A dead replica's answer to an earlier process made it seem back, and a voter was given up. */
    @Test
    void aLateAnswerLosesNothing() {
        assertThat(LogWorld.runWithAKeeper(704_206).findings()).isEmpty();
    }

    @Test
    void aSeedReplaysExactly() {
        assertThat(LogWorld.run(7).timeline().fingerprint())
                .isEqualTo(LogWorld.run(7).timeline().fingerprint())
                .isNotEqualTo(LogWorld.run(9).timeline().fingerprint());
    }
}
