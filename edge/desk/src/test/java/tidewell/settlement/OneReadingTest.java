package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.log.Setpoints;

/** {@code statement} reads a day once on all cores, and not at all if nothing that bears on it has changed. */
@Tag("slow")
class OneReadingTest {
    private static final int UNITS = 50;
    private static final int EPOCHS = 60;
    private static final long DAY_MILLIS = 86_400_000;
    private static final String DAY = "--day=2027-01-15";

    @TempDir
    Path root;

    /** Seven owners' units work across the end of a quarter-hour. The first unit keeps its last record. */
    private Books worked(int scheduledWatts) {
        var books = new Books(
                root.resolve("nodes"),
                Books.POOL,
                IntStream.range(0, UNITS).mapToObj(unit -> "Owner " + unit % 7).toArray(String[]::new));
        var random = new SplittableRandom(1);
        for (int epoch = 1; epoch <= EPOCHS; epoch++) {
            int[] watts = random.ints(UNITS, -4_000, 6_000).toArray();
            var setpoints = Setpoints.newBuilder();
            IntStream.range(0, UNITS)
                    .forEach(slot ->
                            setpoints.addSlots(slot).addWatts(watts[slot]).addHoldMs(4_000));
            books.revise(Books.epoch(epoch, Books.QUARTER_MILLIS + (epoch - EPOCHS / 2) * 2_000L)
                    .setTargetW(IntStream.of(watts).sum() - scheduledWatts)
                    .setScheduledW(scheduledWatts)
                    .setSetpoints(setpoints));
            for (int slot = epoch == EPOCHS ? 1 : 0; slot < UNITS; slot++) {
                books.report(slot, epoch, watts[slot] + random.nextInt(-300, 300), 2_000);
            }
            if (epoch % 25 == 0) {
                books.replicas.sealAll();
            }
        }
        return books;
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 30_000})
    void itGivesTheBytesThatANodeWorksOutTableByTable(int scheduledWatts) throws IOException {
        try (var desk = new Desk(worked(scheduledWatts).replicas)) {
            assertThat(desk.run("statement", DAY, "--out", root.resolve("out")).status())
                    .isZero();
            for (String table : List.of("statement", "owners")) {
                desk.run("query", table, "--pool=p01", DAY, "--out", root.resolve(table));

                assertThat(root.resolve("out/p01/2027-01-15_UTC/statement/" + table + ".csv"))
                        .hasSameBinaryContentAs(root.resolve(table));
            }
        }
        assertThat(Files.readAllLines(root.resolve("owners"))).hasSize(1 + 2 * 7);
        assertThat(root.resolve("out").toFile().list()).containsExactly("p01");
    }

    @Test
    void aDayIsReadAgainOnlyForLateEvidence() throws IOException {
        Books books = worked(0);
        for (int day = 2; day <= 3; day++) {
            books.revise(Books.epoch(EPOCHS + day, day * DAY_MILLIS));
            books.replicas.sealAll();
        }
        assertThat(fromArchive(books).text()).contains("Issued");
        books.revise(Books.epoch(EPOCHS + 4, 4 * DAY_MILLIS));
        books.replicas.sealAll();
        Path first = books.replicas.folder(0).file(1);
        byte[] sound = Files.readAllBytes(first);
        byte[] unreadable = sound.clone();
        unreadable[sound.length - 1] ^= 1;
        Files.write(first, unreadable);

        assertThat(fromArchive(books).text()).startsWith("Nothing has changed");

        Files.write(first, sound);
        books.report(0, EPOCHS, 5_000, 2_000);
        books.revise(Books.epoch(EPOCHS + 5, 5 * DAY_MILLIS));
        books.replicas.sealAll();

        assertThat(fromArchive(books).text()).contains("Issued", "correction-1");
    }

    private Desk.Run fromArchive(Books books) {
        Path archive = books.replicas.folder(0).path().resolve("..").normalize();
        return Desk.offline("statement", "--pool=p01", DAY, "--archive", archive, "--out", root.resolve("out"));
    }

    @Test
    void anOwnersCommandsAreThoseOfTheirUnits() throws IOException {
        try (var desk = new Desk(worked(0).replicas)) {
            desk.run("query", "commands", "--pool=p01", "--out", root.resolve("all"));
            desk.run("query", "commands", "--pool=p01", "--owner=Owner 3", "--out", root.resolve("own"));
        }

        assertThat(Files.readAllLines(root.resolve("own")).stream().skip(1))
                .hasSize(7 * EPOCHS)
                .containsExactlyElementsOf(Files.readAllLines(root.resolve("all")).stream()
                        .filter(row -> row.contains(",Owner 3,"))
                        .toList());
    }
}
