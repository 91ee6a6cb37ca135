package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.settlement.ledger.CutRule;

class SealingGivesWayTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource({"false, 1", "true, 0"})
    void aCutWaitsForAStrainedNodeUntilItIsTwiceAsOld(boolean strained, int sealedInTime) {
        var replicas = new Replicas(root, new CutRule(0, 60_000, 1 << 30));
        replicas.ledger(0).putOffCutsWhile(() -> strained);
        new FlakyPool(replicas, 12, 5).run(3);

        replicas.pass(80_000);
        assertThat(replicas.view(0).head().number()).isEqualTo(sealedInTime);

        replicas.pass(50_000);
        assertThat(replicas.view(0).head().number()).isPositive();
    }
}
