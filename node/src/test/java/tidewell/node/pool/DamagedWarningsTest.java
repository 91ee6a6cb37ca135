package tidewell.node.pool;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.node.Flips;
import tidewell.protocol.log.Notice;

class DamagedWarningsTest {
    private static Notice warning(int epoch) {
        return Notice.newBuilder()
                .setEpoch(epoch)
                .setKind(Notice.Kind.UNCONFIRMED)
                .build();
    }

    @Test
    void aFlippedBitMakesNoOtherNoticeAndCostsAtMostTwo(@TempDir Path folder) throws IOException {
        List<Notice> warnings = IntStream.rangeClosed(1, 4)
                .mapToObj(DamagedWarningsTest::warning)
                .toList();
        Path file = new KeptWarnings(folder).write(Map.of("p", warnings), "p", 1);

        Flips.ofEachBit(file, () -> {
            KeptWarnings.Content content = KeptWarnings.read(file);
            assertThat(content.whole()).isFalse();
            assertThat(content.byPool()).containsOnlyKeys("p");
            assertThat(content.byPool().get("p")).isSubsetOf(warnings).hasSizeGreaterThanOrEqualTo(2);
        });
    }

    @Test
    void aFileOfAnEarlierReleaseStillOpens(@TempDir Path folder) throws IOException {
        Path file = Files.write(folder.resolve("1-p.notices"), HexFormat.of().parseHex("010001700408011001"));

        assertThat(KeptWarnings.read(file)).isEqualTo(new KeptWarnings.Content(Map.of("p", List.of(warning(1))), true));
    }
}
