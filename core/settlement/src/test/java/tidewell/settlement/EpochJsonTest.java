package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.IntSummaryStatistics;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.settlement.query.Scan;
import tidewell.web.Json;

class EpochJsonTest {
    @Test
    void aLargeEpochIsNeverHeldWhole(@TempDir Path root) throws IOException {
        var replicas = new Replicas(root, NothingIsLostTest.SHORT);
        new FlakyPool(replicas, 2_000, 1).run(2);
        var view = replicas.view(0);
        var pieces = new IntSummaryStatistics();
        var out = new ByteArrayOutputStream() {
            @Override
            public synchronized void write(byte[] bytes, int offset, int length) {
                pieces.accept(length);
                super.write(bytes, offset, length);
            }
        };

        Document.EPOCH.write(
                selection -> new Scan(view, Optional.of(view.tail()), selection),
                Question.EVERYTHING.with("epoch", 1),
                out);

        assertThat(Json.MAPPER.readTree(out.toByteArray()).path("commands").size())
                .isGreaterThan(1_000);
        assertThat(pieces.getMax()).isLessThan(16 << 10);
    }
}
