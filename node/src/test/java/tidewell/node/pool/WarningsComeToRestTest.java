package tidewell.node.pool;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.dispatch.notices.NoticeOutlet;
import tidewell.protocol.log.Notice;
import tidewell.testkit.VirtualTime;

/** From a replica's memory to {@code notices/}, and from there to a log. */
class WarningsComeToRestTest {
    private static final long UNCOMMITTED_EPOCH = 2;

    private final VirtualTime time = new VirtualTime(1_800_000_000_000_000L);
    private final NoticeOutlet outlet = new NoticeOutlet(0, time, _ -> {});
    private final List<Notice> logged = new ArrayList<>();
    private final KeptWarnings kept;

    WarningsComeToRestTest(@TempDir Path data) {
        kept = new KeptWarnings(data.resolve("notices"));
        new WarningKeeper(kept, () -> Map.of("p", outlet.unlogged()), time).keepWriting(time);
    }

    private static Notice warning(long epoch, int repeat) {
        return Notice.newBuilder()
                .setEpoch(epoch)
                .setKind(Notice.Kind.UNCONFIRMED)
                .setRepeat(repeat)
                .build();
    }

    private void startCourier() {
        WarningCourier.Recipient log = (_, piece, done) -> {
            if (piece.stream().noneMatch(warning -> warning.getEpoch() == UNCOMMITTED_EPOCH)) {
                logged.addAll(piece);
                done.run();
            }
        };
        new WarningCourier(kept, log, () -> false, time).keepOffering(time);
    }

    @Test
    void moreThanMemoryHoldsAreKeptInSmallFilesAndEachIsHandedOverOnce() throws IOException {
        List<Notice> all =
                IntStream.range(0, 6_000).mapToObj(repeat -> warning(1, repeat)).toList();
        for (Notice warning : all) {
            outlet.tell(warning);
            time.pass(10);
        }
        time.pass(1_000);
        assertThat(kept.files()).allMatch(file -> file.toFile().length() < 20_000);

        startCourier();
        time.pass(60_000);

        assertThat(logged.stream()
                        .map(Notice::getRepeat)
                        .sorted()
                        .toList()
                        .equals(all.stream().map(Notice::getRepeat).toList()))
                .as("%d are logged", logged.size())
                .isTrue();
        assertThat(kept.folder()).isEmptyDirectory();
    }

    @Test
    void aWarningIsOnTheDiskWithinASecond() throws IOException {
        for (int repeat = 0; repeat < 10; repeat++) {
            time.pass(51);
            outlet.tell(warning(1, repeat));
            time.pass(1_000);

            assertThat(KeptWarnings.read(kept.files().getLast()).byPool().get("p"))
                    .contains(warning(1, repeat));
        }
    }

    @Test
    void aWriteThatFailsIsTriedAgain() throws IOException {
        Files.writeString(kept.folder(), "a file where the folder should be");
        outlet.tell(warning(1, 7));
        time.pass(5_000);

        Files.delete(kept.folder());
        time.pass(1_000);

        assertThat(kept.files()).hasSize(1);
    }

    @Test
    void soIsARead() throws IOException {
        Path file = kept.write(Map.of("p", List.of(warning(1, 7))), "p", 1);
        Path aside = Files.move(file, file.resolveSibling("aside"));
        Files.createDirectory(file);
        startCourier();
        time.pass(5_000);

        Files.delete(file);
        Files.move(aside, file);
        time.pass(5_000);

        assertThat(logged).containsExactly(warning(1, 7));
    }

    @Test
    void oneThatWaitsForItsEpochHoldsUpNoOther() throws IOException {
        kept.write(Map.of("p", List.of(warning(1, 7))), "p", 1);
        Path waiting = kept.write(Map.of("p", List.of(warning(UNCOMMITTED_EPOCH, 7))), "p", 2);

        startCourier();
        time.pass(15_000);

        assertThat(kept.files()).containsExactly(waiting);
    }

    @Test
    void aDamagedFileGoesOnceItsSoundWarningsAreLogged() throws IOException {
        Path file = kept.write(Map.of("p", List.of(warning(1, 7), warning(1, 8))), "p", 1);
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length - 2] ^= -1;
        Files.write(file, bytes);

        startCourier();
        time.pass(5_000);

        assertThat(logged).containsExactly(warning(1, 7));
        assertThat(kept.folder()).isEmptyDirectory();
    }
}
