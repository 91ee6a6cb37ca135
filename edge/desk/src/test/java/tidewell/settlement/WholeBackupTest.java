package tidewell.settlement;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.common.FolderLock;
import tidewell.protocol.Pools;
import tidewell.protocol.log.Enrolment;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Unit;
import tidewell.protocol.saved.SavedPool;
import tidewell.protocol.saved.SavedSlot;
import tidewell.settlement.query.Selection;
import tidewell.settlement.segment.Hash;
import tidewell.settlement.segment.Link;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.web.Json;
import tools.jackson.databind.node.ObjectNode;

/** A backup that was restorable stays so, and {@code verify} passes only what is whole. */
@Tag("slow")
class WholeBackupTest {
    @TempDir
    Path root;

    private Replicas replicas;
    private FlakyPool pool;
    private Desk desk;
    private Path backup;

    @BeforeEach
    void backUpAPool() throws IOException {
        replicas = new Replicas(root, NothingIsLostTest.SHORT, Duration.ofMinutes(5));
        pool = new FlakyPool(replicas, 20, 1);
        pool.run(20);
        desk = new Desk(replicas);
        backup = root.resolve("backup");
        expect(0, desk.run("backup", backup), "pool p01");
    }

    @AfterEach
    void closeDesk() {
        desk.close();
    }

    @Test
    void anUpdateAfterRetentionKeepsTheOldRowsAndSaysWhatItLacks() throws IOException {
        var segments = new SegmentFolder(backup.resolve("p01"));
        long held = segments.highest();
        pool.run(300);
        assertThat(replicas.folder(2).open(held + 1).isStub()).isTrue();

        expect(0, desk.run("backup", backup), "pool p01");

        assertThat(segments.open(held).isStub()).isFalse();
        expect(0, verify(), "segments are stubs");
        segments.cutToStub(segments.open(1).link());
        expect(1, verify(), "segment 1 is missing its rows");
    }

    @ParameterizedTest
    @ValueSource(strings = {"flipped", "link", "cut", "stub", "gone", "swapped"})
    void aDamagedSegmentIsFetchedAgain(String damage) throws IOException {
        var segments = new SegmentFolder(backup.resolve("p01"));
        long last = segments.highest();
        assertThat(last).isGreaterThan(1);
        for (long number : List.of(1L, last)) {
            byte[] sound = Files.readAllBytes(segments.file(number));
            byte[] bytes = sound.clone();
            switch (damage) {
                case "flipped" -> bytes[bytes.length / 2] ^= 1;
                case "link" -> bytes[new String(bytes, ISO_8859_1).indexOf("rows ") + 5] ^= 1;
                case "cut" -> bytes = Arrays.copyOf(bytes, bytes.length / 2);
                case "stub" -> bytes = SegmentFile.stub(segments.open(number).link());
                default -> bytes = Files.readAllBytes(segments.file(last + 1 - number));
            }
            Files.write(segments.file(number), bytes);
            if (damage.equals("gone")) {
                Files.delete(segments.file(number));
            }

            expect(0, desk.run("backup", backup), "segment " + number + " of p01 was damaged");

            assertThat(segments.file(number)).hasBinaryContent(sound);
            expect(0, verify(), "ok pool p01");
        }
    }

    @Test
    void oneThatTheClusterHasNoMoreFailsTheBackupAndStopsNoCopying() throws IOException {
        var segments = new SegmentFolder(backup.resolve("p01"));
        long held = segments.highest();
        byte[] bytes = Files.readAllBytes(segments.file(1));
        bytes[bytes.length / 2] ^= 1;
        Files.write(segments.file(1), bytes);
        pool.run(300);

        expect(1, desk.run("backup", backup), "retention has deleted its rows");

        assertThat(segments.file(1)).hasBinaryContent(bytes);
        assertThat(segments.highest()).isGreaterThan(held);
    }

    @Test
    void damageInWhatAKilledUpdateLeftStopsNoLaterOne() throws IOException {
        var segments = new SegmentFolder(backup.resolve("p01"));
        Files.writeString(segments.file(segments.highest() + 1), "damaged");
        Files.writeString(backup.resolve("p01/checkpoint.txt"), "damaged");
        pool.run(20);

        expect(0, desk.run("backup", backup), "pool p01");
        expect(0, verify(), "ok pool p01");
    }

    @Test
    void aPoolWhoseHistoryCannotBeComparedKeepsItsSavedFleet() throws IOException {
        String units = Files.readString(backup.resolve("p01/units.csv"));
        desk.poolIsUp = false;
        desk.unlogged =
                List.of(Unit.newBuilder().setName("u0").setMaker("another").build());

        expect(1, desk.run("backup", backup), "FAILED pool p01");

        assertThat(backup.resolve("p01/units.csv")).hasContent(units);
        expect(0, verify(), "ok pool p01");
    }

    @Test
    void aFolderStaysReadableForTheReleaseThatTheNodesRun() throws IOException {
        Path file = backup.resolve("_backup.json");
        ObjectNode list =
                ((ObjectNode) Json.MAPPER.readTree(file)).put("format", 4).without("checksum");
        String earlier = list.put(
                        "checksum", Hash.of(Json.MAPPER.writeValueAsBytes(list)).toString())
                .toString();
        Files.writeString(file, earlier);

        desk.release = "0.8.0";
        expect(2, desk.run("backup", backup), "the nodes run an earlier release");
        assertThat(file).hasContent(earlier);
        expect(2, desk.run("backup", root.resolve("new")), "the nodes run an earlier release");

        desk.release = "0.10.0";
        expect(0, desk.run("backup", backup), "pool p01");
    }

    @Test
    void aFolderThatAnEarlierReleaseUpdatedAfterRetentionIsMended() throws IOException {
        pool.run(300);
        desk.run("backup", backup);
        makeItOfAnEarlierRelease();
        expect(1, verify(), "run `tidewell backup` on this folder once");

        expect(0, desk.run("backup", backup), "pool p01");

        expect(0, verify(), "segments are stubs");
    }

    /** It would not add its segments to the list, and a restore would leave them out. */
    @Test
    void anEarlierReleaseCannotTakeTheFolderAgain() {
        assertThatIOException().isThrownBy(() -> FolderLock.take(backup));

        expect(0, desk.run("backup", backup), "pool p01");
        expect(0, verify(), "ok pool p01");
    }

    @Test
    void aMissingListPoolOrRowFails() throws IOException {
        cutTheUnits();
        expect(1, verify(), "units.csv is altered");

        Files.move(backup.resolve("p01"), root.resolve("away"));
        expect(1, verify(), "p01 is missing");

        Files.move(root.resolve("away"), backup.resolve("p01"));
        Files.delete(backup.resolve("_backup.json"));
        expect(1, verify(), "_backup.json is missing");
    }

    @Test
    void aStatementNamesAListedPoolThatIsMissing() throws IOException {
        Files.move(backup.resolve("p01"), root.resolve("away"));

        expect(
                2,
                Desk.offline("statement", "--archive", backup, "--day=2027-01-15", "--out", root.resolve("out")),
                "pool p01:");
    }

    @Test
    void aListThatIsAlteredFailsThoughAllThatItNamesIsThere() throws IOException {
        Path file = backup.resolve("_backup.json");
        var list = (ObjectNode) Json.MAPPER.readTree(file);
        List<Consumer<ObjectNode>> changes = List.of(
                json -> json.putObject("pools"),
                json -> json.withObject("/pools/p01").putObject("logs"),
                json -> json.withArray("/revoked").add("1f"),
                json -> json.put("updating", true),
                json -> json.remove("checksum"));
        for (Consumer<ObjectNode> change : changes) {
            ObjectNode altered = list.deepCopy();
            change.accept(altered);
            Files.writeString(file, altered.toString());
            expect(1, verify(), "_backup.json is altered");
        }

        Files.writeString(file, list.toString());
        expect(0, verify(), "ok pool p01");
    }

    @Test
    void anEarlierReleasesTableMustHaveEverySlotOfItsRecord() throws IOException {
        makeItOfAnEarlierRelease();
        Files.createDirectory(backup.resolve("lost+found"));
        expect(0, verify(), "saved by 0.4.0 or earlier");

        cutTheUnits();

        expect(1, verify(), "units.csv lacks unit \"u10\"");
    }

    /** The catalog has gone back to an old disk, and has yet to find out. */
    @Test
    void aFleetThatLacksUnitsOfTheRecordIsNotSaved() throws IOException {
        backup = root.resolve("first");
        desk.slotsInCatalog = 10;

        expect(1, desk.run("backup", backup), "the catalog has lost units");

        assertThat(backup.resolve("p01/units.csv")).content().contains("u19");
        expect(0, verify(), "ok pool p01");
    }

    @Test
    void aFirstBackupThatFailedDoesNotPass() throws IOException {
        backup = root.resolve("first");
        Files.createDirectories(backup.resolve("p01/receiving.part/in the way"));

        expect(1, desk.run("backup", backup), "FAILED pool p01");

        expect(1, verify(), "its record is not all here");
    }

    @Test
    void aPoolMayHaveTheNameOfAFileThatTellsWhatAFolderIs() throws IOException {
        Path archive = replicas.folder(2).path().resolveSibling(".");
        for (String name : List.of("export.json", "checkpoint.txt")) {
            Files.createDirectory(backup.resolve(name));
            Files.createDirectory(archive.resolve(name));
        }

        expect(0, verify(), "ok pool p01");
        expect(0, Desk.offline("verify", archive), "ok pool p01");
    }

    @Test
    void anExportWithoutItsManifestFails() throws IOException {
        Path export = root.resolve("export");
        expect(0, desk.run("export", "--pool=p01", "--out", export), "Exported");
        Files.delete(export.resolve("export.json"));

        expect(1, Desk.offline("verify", export), "export.json is missing");
    }

    @Test
    void withoutTheCatalogTheRecordAndTheRosterAreSaved() throws IOException {
        desk.catalogIsUp = false;
        pool.enrol(1);
        pool.run(5);

        expect(1, desk.run("backup", backup), "the catalog did not give the fleet");

        expect(0, verify(), pool.expected().size() + " rows", "saved without the catalog");
        assertThat(Files.readAllLines(backup.resolve("p01/units.csv")).getLast())
                .startsWith("u20,");
    }

    @Test
    void aNewPoolThatFailsWithoutTheCatalogIsListedAsLacking() throws IOException {
        Path first = backup.resolveSibling("first");
        desk.catalogIsUp = false;
        desk.poolIsUp = false;
        expect(1, desk.run("backup", first), "pool p01");

        expect(1, Desk.offline("verify", first), "p01", "its record is not all here");

        desk.catalogIsUp = true;
        desk.poolIsUp = true;
        expect(0, desk.run("backup", first), "pool p01");
        expect(0, Desk.offline("verify", first), "ok pool p01");
    }

    @Test
    void aPoolThatTheNodesOldDiskLacksIsNotLeftAsItWas() throws IOException {
        var segments = new SegmentFolder(backup.resolve("p01"));
        long held = segments.highest();
        pool.run(5);
        desk.hasAnOldCopy = true;

        expect(0, desk.run("backup", backup), "pool p01");

        assertThat(segments.highest()).isGreaterThan(held);
    }

    @Test
    void aPoolThatFailsAfterItsSegmentsWereCopiedLeavesTheBackupSound() throws IOException {
        desk.unlogged = List.of(
                Unit.newBuilder().setSlot(20).setName("new").setMaker("acme").build());
        expect(0, desk.run("backup", backup), "pool p01");
        desk.catalogIsUp = false;
        pool.run(5);

        expect(1, desk.run("backup", backup), "lacks some of the 21 units");

        expect(0, verify(), "ok pool p01");
    }

    @Test
    void withoutTheCatalogWhatOnlyItKnewOfAUnitIsKept() throws IOException {
        Unit retired = Unit.newBuilder()
                .setName("u0")
                .setStanding(Unit.Standing.RETIRED)
                .build();
        Unit changed = Unit.newBuilder()
                .setSlot(1)
                .setName("u1")
                .setMaker("volta")
                .addFormerMakers("acme")
                .setFormerSlot(0)
                .build();
        replicas.commit(Entry.newBuilder()
                .setEnrolment(Enrolment.newBuilder()
                        .setSettings(Pools.defaults(Replicas.POOL, 100_000))
                        .addAllUnits(List.of(retired, changed)))
                .build());
        // The catalog's row has the move in a field that a backup does not read.
        var move = UnknownFieldSet.Field.newBuilder()
                .addLengthDelimited(ByteString.copyFromUtf8("to p02"))
                .build();
        desk.onlyInCatalog = UnknownFieldSet.newBuilder().addField(2, move).build();
        expect(0, desk.run("backup", backup), "pool p01");
        ByteString moving = savedSlots().getFirst();
        desk.catalogIsUp = false;

        expect(1, desk.run("backup", backup), "the catalog did not give the fleet");

        assertThat(savedSlots().getFirst()).isEqualTo(moving);
        assertThat(SavedSlot.parseFrom(savedSlots().get(1)).getUnit()).isEqualTo(changed);
    }

    private List<ByteString> savedSlots() throws IOException {
        try (var files = Files.newDirectoryStream(backup.resolve("p01"), "fleet-*")) {
            return SavedPool.parseFrom(Files.readAllBytes(files.iterator().next()))
                    .getSlotsList();
        }
    }

    @Test
    void aLeapLeavesTheTokensOfEarlierCommandsAlone() throws IOException {
        pool.run(3);

        replicas.commit(Entry.newBuilder()
                .setEnrolment(Enrolment.newBuilder()
                        .setSettings(Pools.defaults(Replicas.POOL, 100_000).toBuilder()
                                .setLeap(1_000)))
                .build());

        replicas.restart(2);
        assertThat(replicas.rows(2, Selection.ALL)).containsExactlyInAnyOrderElementsOf(pool.expected());
        expect(0, desk.run("backup", backup), "pool p01");
        assertThat(rowsOfBackup().lines().skip(1)).containsExactlyInAnyOrderElementsOf(pool.expected());
    }

    @Test
    void anUpdateThatWasCutShortIsNoPartOfTheBackup() throws IOException {
        String rows = rowsOfBackup();
        byte[] list = Files.readAllBytes(backup.resolve("_backup.json"));
        pool.run(20);
        desk.run("backup", backup);
        Files.write(backup.resolve("_backup.json"), list);

        assertThat(rowsOfBackup()).isEqualTo(rows);

        // As if the cluster had been restored, and had gone on in another way.
        var segments = new SegmentFolder(backup.resolve("p01"));
        Link stray = segments.open(segments.highest()).link();
        segments.write(stray.number(), SegmentFile.stub(Link.parse(stray.text().replace("rows ", "rows 1"))));
        expect(0, desk.run("backup", backup), "pool p01");
        expect(0, verify(), pool.expected().size() + " rows");
    }

    /** A kill is a copy of the folder, made while the command waits for an answer. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void noMixOfRetentionAndKillsCostsARowThatWasSaved(long seed) throws IOException {
        var random = new Random(seed);
        for (int round = 0; round < 6; round++) {
            Map<Long, ByteString> saved = listedSegments();
            pool.enrol(random.nextInt(2));
            pool.run(random.nextBoolean() ? 20 : 250);
            Path running = backup;
            Path killed = root.resolve("killed" + round);
            var answersLeft = new AtomicInteger(random.nextInt(10));
            desk.beforeAnswer = () -> {
                if (answersLeft.getAndDecrement() == 0) {
                    copy(running, killed);
                }
            };

            expect(0, desk.run("backup", running), "pool p01");

            backup = Files.exists(killed) ? killed : running;
            expect(0, verify(), "ok pool p01");
            assertThat(listedSegments()).containsAllEntriesOf(saved);
        }
        desk.beforeAnswer = () -> {};
        expect(0, desk.run("backup", backup), "pool p01");
        expect(0, verify(), "segments are stubs");
        assertThat(new SegmentFolder(backup.resolve("p01")).highest())
                .isEqualTo(replicas.view(2).head().number());
    }

    private Map<Long, ByteString> listedSegments() throws IOException {
        var segments = new SegmentFolder(backup.resolve("p01"));
        var files = new TreeMap<Long, ByteString>();
        long listed = Json.MAPPER
                .readTree(backup.resolve("_backup.json"))
                .at("/pools/p01/logs/p01/segments")
                .asLong();
        for (long number = 1; number <= listed; number++) {
            files.put(number, ByteString.copyFrom(Files.readAllBytes(segments.file(number))));
        }
        return files;
    }

    private static void copy(Path from, Path to) {
        try (var paths = Files.walk(from)) {
            for (Path path : paths.toList()) {
                Files.copy(path, to.resolve(from.relativize(path)));
            }
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    private String rowsOfBackup() throws IOException {
        Desk.offline("query", "commands", "--pool=p01", "--archive", backup, "--out", root.resolve("rows.csv"));
        return Files.readString(root.resolve("rows.csv"));
    }

    private void cutTheUnits() throws IOException {
        Path table = backup.resolve("p01/units.csv");
        Files.write(table, Files.readAllLines(table).subList(0, 11));
    }

    private void makeItOfAnEarlierRelease() throws IOException {
        Files.delete(backup.resolve("_backup.json"));
        try (var files = Files.newDirectoryStream(backup.resolve("p01"), "fleet-*")) {
            for (Path file : files) {
                Files.delete(file);
            }
        }
    }

    private Desk.Run verify() {
        return Desk.offline("verify", backup);
    }

    private static void expect(int status, Desk.Run run, String... words) {
        assertThat(run.text()).contains(words);
        assertThat(run.status()).as(run.text()).isEqualTo(status);
    }
}
