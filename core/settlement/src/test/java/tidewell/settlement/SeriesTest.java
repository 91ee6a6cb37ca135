package tidewell.settlement;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.common.InputException;
import tidewell.protocol.Counted;
import tidewell.protocol.Shards;
import tidewell.protocol.Timeline;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Declarations;
import tidewell.protocol.log.Second;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Shard;
import tidewell.settlement.ledger.LedgerView;
import tidewell.settlement.query.LogRecord;
import tidewell.settlement.query.PoolRecord;
import tidewell.settlement.query.Times;
import tidewell.settlement.segment.DamageException;
import tidewell.settlement.segment.Draft;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.series.QuarterSettling;
import tidewell.settlement.statement.Edition;
import tidewell.settlement.wire.Names;
import tidewell.settlement.wire.Page;

/** The record of every second. Seconds count from 08:00. */
@Tag("slow")
class SeriesTest {
    private final Path root;
    private Books books;

    SeriesTest(@TempDir Path root) {
        this.root = root;
        books = new Books(root, Books.POOL, "Ada");
    }

    @Test
    void aSecondHasWhatWasAskedShownAndSettled() throws IOException {
        deliver(true);
        assertThat(at(20)).isEqualTo("2027-01-15T08:00:20Z,5,0,-1,4.02,9,8,,,,good");

        assertThat(settleAt(1_080)).isEqualTo(2);
        assertThat(at(20)).isEqualTo("2027-01-15T08:00:20Z,5,0,-1,4.02,9,8,5,4.94,5.06,good");
        assertThat(settleAt(1_980)).isZero();
    }

    @Test
    void aSecondHasTheBaselineThatWasFirstDeclaredForItAndWhatThePoolCouldHold() throws IOException {
        var declared = Declarations.newBuilder().addAtS(second(1)).addWatts(-2_000);
        books.revise(Books.epoch(1, -305_000).setDeclared(declared));
        var revision = Books.epoch(2, 2_000).setDeclared(declared.setWatts(0, 777));
        revision.addSecondsBuilder()
                .setAtS(second(1))
                .setUp(Second.Cover.newBuilder()
                        .setEnergyWh(1_000)
                        .setFirmW(3_000)
                        .setInTimeW(5_000)
                        .setLastingW(7_000))
                .setDown(Second.Cover.newBuilder()
                        .setEnergyWh(2_000)
                        .setFirmW(4_000)
                        .setInTimeW(6_000)
                        .setLastingW(8_000));
        books.revise(revision);
        books.replicas.sealAll();
        assertThat(at(1)).endsWith(",good,-2,1,2,3,4,5,6,7,8");

        settleAt(1_080);
        assertThat(at(1)).endsWith(",good,-2,1,2,3,4,5,6,7,8");
        assertThat(books.rows(Document.SERIES, period(1, 2), Edition.EIGHTH).getFirst())
                .doesNotContainKey("firm_up_kw");
    }

    @Test
    void whatNobodyKnowsIsEmpty() throws IOException {
        deliver(true);
        books.revise(Books.epoch(21, 40_000)
                .addSeconds(Second.newBuilder().setAtS(second(39)).setAnswering(Second.Answering.NONE)));
        settleAt(1_080);

        assertThat(at(38)).matches(".*Z,5,0,,,,,[0-9.,]+,unknown");
        assertThat(at(39)).matches(".*Z,5,0,,,0,0,[0-9.,]+,silent");
        assertThat(at(600)).endsWith("Z,,,,,,,,,,unknown");
        assertThat(rows(Question.EVERYTHING.with("day", "2027-01-14")))
                .hasSize(86_400)
                .allMatch(row -> row.endsWith("Z,,,,,,,,,,unknown"));
    }

    @Test
    void aTargetThatADisputedClockDatedIsMarkedThoughNoUnitWasHeard() throws IOException {
        books.revise(Books.epoch(1, 0).setTargetW(4_000));
        books.revise(Books.epoch(2, 2_000).setTargetW(5_000).setTimeInDoubt(true));
        books.revise(Books.epoch(3, 4_000)
                .setTargetW(6_000)
                .setTimeInDoubt(true)
                .addSeconds(Second.newBuilder().setAtS(second(3)).setAnswering(Second.Answering.NONE)));
        books.revise(Books.epoch(4, 5_000).setTargetW(7_000));
        books.revise(Books.epoch(5, 8_000));
        books.replicas.sealAll();

        assertThat(rows(period(1, 6)))
                .map(row -> row.substring(row.lastIndexOf(',') + 1))
                .containsExactly("unknown", "time_in_doubt", "time_in_doubt", "time_in_doubt", "unknown");
        assertThat(rows(period(0, 8).with("step", 4))).hasSize(2).allMatch(row -> row.endsWith(",time_in_doubt"));
        assertThat(books.rows(Document.SERIES, Question.EVERYTHING, Edition.SEVENTH))
                .map(row -> row.get("quality"))
                .containsOnly("unknown", "silent");
        settleAt(1_080);
        assertThat(rows(period(2, 5))).hasSize(3).allMatch(row -> row.endsWith(",time_in_doubt"));
    }

    @Test
    void itEndsWithItsLastRevisionIfTheTimeThenLeaps() throws IOException {
        books.revise(Books.epoch(1, 0).setTargetW(5_000).setTimeInDoubt(true));
        books.revise(Books.epoch(2, 2_000).setTargetW(6_000).setTimeInDoubt(true));
        books.revise(Books.epoch(3, 420_000).setTargetW(7_000));
        books.replicas.sealAll();

        assertThat(books.rows(Document.SERIES, Question.EVERYTHING, Edition.CURRENT))
                .map(row -> row.get("target_kw"))
                .contains("5", "7")
                .doesNotContain("6");
        assertThat(books.rows(Document.SERIES, Question.EVERYTHING, Edition.EIGHTH))
                .map(row -> row.get("target_kw"))
                .contains("6");
    }

    @Test
    void soIsOneThatIsFilledIntoASealedPage() throws IOException {
        books.enrol(Books.POOL.toBuilder().setKeepTargetMs(3_600_000).build());
        books.revise(Books.epoch(1, 0).setTargetW(5_000).setTimeInDoubt(true));
        settleAt(1_080);
        books.revise(Books.epoch(2, 1_100_000));
        books.replicas.sealAll();

        assertThat(at(600)).contains("Z,5,").endsWith(",time_in_doubt");
    }

    @Test
    void eachSecondOfABatteryWithNoLagIsWithinItsBounds() throws IOException {
        int[] watts = new Random(1).ints(60, -9, 10).map(kw -> kw * 1_000).toArray();
        for (int i = 0; i < watts.length; i++) {
            books.command(i + 1, i * 2_000L, 10_000, watts[i]);
            books.report(
                    0,
                    i + 1,
                    watts[i],
                    2_000,
                    i == 0,
                    new Counted(1, i * 2_000, Math.max(0, 2 * watts[i]), Math.max(0, -2 * watts[i]), 0, 0));
        }
        settleAt(1_080);

        var rows = books.rows(Document.SERIES, period(0, 2 * watts.length));
        for (int second = 0; second < rows.size(); second++) {
            assertThat(watts[second / 2] / 1e3)
                    .as("%s", rows.get(second))
                    .isBetween(
                            Double.parseDouble(rows.get(second).getOrDefault("settled_kw_low", "")),
                            Double.parseDouble(rows.get(second).getOrDefault("settled_kw_high", "")));
        }
    }

    @Test
    void aStepHasMeansAndNoFigureThatOneOfItsSecondsLacks() throws IOException {
        deliver(true);
        assertThat(rows(period(11, 40).with("step", 10)))
                .containsExactly(
                        "2027-01-15T08:00:20Z,5,0,-1,4.024,9,8,,,,good", "2027-01-15T08:00:30Z,5,,,,,,,,,unknown");
        assertThat(rows(Question.EVERYTHING)).hasSize(39);
    }

    @Test
    void aSettledDayIsReadWithoutItsRows() throws IOException {
        deliver(true);
        books.replicas.sealAll();
        books.revise(Books.epoch(21, 7_200_000));
        books.replicas.sealAll();
        Question day = Question.EVERYTHING.with("day", "2027-01-15");
        settleAt(9_000);
        books.replicas.restart(2);
        List<String> before = rows(day);

        Path file = books.replicas.folder(2).file(1);
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length - 2] ^= 1;
        Files.write(file, bytes);

        assertThat(rows(day)).isEqualTo(before).contains("2027-01-15T08:00:20Z,5,0,-1,4.02,9,8,5,4.94,5.06,good");
        var out = new ByteArrayOutputStream();
        assertThatThrownBy(() -> Document.SERIES.write(record(), day.with("resettle", true), out))
                .isInstanceOf(DamageException.class);
        assertThat(out.size()).as("written before the failure").isZero();
    }

    @Test
    void aQuarterThatNeverGotAPageIsSettledFromItsRows() throws IOException {
        deliver(true);
        books.revise(Books.epoch(21, 7_200_000));
        assertThat(at(20)).endsWith(",5,4.94,5.06,good");
    }

    @Test
    void lateRecordsAreSettledAgainAndTheEarlierAnswerStays() throws IOException {
        deliver(false);
        settleAt(1_080);
        long first = books.replicas.view(2).head().number();
        String unheard = at(20);
        assertThat(unheard).contains(",9,8,0,0,");
        assertThat(Double.parseDouble(unheard.split(",", -1)[9])).isGreaterThanOrEqualTo(5);

        IntStream.rangeClosed(1, 20).forEach(epoch -> books.report(0, epoch, 5_000, 2_000));
        assertThat(rows(period(20, 21).with("resettle", true)).getFirst()).endsWith(",5,4.94,5.06,good");
        assertThat(settleAt(1_980)).isZero();
        assertThat(settleAt(3_780)).isOne();

        assertThat(at(20)).endsWith(",5,4.94,5.06,good");
        assertThat(settleAt(60_000)).isLessThanOrEqualTo(1);
        var out = new ByteArrayOutputStream();
        var then = LogRecord.sealed(books.replicas.view(2).asOf(first));
        Document.SERIES.write(new PoolRecord(then, List.of(), _ -> then), period(20, 21), out);
        assertThat(out.toString(UTF_8)).contains(unheard);
    }

    @Test
    void aTargetThatOutlastsAnOutageIsStillAskedFor() throws IOException {
        var keeping = Books.POOL.toBuilder().setKeepTargetMs(3_000_000).build();
        books.enrol(keeping);
        books.revise(
                Timeline.complete(Books.epoch(1, 0).setTargetW(5_000).build(), keeping, Allocation.getDefaultInstance())
                        .toBuilder());
        books.revise(Books.epoch(2, 3_400_000));
        settleAt(4_000);

        assertThat(at(2_000)).endsWith("Z,5,,,,,,,,,unknown");
        assertThat(at(3_100)).endsWith("Z,,,,,,,,,,unknown");
    }

    @Test
    void unitsBeyondOnePassAllCount() throws IOException {
        int units = 8_200;
        books = new Books(
                root.resolve("large"),
                Books.POOL,
                Collections.nCopies(units, "").toArray(String[]::new));
        books.command(1, 0, 10_000, IntStream.generate(() -> 1_000).limit(units).toArray());
        IntStream.range(0, units).forEach(slot -> books.report(slot, 1, 1_000, 10_000));
        assertThat(rows(period(5, 6).with("resettle", true)).getFirst()).contains(",8200,8194.566,8205.434,");
    }

    @Test
    void shardsThatAreSettledSideBySideGiveTheSamePage() throws IOException {
        deliver(true);
        var shards = new TreeMap<String, LogRecord>();
        for (int number = 0; number < 3; number++) {
            var settings = Books.POOL.toBuilder()
                    .setName(Shards.group(Replicas.POOL, number))
                    .setShard(Shard.newBuilder().setNumber(number).setModulus(1));
            Books shard = books.addShard(root, settings.build(), "Ash");
            shard.command(1, 15_000, 10_000, 1_000);
            if (number != 1) {
                shard.report(0, 1, 1_000, 10_000);
            }
            shard.replicas.sealAll();
            shards.put(settings.getName(), LogRecord.sealed(shard.replicas.view(2)));
        }
        var whole = new PoolRecord(
                record().own(), List.copyOf(shards.keySet()), name -> Objects.requireNonNull(shards.get(name)));

        List<Page> pages = QuarterSettling.pagesDue(whole, second(1_080), 2);

        assertThat(pages)
                .isEqualTo(QuarterSettling.pagesDue(whole, second(1_080), 1))
                .isNotEqualTo(QuarterSettling.pagesDue(record(), second(1_080)));
        assertThat(pages.getFirst().hasAgainS()).isTrue();
    }

    @Test
    void aForgedPageFailsItsHash() throws IOException {
        deliver(true);
        settleAt(1_080);
        SegmentFile sealed = books.replicas.folder(2).open(1);
        var contents = sealed.contents().toBuilder();
        contents.getPagesBuilder(0).getColumnsBuilder(3).setChanges(20, 2_001);
        Names names = sealed.names(0);
        var forged = new Draft(
                contents.build(), sealed.revisions(), sealed.evidence(), _ -> names, List.of(sealed.block(0)));
        books.replicas.folder(2).write(1, SegmentFile.encode(sealed.link(), forged));

        assertThatThrownBy(books.replicas.folder(2).open(1)::checkHashes).hasMessageContaining("is altered");
    }

    @Test
    void aWrongQuestionIsRefused() {
        assertThatThrownBy(() -> rows(period(0, 1).with("step", 3)))
                .isInstanceOf(InputException.class)
                .hasMessageContaining("1, 2, 4 or 10");
        assertThatThrownBy(() -> rows(period(0, 1).with("resettle", "yes"))).hasMessageContaining("true or false");
        assertThatThrownBy(() -> rows(period(-40_000_000, 0))).hasMessageContaining("400 days at most");
    }

    /** 5 kW for 40 s. The live figure rises by a watt a second. */
    private void deliver(boolean reported) {
        for (int epoch = 1; epoch <= 20; epoch++) {
            int now = 2 * (epoch - 1);
            var revision = Books.epoch(epoch, now * 1_000L)
                    .setTargetW(5_000)
                    .setSetpoints(
                            Setpoints.newBuilder().addSlots(0).addWatts(5_000).addHoldMs(5_000));
            for (int t = Math.max(0, now - 2); t < now; t++) {
                revision.addSecondsBuilder()
                        .setAtS(second(t))
                        .setDeliveredW(4_000L + t)
                        .setBaselineW(-1_000)
                        .setAvailableUpW(9_000)
                        .setAvailableDownW(8_000);
            }
            books.revise(revision);
            if (reported) {
                books.report(0, epoch, 5_000, 2_000);
            }
        }
    }

    /** Gives the number of pages. */
    private int settleAt(int seconds) throws IOException {
        List<Page> pages = QuarterSettling.pagesDue(record(), second(seconds));
        books.replicas.ledger(0).file(pages);
        books.replicas.sealAll();
        return pages.size();
    }

    private PoolRecord record() {
        books.replicas.pass(500);
        LedgerView view = books.replicas.view(2);
        var log = new LogRecord(view, Optional.of(view.tail()));
        return new PoolRecord(log, List.of(), _ -> log);
    }

    private static long second(int seconds) {
        return Replicas.START_MICROS / 1_000_000 + seconds;
    }

    private static Question period(int from, int to) {
        return Question.EVERYTHING
                .with("from", Times.text(second(from) * 1_000_000))
                .with("to", Times.text(second(to) * 1_000_000));
    }

    private String at(int second) throws IOException {
        return rows(period(second, second + 1)).getFirst();
    }

    /** Without the nine columns after the quality, if all of them are empty. */
    private List<String> rows(Question question) throws IOException {
        var out = new ByteArrayOutputStream();
        Document.SERIES.write(record(), question, out);
        return out.toString(UTF_8)
                .lines()
                .skip(1)
                .map(row -> row.replaceFirst(",{9}$", ""))
                .toList();
    }
}
