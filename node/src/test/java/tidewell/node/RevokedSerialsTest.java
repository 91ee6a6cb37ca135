package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.web.identity.Distrust;

class RevokedSerialsTest {
    /** Peers would learn of such a one, and keep it for good. */
    @Test
    void aFlippedBitRevokesNobodyElse(@TempDir Path data) throws IOException {
        var distrust = Distrust.parse(List.of("any:1234", "confined abcd", "list abcd all 7 100 holds 1f"));
        new RevokedSerials(data).store(distrust);
        assertThat(new RevokedSerials(data).stored()).isEqualTo(distrust);
        assertThat(distrust.lines()).hasSize(4);

        Flips.ofEachBit(data.resolve("revoked.txt"), () -> {
            Distrust read = new RevokedSerials(data).stored();
            assertThat(read.revoked()).isSubsetOf(distrust.revoked());
            assertThat(read.confined()).isSubsetOf(distrust.confined());
            assertThat(read.lines()).isSubsetOf(distrust.lines().toList());
        });
    }
}
