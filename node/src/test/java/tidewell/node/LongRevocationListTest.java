package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tidewell.web.identity.Authority;
import tidewell.web.identity.Distrust;
import tidewell.web.identity.Identity;

@Timeout(120)
@Tag("slow")
class LongRevocationListTest {
    private static final String ISSUER = "ab".repeat(32);

    /** Only node 0 has the list, and only node 1 the newer issue of the holds. */
    @Test
    void everyNodeComesToHaveAllOfItAndTheNewestHolds(@TempDir Path folder) throws Exception {
        Authority authority = Authority.create(folder.resolve("pki"));
        IntStream.range(0, 3).forEach(node -> authority.issue(Identity.node(node), List.of("127.0.0.1")));
        Stream<String> revoked = IntStream.range(0, 100_000).mapToObj(it -> ISSUER + ":" + Integer.toHexString(it));
        String newer = "list " + ISSUER + " all 8 0 holds -2";
        try (var cluster = new TestCluster(folder, 3, folder.resolve("pki"))) {
            List<Path> data = IntStream.range(0, 3)
                    .mapToObj(node -> NodeConfig.read(cluster.config(node)).data())
                    .toList();
            new RevokedSerials(Files.createDirectories(data.get(0)))
                    .store(Distrust.parse(Stream.concat(revoked, Stream.of("list " + ISSUER + " all 7 0 holds -1"))
                            .toList()));
            new RevokedSerials(Files.createDirectories(data.get(1))).store(Distrust.parse(List.of(newer)));

            cluster.start(0, 1, 2);

            for (Path own : data) {
                Eventually.holds(own + " has all", () -> {
                    Distrust stored = new RevokedSerials(own).stored();
                    return stored.revoked().size() == 100_000 && stored.lines().anyMatch(newer::equals);
                });
                assertThat(new RevokedSerials(own).stored().lines().filter(line -> line.contains("holds")))
                        .containsExactly(newer);
            }
        }
    }
}
