package tidewell.settlement;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import tidewell.protocol.Clock;
import tidewell.protocol.Counted;
import tidewell.protocol.StepFunction;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Change;
import tidewell.protocol.log.Enrolment;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Order;
import tidewell.protocol.log.Phase;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Unit;
import tidewell.settlement.ledger.CutRule;
import tidewell.settlement.ledger.LedgerView;
import tidewell.settlement.query.LogRecord;
import tidewell.settlement.query.PoolRecord;
import tidewell.settlement.series.QuarterSettling;
import tidewell.settlement.wire.Restoration;

/**
 * Plays a pool's coordinator, desk and one ideal battery to real ledgers, and keeps its own account of each second.
 * Seconds count from {@link Replicas#START_MICROS}.
 */
final class WeeksOfAPool {
    static final int DAY = 86_400;
    static final int QUARTER = 900;
    static final Duration RETENTION = Duration.ofDays(7);

    private static final int HOUR = 3_600;
    private static final int FIRST_MIDNIGHT = 16 * HOUR;
    private static final int PERIOD = 2;

    /** Something that changes in steps, from zero. */
    static final class Course {
        private final NavigableMap<Integer, Integer> steps = new TreeMap<>();

        Course() {
            steps.put(Integer.MIN_VALUE, 0);
        }

        int at(int second) {
            return steps.floorEntry(second).getValue();
        }

        private void set(int from, int until, int value) {
            steps.put(until, at(until));
            steps.subMap(from, until).clear();
            steps.put(from, value);
        }
    }

    final Course tradedWatts = new Course();
    final Course askedWatts = new Course();
    final Course deliveredWatts = new Course();
    final Course stopped = new Course();
    final Set<Integer> quartersWithLateRecords = new HashSet<>();

    Books books;
    int now;
    int lastRevised;

    private final Path root;
    private final SplittableRandom random;
    private final PoolSettings.Builder settings =
            Books.POOL.toBuilder().setScheduleRampMs(0).setKeepTargetMs(2 * HOUR * 1_000);

    private long epoch;
    private long version;
    private int orders;
    private int slot;
    private String owner = "Ada";
    private final List<Runnable> lateRecords = new ArrayList<>();

    /** When the first command was made whose record is still on its way, or far in the future. */
    int awaitedSince = Integer.MAX_VALUE;

    WeeksOfAPool(Path root, int seed) {
        this.root = root;
        random = new SplittableRandom(seed);
        books = newCluster();
        enrol();
        work();
    }

    /** It ends with the pool at work. */
    void liveOneEpisode(int number) throws IOException {
        switch (number % 6) {
            case 0 -> rest(random.nextInt(HOUR, 3 * DAY));
            case 1 -> stop();
            case 2 -> outageOverMidnight();
            case 3 -> restore();
            case 4 -> move();
            default ->
                change(pool -> pool.setKeepTargetMs(random.nextInt(1, 5) * HOUR * 1_000)
                        .setBandPct(random.nextInt(2, 6)));
        }
        work();
    }

    private Books newCluster() {
        var replicas = new Replicas(root.resolve("from" + now), CutRule.DEFAULT, RETENTION);
        replicas.wallTrust = Clock.Trust.CONFIRMED;
        replicas.time.skip(now * 1_000L);
        return new Books(replicas);
    }

    /** Some targets, of which the last is zero. Half of the time, the last records come only with the next work. */
    private void work() {
        lateRecords.forEach(Runnable::run);
        lateRecords.clear();
        awaitedSince = Integer.MAX_VALUE;
        skip(Math.floorMod(100 - now, QUARTER));
        int withheld = random.nextInt(1, 9);
        for (int i = 0; i <= 5; i++) {
            int watts = i == 5 ? 0 : random.nextInt(1, 6) * 1_000;
            int setpoint = watts + tradedWatts.at(now);
            books.revise(target(watts)
                    .setSetpoints(Setpoints.newBuilder()
                            .addSlots(slot)
                            .addWatts(setpoint)
                            .addHoldMs(PERIOD * 1_000)));
            deliveredWatts.set(now, now + PERIOD, watts);
            Runnable record = record(slot, epoch, setpoint, i == 0);
            if (i >= withheld) {
                lateRecords.add(record);
                quartersWithLateRecords.add(now - now % QUARTER);
                awaitedSince = Math.min(awaitedSince, now);
            } else {
                record.run();
            }
            pass(PERIOD);
        }
    }

    private Runnable record(int itsSlot, long itsEpoch, int watts, boolean first) {
        var counted = new Counted(1, (int) (now * 1_000L), watts * PERIOD, 0, 0, 0);
        return () -> books.report(itsSlot, itsEpoch, watts, PERIOD * 1_000, first, counted);
    }

    private Allocation.Builder target(int watts) {
        int until = now + settings.getKeepTargetMs() / 1_000;
        askedWatts.set(now, Integer.MAX_VALUE, 0);
        askedWatts.set(now, until, watts);
        return revision()
                .setTargetW(watts)
                .setScheduledW(tradedWatts.at(now))
                .setPhase(phase(until).setFollowedW(watts));
    }

    private Phase.Builder phase(int until) {
        return Phase.newBuilder()
                .setSinceUs(micros(now))
                .setUntilUs(micros(until))
                .setBandW(300)
                .setDeadlineMs(4_000);
    }

    private Allocation.Builder revision() {
        lastRevised = now;
        return Books.epoch(++epoch, now * 1_000L);
    }

    /** The desk goes on trading. */
    private void rest(int seconds) throws IOException {
        for (int end = now + seconds; now < end; ) {
            trade();
            skip(QUARTER + 300);
            settleAndSeal();
            skip(random.nextInt(DAY));
        }
    }

    private void stop() throws IOException {
        int from = now;
        askedWatts.set(now, Integer.MAX_VALUE, 0);
        books.revise(revision()
                .setPhase(phase(now))
                .setOrder(Order.newBuilder()
                        .setKind(Order.Kind.STOP)
                        .setNumber(++orders)
                        .setGivenUs(micros(now))));
        rest(random.nextInt(HOUR, 4 * DAY));
        books.revise(target(0));
        stopped.set(from, now, 1);
        skip(QUARTER);
    }

    /** A target stands through its start, and what was traded just before it is not sealed yet. */
    private void outageOverMidnight() {
        skip(Math.floorMod(FIRST_MIDNIGHT - random.nextInt(60, HOUR) - now, DAY));
        books.revise(target(4_000));
        trade();
        skip(random.nextInt(HOUR, 3 * DAY));
        List.of(0, 1, 2).forEach(books.replicas::restart);
        trade();
    }

    private void restore() throws IOException {
        settleAndSeal();
        Replicas lost = books.replicas;
        skip(random.nextInt(HOUR, DAY));
        books = newCluster();
        epoch += 1_000;
        settings.setLeap(epoch);
        enrol();
        LedgerView saved = lost.view(0);
        for (int node = 0; node < 3; node++) {
            for (long number = 1; number <= saved.head().number(); number++) {
                books.replicas
                        .folder(node)
                        .write(number, Files.readAllBytes(lost.folder(0).file(number)));
            }
        }
        books.replicas
                .ledger(0)
                .carryOn(Restoration.newBuilder()
                        .setLink(saved.head().text())
                        .setTokenBase(epoch)
                        .setEpochBase(epoch)
                        .build());
        pass(5);
    }

    /** The unit gets another slot and owner, and one replica another disk. */
    private void move() throws IOException {
        rest(HOUR);
        slot++;
        owner = "Owner" + slot;
        enrol();
        books.replicas.replaceDisk(2);
        pass(120);
    }

    private void trade() {
        int from = (now / QUARTER + random.nextInt(1, 40)) * QUARTER;
        int until = from + random.nextInt(1, 60) * QUARTER;
        int watts = random.nextInt(5) * 1_000;
        tradedWatts.set(from, until, watts);
        var steps = new StepFunction(settings.getSchedule().getEnergy());
        steps.set(micros(from) / 1_000_000, micros(until) / 1_000_000, watts);
        steps.forgetBefore(micros(now - DAY) / 1_000_000);
        change(pool -> pool.getScheduleBuilder().setEnergy(steps.toSteps()));
    }

    private void change(Consumer<PoolSettings.Builder> edit) {
        edit.accept(settings);
        books.replicas.commit(Entry.newBuilder()
                .setEnrolment(Enrolment.newBuilder()
                        .setSettings(settings)
                        .addChanges(Change.newBuilder().setVersion(++version).setTakenUs(micros(now))))
                .build());
    }

    private void enrol() {
        for (int each = 0; each <= slot; each++) {
            Unit.Standing standing = each < slot ? Unit.Standing.RETIRED : Unit.Standing.ACTIVE;
            books.enrol(
                    settings.build(),
                    Books.unit(each, owner).toBuilder()
                            .setName("u")
                            .setStanding(standing)
                            .build());
        }
    }

    /** Retention then has the time to look at every segment. */
    private void settleAndSeal() throws IOException {
        LedgerView view = books.replicas.view(0);
        var log = new LogRecord(view, Optional.of(view.tail()));
        books.replicas
                .ledger(0)
                .file(QuarterSettling.pagesDue(new PoolRecord(log, List.of(), _ -> log), micros(now) / 1_000_000));
        books.replicas.ledger(0).hurry(view);
        pass(10 + (int) view.head().number());
    }

    private void pass(int seconds) {
        now += seconds;
        books.replicas.pass(seconds * 1_000L);
    }

    private void skip(int seconds) {
        now += seconds;
        books.replicas.time.skip(seconds * 1_000L);
    }

    static long micros(int second) {
        return Books.micros(second * 1_000L);
    }
}
