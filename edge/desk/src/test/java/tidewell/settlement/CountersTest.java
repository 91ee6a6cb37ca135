package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static tidewell.settlement.Document.OWNERS;
import static tidewell.settlement.Document.STATEMENT;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.Counted;
import tidewell.settlement.segment.Block;
import tidewell.settlement.segment.Draft;
import tidewell.settlement.segment.Segment;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.wire.Withholding;

/** What becomes of a record's counters: in the statements, in segments and in proofs. */
@Tag("slow")
class CountersTest {
    private static final int COUNTED = 1;
    private static final int CUT_SHORT = 5;

    /** 2,000 W for 3 s. The clock's low bits wrap within it. */
    private static final Counted FIRST = new Counted(COUNTED, -1_000, 6_400, 400, 0, 0);

    @TempDir
    Path root;

    private Books books() {
        return new Books(root.resolve("nodes"), Books.POOL, "");
    }

    private static void expectJoules(Books books, Document document, String column, double joules) {
        assertThat(books.sum(document, column) * 3.6e6).as(column).isCloseTo(joules, within(4.0));
    }

    /** The second record, of 1,000 W for 2 s, has the fall after the first. It ends with its unit's power. */
    private static Books twoRecords(Books books, int secondAtMillis, boolean sealsBetween) {
        books.command(1, 0, 3_000, 2_000);
        if (sealsBetween) {
            books.replicas.sealAll();
        }
        books.report(0, 1, 2_000, 3_000, true, FIRST);
        books.command(2, secondAtMillis, 10_000, 1_000);
        books.report(0, 2, 1_000, 2_000, false, new Counted(CUT_SHORT, secondAtMillis - 1_000, 2_000, 0, 1_537, 100));
        return books;
    }

    @ParameterizedTest
    @CsvSource({"5000, false", "5000, true", "400000, true"})
    void anOwnerIsPaidTheCountersAndThePoolTheirSum(int secondAtMillis, boolean sealed) {
        Books books = twoRecords(books(), secondAtMillis, sealed);
        if (sealed) {
            books.replicas.sealAll();
        }

        expectJoules(books, OWNERS, "delivered_up_kwh", 6_400 + 1_537 + 2_000);
        expectJoules(books, OWNERS, "delivered_down_kwh", 400 + 100);
        double poolDownJoules = books.sum(STATEMENT, "delivered_down_kwh") * 3.6e6;
        expectJoules(books, STATEMENT, "delivered_up_kwh", 9_937 - 500 + poolDownJoules);
        for (Document document : List.of(OWNERS, STATEMENT)) {
            assertThat(books.sum(document, "modelled_kwh")).isZero();
            assertThat(books.sum(document, "doubtful_counters")).isZero();
        }
    }

    /** The command between them never came, but for all that the rows show it might have replaced the first. */
    @Test
    void aFallBeforeARebootIsPaidByTheNextRecord() {
        Books books = books();
        books.command(1, 0, 10_000, 2_000);
        books.report(0, 1, 2_000, 3_000, true, FIRST);
        books.command(2, 3_200, 10_000, 2_000);
        books.command(3, 20_000, 10_000, 1_000);
        books.report(0, 3, 1_000, 2_000, true, new Counted(CUT_SHORT, 77, 2_000, 0, 1_537, 100));

        expectJoules(books, OWNERS, "delivered_up_kwh", 6_400 + 1_537 + 2_000);
        double poolDownJoules = books.sum(STATEMENT, "delivered_down_kwh") * 3.6e6;
        expectJoules(books, STATEMENT, "delivered_up_kwh", 9_937 - 500 + poolDownJoules);
        assertThat(books.sum(STATEMENT, "modelled_kwh")).isZero();
    }

    @Test
    void aFallThatNoCounterHasShownIsModelledAndSaidToBe() {
        Books books = books();
        books.command(1, 0, 3_000, 2_000);
        books.report(0, 1, 2_000, 3_000, true, FIRST);
        // It came too late, and only a later record could show that.
        books.command(2, 2_000, 3_000, 2_000);

        double modelledJoules = books.sum(STATEMENT, "modelled_kwh") * 3.6e6;
        assertThat(modelledJoules).isBetween(1_000.0, 2_000.0);
        expectJoules(books, OWNERS, "delivered_up_kwh", 6_400 + modelledJoules);
    }

    @ParameterizedTest
    @CsvSource({
        "bridged and stuck halfway, 7, 3000, 0, 0",
        "reset, 5, 0, 0, 0",
        "stuck halfway, 5, 3000, 0, 0",
        "jumped both ways, 5, 906000, 900000, 0",
        "wrapped, 5, -1, -6001, 0",
        "jumped in the fall, 5, 6000, 0, 900000"
    })
    void countersThatFailAreMarkedAndTheMeanIsPaid(String fault, int marks, int up, int down, int fall) {
        Books books = books();
        books.command(1, 0, 10_000, 2_000);
        books.report(0, 1, 2_000, 3_000, true, new Counted(marks, 0, up, down, fall, 0));

        for (Document document : List.of(OWNERS, STATEMENT)) {
            assertThat(books.sum(document, "doubtful_counters")).as(fault).isOne();
            expectJoules(books, document, "delivered_up_kwh", 6_000);
            expectJoules(books, document, "delivered_down_kwh", 0);
            expectJoules(books, document, "modelled_kwh", 6_000);
        }
    }

    /** Their mean is of the same readings, and has lost what went both ways. */
    @Test
    void bridgedCountersAreMarkedAndPaid() {
        Books books = books();
        books.command(1, 0, 10_000, 2_000);
        books.report(0, 1, 2_000, 3_000, true, new Counted(CUT_SHORT | 2, 0, 6_400, 400, 0, 0));

        expectJoules(books, OWNERS, "delivered_up_kwh", 6_400);
        expectJoules(books, OWNERS, "delivered_down_kwh", 400);
        double poolDownJoules = books.sum(STATEMENT, "delivered_down_kwh") * 3.6e6;
        expectJoules(books, STATEMENT, "delivered_up_kwh", 6_000 + poolDownJoules);
        for (Document document : List.of(OWNERS, STATEMENT)) {
            assertThat(books.sum(document, "doubtful_counters")).isOne();
            expectJoules(books, document, "modelled_kwh", 0);
        }
    }

    /** The ratings would allow this fall in ten seconds, and the unit's clock says that it had an hour. */
    @ParameterizedTest
    @ValueSource(ints = {2_100, 3_600_000})
    void aFallIsHeldToTheTimeThatThereWas(int clockMillis) {
        Books books = books();
        books.command(1, 0, 3_000, 2_000);
        books.report(0, 1, 2_000, 3_000, true, FIRST);
        books.command(2, 3_100, 10_000, 1_000);
        books.report(0, 2, 1_000, 2_000, false, new Counted(CUT_SHORT, clockMillis, 2_000, 0, 200_000, 0));

        assertThat(books.sum(OWNERS, "delivered_up_kwh") * 3.6e6).isBetween(8_398.0, 10_000.0);
        assertThat(books.sum(OWNERS, "modelled_kwh") * 3.6e6).isLessThan(1_600);
    }

    private static SegmentFile sealed(Books books) throws IOException {
        books.replicas.sealAll();
        return books.replicas.folder(0).open(books.replicas.view(0).head().number());
    }

    @Test
    void theyAreLeftOutOfACutThatTheReleaseBeforeLogged() throws IOException {
        Books books = books();
        books.replicas.cutsWithoutTerms = true;
        SegmentFile file = sealed(twoRecords(books, 5_000, false));

        assertThat(file.contents().getFormat()).isEqualTo(Segment.FORMAT);
        assertThat(file.block(0).counters().isEmpty()).isTrue();
        assertThat(file.block(0).deliveredWatts()).containsExactly(2_000, 1_000);
    }

    @Test
    void anAlteredCounterIsFoundWithOrWithoutTheOwners() throws IOException {
        SegmentFile file = sealed(twoRecords(books(), 5_000, false));
        file.checkHashes();
        assertThat(file.contents().getFormat()).isEqualTo(Segment.COUNTED_FORMAT);

        Block block = file.block(0);
        block.counters().set(0, new Counted(COUNTED, -1_000, 7_400, 1_400, 0, 0));
        var names = file.names(0);
        var draft = new Draft(file.contents(), file.revisions(), file.evidence(), _ -> names, List.of(block));
        var forged = new SegmentFile(ByteString.copyFrom(SegmentFile.encode(file.link(), draft)), 1);
        var withheld = new SegmentFile(ByteString.copyFrom(forged.withoutOwners(Withholding.getDefaultInstance())), 1);

        assertThatThrownBy(forged::checkHashes).hasMessageContaining("is altered");
        assertThatThrownBy(withheld::checkHashes).hasMessageContaining("is altered");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDoubtIsSealedExportedAndProved(boolean late) throws Exception {
        Books books = books();
        for (int epoch = 1; epoch <= 4; epoch++) {
            books.command(epoch, 3_000L * epoch, 3_000, 2_000);
        }
        if (late) {
            books.replicas.sealAll();
        }
        books.report(0, 1, 2_000, 3_000, true, FIRST);
        books.report(0, 2, 2_000, 3_000, false, FIRST.stating(777));
        books.report(0, 3, 2_000, 3_000, false, new Counted(COUNTED | 2, 0, 6_000, 0, 0, 0));
        books.report(0, 4, 2_000, 3_000);
        SegmentFile file = sealed(books);
        file.checkHashes();

        assertThat(file.contents().getFormat()).isEqualTo(Segment.SERIES_FORMAT);
        assertThat(books.rows(Document.COMMANDS))
                .extracting(row -> row.get("doubt_j"))
                .containsExactly("0", "777", "", "");
        Path proof = root.resolve("proof.json");
        Path checkpoint = root.resolve("checkpoint.txt");
        try (var desk = new Desk(books.replicas)) {
            desk.run("checkpoint", "--pool=p01", "--out", checkpoint);
            desk.run("prove", "--pool=p01", "--unit=u0", "--out", proof);
        }
        assertThat(Desk.verifyProof(proof, checkpoint).text()).contains("ok: 4 commands");
        Files.writeString(proof, Files.readString(proof).replace(",777]", ",0]"));
        assertThat(Desk.verifyProof(proof, checkpoint).text()).contains("FAILED: the counters");
    }

    @Test
    void aRevisionIsExportedWithItsUnknownPower() {
        Books books = books();
        books.revise(Books.epoch(1, 0).setUnknownW(12_500));
        books.replicas.sealAll();

        assertThat(books.sum(Document.REVISIONS, "unknown_kw")).isEqualTo(12.5);
    }

    @Test
    void aProofCoversThemAndHoldsForAVerifierThatKnowsNone() throws Exception {
        Books books = twoRecords(books(), 5_000, true);
        Path proof = root.resolve("proof.json");
        Path checkpoint = root.resolve("checkpoint.txt");
        try (var desk = new Desk(books.replicas)) {
            desk.run("checkpoint", "--pool=p01", "--out", checkpoint);
            desk.run("prove", "--pool=p01", "--unit=u0", "--out", proof);
        }
        String text = Files.readString(proof);
        assertThat(text).contains(",6400,400,", ",1537,100]");
        assertThat(Desk.verifyProof(proof, checkpoint).text()).contains("ok: 2 commands");

        Files.writeString(proof, text.replace("\"counters\"", "\"unknown\""));
        assertThat(Desk.verifyProof(proof, checkpoint).text()).contains("ok: 2 commands");
        Files.writeString(proof, text.replace(",1537,100]", ",1538,100]"));
        assertThat(Desk.verifyProof(proof, checkpoint).text()).contains("FAILED: the counters");
    }
}
