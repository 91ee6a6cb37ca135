package tidewell.settlement;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import tidewell.protocol.Pools;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Deliveries;
import tidewell.protocol.log.Enrolment;
import tidewell.protocol.log.Entry;
import tidewell.settlement.ledger.CutRule;
import tidewell.settlement.ledger.LedgerView;
import tidewell.settlement.ledger.PoolLedger;
import tidewell.settlement.query.LogRecord;
import tidewell.settlement.query.PoolRecord;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.settlement.series.QuarterSettling;
import tidewell.testkit.SteadyLog;
import tidewell.testkit.VirtualTime;

/**
 * Times a day's series of a made-up pool, just as that day ends. The arguments are a new folder, the units that are
 * enrolled, those of them that have rows, and the seconds in a segment. The command is in journal/decisions/series.md.
 */
public final class SeriesFigures {
    private static final long MIDNIGHT_MICROS = Replicas.START_MICROS - 8 * 3_600_000_000L;
    private static final int REVISIONS_PER_EPOCH = 10;

    private final VirtualTime time = new VirtualTime(MIDNIGHT_MICROS);
    private final Random random = new Random(1);
    private final PoolLedger ledger;

    private SeriesFigures(Path folder, int units, int segmentSeconds) {
        var rule = new CutRule(12_000, 12_000 + segmentSeconds * 1_000L, Integer.MAX_VALUE);
        ledger = new PoolLedger(new PoolLedger.Surroundings(
                Replicas.POOL,
                0,
                new SegmentFolder(folder.resolve(Replicas.POOL)),
                Duration.ZERO,
                rule,
                time,
                time,
                (_, _) -> {},
                time,
                () -> false));
        ledger.start(new SteadyLog(0, List.of(0), _ -> {}));
        var enrolment = Enrolment.newBuilder().setSettings(Pools.defaults(Replicas.POOL, 100_000_000));
        IntStream.range(0, units).forEach(slot -> enrolment.addUnits(Books.unit(slot, "")));
        commit(Entry.newBuilder().setEnrolment(enrolment));
    }

    public static void main(String[] arguments) throws IOException {
        var pool = new SeriesFigures(
                Path.of(arguments[0]), Integer.parseInt(arguments[1]), Integer.parseInt(arguments[3]));
        for (int epoch = 1; epoch <= 43_200; epoch++) {
            pool.pass(epoch, Integer.parseInt(arguments[2]));
        }
        for (int run = 0; run < 5; run++) {
            long startNanos = System.nanoTime();
            Document.SERIES.write(
                    pool.record(), Question.EVERYTHING.with("day", "2027-01-15"), OutputStream.nullOutputStream());
            System.out.printf("%.2f s%n", (double) (System.nanoTime() - startNanos) / 1e9);
        }
    }

    private void pass(int epoch, int commanded) throws IOException {
        int watts = random.nextInt(5_000);
        var records = Deliveries.newBuilder();
        for (int number = 0; number < REVISIONS_PER_EPOCH; number++) {
            var revision = Allocation.newBuilder()
                    .setEpoch(epoch)
                    .setRevision(number)
                    .setTargetW(watts * 20_000L)
                    .setDueUs(MIDNIGHT_MICROS + (epoch - 1) * 2_000_000L)
                    .setProposedUs(time.wallMicros());
            for (int slot = 0; number == 0 && slot < commanded; slot++) {
                revision.getSetpointsBuilder().addSlots(slot).addWatts(watts).addHoldMs(5_000);
                records.addSlots(slot)
                        .addStamps(Stamp.of(epoch, 0))
                        .addDeliveredW(watts + random.nextInt(50))
                        .addInForceMs(2_000)
                        .addFirstSinceBoot(false);
            }
            if (time.wallMicros() % 1_000_000 == 0) {
                revision.addSecondsBuilder()
                        .setAtS(time.wallSeconds())
                        .setDeliveredW(random.nextInt(100_000_000))
                        .setBaselineW(random.nextInt(100_000_000))
                        .setAvailableUpW(random.nextInt(100_000_000))
                        .setAvailableDownW(random.nextInt(100_000_000));
            }
            commit(Entry.newBuilder().setAllocation(revision));
            time.pass(2_000 / REVISIONS_PER_EPOCH);
        }
        commit(Entry.newBuilder().setDeliveries(records));
        ledger.proposal().ifPresent(step -> commit(Entry.newBuilder().setLedger(step)));
        if (QuarterSettling.ripeUntil(time.wallSeconds()) != QuarterSettling.ripeUntil(time.wallSeconds() - 2)) {
            ledger.file(QuarterSettling.pagesDue(record(), time.wallSeconds()));
        }
    }

    private PoolRecord record() {
        var asked = ledger.view();
        time.pass(0);
        LedgerView view = asked.join().orElseThrow();
        var log = new LogRecord(view, Optional.of(view.tail()));
        return new PoolRecord(log, List.of(), _ -> log);
    }

    private void commit(Entry.Builder made) {
        Entry entry = made.build();
        ledger.record(entry, entry.toByteString());
    }
}
