package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.common.FolderLock;
import tidewell.protocol.log.Enrolment;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Unit;
import tidewell.settlement.segment.Block;
import tidewell.settlement.segment.Draft;
import tidewell.settlement.segment.Hash;
import tidewell.settlement.segment.Link;
import tidewell.settlement.segment.MerkleTree;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.settlement.segment.SegmentHasher;
import tidewell.web.Json;
import tools.jackson.databind.node.ObjectNode;

@Tag("slow")
class AuditTest {
    @TempDir
    Path root;

    private Replicas replicas;
    private FlakyPool pool;
    private Desk desk;
    private Path checkpoint;

    @BeforeEach
    void runAPool() throws IOException {
        replicas = new Replicas(root, NothingIsLostTest.SHORT);
        pool = new FlakyPool(replicas, 21, 1);
        pool.run(50);
        desk = new Desk(replicas);
        checkpoint = root.resolve("kept.txt");
        succeed("checkpoint", "--pool=p01", "--out", checkpoint);
    }

    @AfterEach
    void closeDesk() {
        desk.close();
    }

    @Test
    void aBackupIsBroughtUpToDateAndStillAgreesWithAnOldCheckpoint() throws IOException {
        Path backup = backUp().path().resolve("..");
        pool.run(20);
        pool.drain();
        backUp();

        assertThat(verify(backup).text())
                .contains("ok pool p01", pool.expected().size() + " rows", "your checkpoint vouches");
        Path rows = root.resolve("rows.csv");
        Desk.offline("query", "commands", "--pool=p01", "--archive", backup, "--out", rows);
        assertThat(Files.readAllLines(rows).stream().skip(1).sorted())
                .isEqualTo(pool.expected().stream().sorted().toList());
    }

    @Test
    void aBackupThatIsCutShortHasAUnitForEverySlot() throws IOException {
        SegmentFolder backup = backUp();
        int slots = backup.open(backup.highest()).units();
        replicas.commit(Entry.newBuilder()
                .setEnrolment(Enrolment.newBuilder()
                        .addUnits(Unit.newBuilder().setSlot(slots).setName("new")))
                .build());
        pool.run(5);
        Files.createSymbolicLink(backup.path().resolve("writing.part"), Path.of("/dev/full"));

        assertThat(desk.run("backup", root.resolve("backup")).status()).isEqualTo(1);

        assertThat(backup.open(backup.highest()).units()).isEqualTo(slots + 1);
        assertThat(Files.readAllLines(backup.path().resolve("units.csv")).getLast())
                .startsWith("new,");
    }

    @Test
    void aBackupOfAnotherHistoryIsLeftAsItIs() throws IOException {
        SegmentFolder backup = backUp();
        Link head = backup.open(backup.highest()).link();
        Link theirs = Link.parse(head.text().replace("rows ", "rows 1"));
        backup.write(head.number(), SegmentFile.stub(theirs));
        Path file = root.resolve("backup/_backup.json");
        ObjectNode list = ((ObjectNode) Json.MAPPER.readTree(Files.readString(file)
                        .replace(head.hash().toString(), theirs.hash().toString())))
                .without("checksum");
        Files.writeString(
                file,
                list.put(
                                "checksum",
                                Hash.of(Json.MAPPER.writeValueAsBytes(list)).toString())
                        .toString());
        Path units = Files.writeString(backup.path().resolve("units.csv"), "theirs");

        assertThat(desk.run("backup", root.resolve("backup")).text()).contains("of another cluster");
        assertThat(units).hasContent("theirs");
    }

    @Test
    void aBackupWithAGapIsMadeWhole() throws IOException {
        Path lost = backUp().file(2);
        byte[] sound = Files.readAllBytes(lost);
        Files.delete(lost);

        assertThat(desk.run("backup", root.resolve("backup")).text()).contains("segment 2 of p01 was damaged");
        assertThat(lost).hasBinaryContent(sound);
    }

    @Test
    void twoBackupsDoNotWriteToOneFolder() throws IOException {
        Path folder = Files.createDirectory(root.resolve("backup"));
        try (var _ = FolderLock.take(folder).orElseThrow()) {
            assertThat(desk.run("backup", folder).text()).contains("another backup is writing");
        }
        backUp();
    }

    @Test
    void anOutputGoesThroughALinkAndPastWhatAKilledRunLeft() throws IOException {
        Path real = Files.writeString(root.resolve("real.txt"), "old");
        Path link = Files.createSymbolicLink(root.resolve("latest.txt"), real);
        succeed("checkpoint", "--pool=p01", "--out", link);
        assertThat(link).isSymbolicLink();
        assertThat(real).content().startsWith("tidewell-checkpoint");

        Files.createDirectory(root.resolve("export." + ProcessHandle.current().pid() + ".part"));
        succeed("export", "--pool=p01", "--out", root.resolve("export"));
    }

    @Test
    void aQueryWaitsForTheNewestSegment() throws IOException {
        SegmentFolder disk = replicas.folder(2);
        Files.delete(disk.file(disk.numbers().getMax()));

        assertThat(verify(backUp().path()).text()).contains(pool.expected().size() + " rows");
    }

    @Test
    void everyByteOfASegmentIsGuarded() throws IOException {
        SegmentFolder backup = backUp();
        byte[] good = Files.readAllBytes(backup.file(2));
        for (int at = 0; at < good.length; at += 97) {
            byte[] bad = good.clone();
            bad[at] ^= 4;
            Files.write(backup.file(2), bad);
            expectFailure(backup.path(), "segment 2 is altered");
        }
    }

    @Test
    void missingReorderedAndEmptiedSegmentsAreNamed() throws IOException {
        SegmentFolder backup = backUp();
        long last = backup.numbers().getMax();
        Files.delete(backup.file(last));
        Files.delete(backup.path().resolve("checkpoint.txt"));
        expectFailure(backup.path(), "segment " + last + " is missing");
        backup.write(4, SegmentFile.stub(backup.open(4).link()));
        expectFailure(backup.path(), "segment 4 is missing its rows");
        byte[] third = Files.readAllBytes(backup.file(3));
        backup.write(3, Files.readAllBytes(backup.file(2)));
        backup.write(2, third);
        expectFailure(backup.path(), "segment 2 is reordered");
        Files.delete(backup.file(1));
        expectFailure(backup.path(), "segment 1 is missing");
    }

    @Test
    void aForgerIsCaughtHoweverManyHashesAreMadeAnew() throws IOException {
        SegmentFolder backup = backUp();
        Files.delete(backup.path().resolve("checkpoint.txt"));
        Files.delete(root.resolve("backup/_backup.json"));
        SegmentFile file = backup.open(2);
        Block block = file.block(0);
        block.setpointWatts()[5]++;
        var names = file.names(0);
        var forged = new Draft(file.contents(), file.revisions(), file.evidence(), _ -> names, List.of(block));
        backup.write(2, SegmentFile.encode(file.link(), forged));
        expectFailure(backup.path(), "segment 2 is altered: its units' rows");

        var digests = new SegmentHasher(forged).digests();
        forged = forged.with(
                file.contents().toBuilder().setRowsHash(digests.rows()).build(), _ -> names);
        String rehashed = file.link()
                .text()
                .replace(
                        file.link().units().toString(),
                        new MerkleTree(digests.leaves()).root().toString())
                .replace(
                        file.link().contents().toString(),
                        new SegmentHasher(forged).contents().toString());
        backup.write(2, SegmentFile.encode(Link.parse(rehashed), forged));
        expectFailure(backup.path(), "segment 2 is altered: it is not the one that segment 3 follows");

        for (long number = 3; number <= backup.numbers().getMax(); number++) {
            SegmentFile later = backup.open(number);
            String text = later.link()
                    .text()
                    .replace(
                            later.link().previous().toString(),
                            backup.open(number - 1).link().hash().toString());
            backup.write(number, SegmentFile.encode(Link.parse(text), later));
        }
        assertThat(Desk.offline("verify", backup.path()).text()).contains("only that the folder agrees with itself");
        expectFailure(backup.path(), "not what the checkpoint");
    }

    @Test
    void anExportIsCheckedLineByLine() throws IOException {
        Path export = root.resolve("export");
        succeed(
                "export",
                "--pool=p01",
                "--from=2027-01-15T08:00:40Z",
                "--to=2027-01-15T09:00:50+01:00",
                "--out",
                export);
        assertThat(verify(export).status()).isZero();
        Path table = export.resolve("settlement.csv");
        List<String> good = Files.readAllLines(table);

        edit(table, good, lines -> lines.set(9, lines.get(9).replace("p01", "p02")), "line 10 is altered");
        edit(table, good, lines -> lines.remove(9), "line 10 is missing");
        edit(table, good, List::removeLast, "line " + good.size() + " is missing");
        edit(table, good, lines -> Collections.swap(lines, 9, 10), "line 10 is reordered");
        edit(table, good, lines -> Collections.swap(lines, 9, 40), "line 10 is reordered: its row stands in line 41");
        edit(table, good, lines -> lines.add(9, "p01,1"), "line 10 was added");
        edit(table, good, lines -> lines.add("p01,1"), "line " + (good.size() + 1) + " was added");
    }

    @Test
    void aParquetExportIsCheckedToo() throws IOException {
        Path export = root.resolve("export");
        succeed("export", "--pool=p01", "--format=parquet", "--out", export);
        assertThat(verify(export).status()).isZero();
        byte[] bytes = Files.readAllBytes(export.resolve("settlement.parquet"));
        bytes[500]++;
        Files.write(export.resolve("settlement.parquet"), bytes);
        expectFailure(export, "settlement.parquet is altered at byte 500");
    }

    @Test
    void anOutsideScriptVerifiesAProofThatShowsNoOtherUnit() throws IOException, InterruptedException {
        pool.drain();
        Path proof = root.resolve("proof.json");
        succeed("checkpoint", "--pool=p01", "--out", checkpoint);
        succeed("prove", "--pool=p01", "--unit=u20", "--out", proof);
        String json = Files.readString(proof);
        assertThat(json).doesNotContain("owner0", "owner1", "\"u1");

        List<String> expected = pool.expected().stream()
                .map(row -> row.split(",", -1))
                .filter(cells -> cells[4].equals("u20"))
                .map(cells -> String.join(",", cells[1], cells[2], cells[11], cells[5], cells[6], cells[7], cells[14]))
                .toList();
        assertThat(script(proof).text().lines().filter(line -> Character.isDigit(line.charAt(0))))
                .containsExactlyElementsOf(expected.reversed());

        for (String forged : List.of(
                json.replaceFirst(",4020,", ",4021,"),
                json.replaceFirst(",4020,", ",\"4020\","),
                json.replace("u20", "u19"),
                json.replaceFirst("rows ", "rows 1"),
                json.replace("segments ", "segments 1"))) {
            Files.writeString(proof, forged);
            assertThat(script(proof).text()).startsWith("FAILED");
        }
    }

    @Test
    void aProofPassesOnlyByTheCheckpointThatItWasMadeAgainst() throws IOException, InterruptedException {
        pool.run(20);
        Path proof = root.resolve("proof.json");
        succeed("prove", "--pool=p01", "--unit=u20", "--out", proof);
        assertThat(script(proof).text()).startsWith("FAILED").contains("does not vouch for it", "--as-of");

        succeed("prove", "--pool=p01", "--unit=u20", "--checkpoint", checkpoint, "--out", proof);
        String kept = Files.readString(checkpoint);
        Files.writeString(checkpoint, "\uFEFF" + kept.replace("\n", "\r\n"));
        assertThat(script(proof).status()).isZero();

        Files.writeString(checkpoint, kept.replaceFirst("head \\w+", "head " + "0".repeat(64)));
        assertThat(script(proof).text()).startsWith("FAILED").contains("kept.txt is altered");
    }

    @Test
    void aNameThatSelectsNothingIsNoSilentEmptyTable() {
        Path rows = root.resolve("rows.csv");
        assertThat(desk.run("query", "commands", "--pool=p01", "--unit=U4", "--out", rows)
                        .text())
                .contains("no row", "--unit U4");
        assertThat(desk.run("query", "commands", "--pool=p01", "--unit=u4", "--out", rows)
                        .text())
                .isEmpty();
    }

    @Test
    void mistakesAreNamed() {
        assertThat(desk.run("query", "epoch", "--pool=p01", "--epoch=999").text())
                .contains("has no epoch 999");
        assertThat(desk.run("query", "commands", "--pool=p01", "--from=yesterday")
                        .text())
                .contains("from is 'yesterday'");
        assertThat(desk.run("query", "commands", "--pool=../p01").text()).contains("cannot name a pool");
        assertThat(desk.run("query", "commands", "--pool=p01", "--as-of=99").text())
                .contains("as_of is '99'");
        assertThat(desk.run("prove", "--pool=p01", "--unit=nobody").text()).contains("has the unit 'nobody'");
        assertThat(desk.run("export", "--pool=p01", "--out", root).text()).contains("exists already");
        assertThat(desk.run("statement", "--pool=p01", "--day=2027-02-30", "--out", root)
                        .text())
                .contains("day is '2027-02-30'");
        assertThat(Desk.offline("verify", root.resolve("nowhere")).text()).contains("holds no segments");
    }

    private Desk.Run script(Path proof) throws IOException, InterruptedException {
        return Desk.verifyProof(proof, checkpoint);
    }

    private void edit(Path table, List<String> good, Consumer<List<String>> change, String finding) throws IOException {
        var lines = new ArrayList<>(good);
        change.accept(lines);
        Files.write(table, lines);
        expectFailure(table.resolveSibling(""), "settlement.csv " + finding);
    }

    private SegmentFolder backUp() {
        succeed("backup", root.resolve("backup"));
        return new SegmentFolder(root.resolve("backup/p01"));
    }

    private void succeed(Object... arguments) {
        Desk.Run run = desk.run(arguments);
        assertThat(run.status()).as(run.text()).isZero();
    }

    private Desk.Run verify(Path folder) {
        return Desk.offline("verify", folder, "--checkpoint", checkpoint);
    }

    private void expectFailure(Path folder, String finding) {
        Desk.Run run = verify(folder);
        assertThat(run.text()).contains(finding);
        assertThat(run.status()).isEqualTo(1);
    }
}
