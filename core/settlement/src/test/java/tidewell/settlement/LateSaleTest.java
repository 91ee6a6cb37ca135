package tidewell.settlement;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.protocol.Owners;
import tidewell.protocol.log.Enrolment;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Taking;
import tidewell.protocol.log.Unit;
import tidewell.settlement.proof.Checkpoint;
import tidewell.settlement.proof.UnitProof;
import tidewell.settlement.query.LogRecord;
import tidewell.settlement.query.PoolRecord;
import tidewell.settlement.query.Selection;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.Signatures;
import tidewell.testkit.ExpectedToFail;

/** A pool that was cut off takes a change of owner late. It counts from then, whether or not the rows before are sealed. */
class LateSaleTest {
    private static final Unit ASHS = Books.unit(0, "Ash");

    private Books books;

    @BeforeEach
    void enrol(@TempDir Path root) {
        books = new Books(root, Books.POOL, "Ash");
    }

    @Test
    void aSaleTakesNoEarlierCommandFromTheSellerNorDoesALaterChange() {
        Unit sold = soldAt(1);
        commandAt(2);
        take(sold, 3);
        commandAt(4);
        take(sold.toBuilder().setChargeW(9_000).build(), 5);
        commandAt(6);

        assertOwners("Ash", "Birch", "Birch");
    }

    @Test
    void aPlannedSaleThatComesInTimeKeepsItsTime() {
        take(soldAt(3), 1);
        commandAt(2);
        commandAt(4);

        assertOwners("Ash", "Birch");
    }

    @Test
    void oneThatIsCalledOffTooLateHoldsUntilThen() {
        take(soldAt(3), 1);
        commandAt(2);
        commandAt(4);
        take(ASHS, 5);
        commandAt(6);

        assertOwners("Ash", "Birch", "Ash");
    }

    private static Unit soldAt(int second) {
        return Owners.handOver(ASHS, "Birch", Books.micros(second * 1_000L), Books.micros(0));
    }

    private void commandAt(int second) {
        books.command(second, second * 1_000L, 4_000, 1_000);
    }

    private void take(Unit unit, int second) {
        books.replicas.commit(Entry.newBuilder()
                .setEnrolment(Enrolment.newBuilder()
                        .setSettings(Books.POOL)
                        .addUnits(unit)
                        .setTaking(Taking.newBuilder().setAtUs(Books.micros(second * 1_000L))))
                .build());
    }

    private void assertOwners(String... owners) {
        List<?> unsealed = books.rows(Document.COMMANDS);
        books.replicas.sealAll();

        assertThat(books.rows(Document.COMMANDS))
                .isEqualTo(unsealed)
                .map(row -> row.get("owner"))
                .containsExactly(owners);
    }

    @Test
    @ExpectedToFail("X301")
    void theProofOfAPeriodBeforeASaleNamesTheSeller() throws IOException {
        take(soldAt(3), 1);
        commandAt(2);
        commandAt(4);
        books.replicas.sealAll();
        Chain chain = books.replicas.view(2);
        var proof = new ByteArrayOutputStream();

        UnitProof.write(
                new PoolRecord(LogRecord.sealed(chain), List.of(), _ -> LogRecord.sealed(chain)),
                Selection.period(Books.micros(0), Books.micros(3_000)).ofUnit("u0"),
                Checkpoint.sign(chain, List.of(), Signatures.newKey()),
                proof);

        assertThat(proof.toString(UTF_8)).contains("\"Ash\"").doesNotContain("Birch");
    }
}
