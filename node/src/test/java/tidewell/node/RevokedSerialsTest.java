package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.web.identity.Distrust;
import tidewell.web.identity.Revocation;

class RevokedSerialsTest {
    /** Peers would learn of such a one, and keep it for good. */
    @Test
    void aFlippedBitRevokesNobodyElse(@TempDir Path data) throws IOException {
        var distrust = new Distrust(Set.of(Revocation.parse("any:1234").orElseThrow()), Set.of("abcd"));
        new RevokedSerials(data).store(distrust);
        assertThat(new RevokedSerials(data).stored()).isEqualTo(distrust);

        Flips.ofEachBit(data.resolve("revoked.txt"), () -> {
            Distrust read = new RevokedSerials(data).stored();
            assertThat(read.revoked()).isSubsetOf(distrust.revoked());
            assertThat(read.confined()).isSubsetOf(distrust.confined());
        });
    }
}
