package tidewell.settlement.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.log.Entry;
import tidewell.settlement.export.CsvExport;
import tidewell.settlement.proof.ChainAudit;
import tidewell.settlement.proof.PoolAudit;
import tidewell.settlement.query.Scan;
import tidewell.settlement.query.Selection;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.Hash;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.settlement.statement.Edition;
import tidewell.settlement.wire.Bookkeeping;

/**
 * Files that released builds wrote. Never write them anew: if a test here fails, a stored format has changed and needs
 * a new version. The segments are from drills of 120 units.
 */
class GoldenTest {
    private static final Path GOLDEN = Path.of("src/test/resources/golden");

    /** The digests are of what the releases themselves gave for `query commands`. */
    @ParameterizedTest
    @CsvSource({
        "0.1.0, 69bebc6f27a1d14557967f975d254231df41b8d285614da6ad3f4eced0a17a68",
        "0.3.0, 38ad0b4e9b6ddf2d16a4bec7c3043f690251af83121130ad0b7d395397f04b2b"
    })
    void aReleasesSegmentGivesTheRowsThatItGave(String release, String digest) throws IOException {
        assertThat(PoolAudit.check(folder(release), List.of(), new ChainAudit.Scope.Archive())
                        .getFirst()
                        .rows())
                .isGreaterThan(4_000);
        assertThat(Hash.of(commands(release))).hasToString(digest);
    }

    @Test
    void rowsFromBeforeTheFirstReleaseAreRefusedAndNotCalledAltered() {
        for (ThrowingCallable reading : List.<ThrowingCallable>of(
                () -> commands("unreleased"),
                () -> PoolAudit.check(folder("unreleased"), List.of(), new ChainAudit.Scope.Archive()))) {
            assertThatThrownBy(reading)
                    .hasMessageContaining("from before release 0.1.0")
                    .hasMessageNotContaining("altered");
        }
    }

    /**
     * During an upgrade, replicas of both releases must seal the same segments. The log ends with messages that have
     * every field of that release set, since dropping one from log.proto would change their hash.
     */
    @ParameterizedTest
    @ValueSource(strings = {"0.3.0"})
    void aReleasesLogGivesTheSealsThatItGave(String release) throws IOException {
        var book = new LedgerBook("p01");
        try (InputStream in = Files.newInputStream(GOLDEN.resolve(release + ".entries"))) {
            for (Entry entry = Entry.parseDelimitedFrom(in); entry != null; entry = Entry.parseDelimitedFrom(in)) {
                Bookkeeping step = Bookkeeping.parseFrom(entry.getLedger());
                if (step.hasSeal()) {
                    LedgerBook.Pending pending = book.pending().orElseThrow();
                    assertThat(book.tailAt(pending).build(pending.cut()).seal()).isEqualTo(step.getSeal());
                }
                book.apply(entry, entry.toByteString(), 0);
            }
        }
        assertThat(book.head().number()).isEqualTo(5);
    }

    private static SegmentFolder folder(String release) {
        return new SegmentFolder(GOLDEN.resolve(release).resolve("p01"));
    }

    private static byte[] commands(String release) throws IOException {
        var out = new ByteArrayOutputStream();
        CsvExport.commands(
                new Scan(Chain.in(folder(release)), Optional.empty(), Selection.ALL),
                CsvExport.Rows.ALL,
                Edition.SECOND,
                out);
        return out.toByteArray();
    }
}
