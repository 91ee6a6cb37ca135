package tidewell.node.pool;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tidewell.protocol.log.Notice;
import tidewell.testkit.ExpectedToFail;

class DamagedWarningsTest {
    @Test
    @ExpectedToFail("N71")
    void aFlippedBitMakesNoOtherNotice() throws IOException {
        var warning = Notice.newBuilder().setEpoch(1).setKind(Notice.Kind.UNCONFIRMED);
        byte[] file = KeptWarnings.encode(Map.of("p", List.of(warning.build())));

        file[file.length - 1] ^= 1;

        assertThatIOException().isThrownBy(() -> KeptWarnings.parse(file));
    }
}
