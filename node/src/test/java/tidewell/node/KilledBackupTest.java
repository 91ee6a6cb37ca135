package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidewell.desk.record.cli.BackupCommand;
import tidewell.desk.record.cli.RestoreCommand;
import tidewell.desk.record.cli.VerifyCommand;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.settlement.Document;
import tidewell.settlement.proof.Checkpoint;
import tidewell.settlement.query.Parallel;
import tidewell.settlement.segment.Revisions;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.web.Json;

/**
 * Under live units the fleet changes at random, days pass, retention takes rows, and backups are killed. Each restore
 * gives all as it was at the last backup that ended. {@code -Dseed} and {@code -Drounds} run others.
 */
@Timeout(900) // Each round starts real nodes and a real process.
@Tag("slow")
class KilledBackupTest extends BackupFixture {
    private static final int ROUNDS = Integer.getInteger("rounds", 3);
    private static final int CHANGES = 6;
    private static final int QUERIES_AT_ONCE = 16;
    private static final List<String> POOLS = List.of("p0", "p1");
    private static final Instant FIRST_DAY = Instant.parse("2027-03-01T10:00:00Z");
    private static final String PAST_RETENTION = "past retention";

    private final Map<String, LiveUnits> units = new TreeMap<>();
    private final List<Instant> days = new ArrayList<>();
    private final FleetViews views = new FleetViews(this);

    /** Every table and statement of each day, and an epoch of it. */
    private final Set<String> questions = new TreeSet<>();

    /** What each question last got, before retention took its rows. */
    private final Map<String, String> lastAnswers = new HashMap<>();

    /** The usual seed restores a fleet at rest, then a split of shards, and then moves and rows past retention. */
    private final SplittableRandom random = new SplittableRandom(Long.getLong("seed", 13));

    private int enrolled;
    private int cutSegments;

    /** The original as of one backup. */
    private record Original(List<String> fleet, Map<String, String> listings, Map<String, String> answers) {}

    @Override
    int[] nodes() {
        return new int[] {0, 1, 2};
    }

    /** So that the clocks only go forward, whatever the date. */
    @Override
    void beforeStart() {
        cluster.setClocks(FIRST_DAY.minus(1, ChronoUnit.HOURS));
    }

    @AfterEach
    void switchOff() throws InterruptedException {
        for (LiveUnits pool : units.values()) {
            pool.close();
        }
    }

    @Test
    void eachRestoreGivesWhatItsBackupSaw() throws Exception {
        List<Integer> ports = Arrays.stream(nodes()).mapToObj(cluster::mqttPort).toList();
        POOLS.forEach(pool -> units.put(pool, new LiveUnits(pool, ports)));
        awaitCatalog();
        apply("pools", "pool,sold_kw,shards\np0,100,1\np1,100,2\n");
        Stream.of("p0", "p0", "p1", "p1").forEach(this::enrol);
        for (int round = 0; round < ROUNDS; round++) {
            int firstDay = days.size();
            Original original = backUpAndKill();
            var held = loseAllAndRestore();
            expect(original);
            handIn(held, firstDay);
        }
        assertThat(cutSegments > 0 || Long.getLong("seed") != null || Integer.getInteger("rounds") != null)
                .as("the usual run has rows past retention")
                .isTrue();
    }

    /** Retention may act before either backup. No day begins after that, so it has no more to take. */
    private Original backUpAndKill() throws Exception {
        int retentionBefore = random.nextInt(3);
        Map<Path, ByteString> saved = disk().segments();
        passDays();
        live(retentionBefore == 0);
        Set<String> calm = views.calmPools();
        succeed(new BackupCommand(), backup());
        assertThat(disk().segments()).containsAllEntriesOf(saved);
        Map<String, String> answers = answers(disk().heads(POOLS));
        saved = disk().segments();
        String list = disk().parts();

        if (retentionBefore > 0) {
            passDays();
        }
        // A listing leaves out what is past, so it is read on the day of the restore.
        var ended = new Original(views.onceSettled(), views.listings(calm), answers);
        live(retentionBefore == 1);
        calm = views.calmPools();
        disk().killABackup(cluster.address(0), random.nextInt(2, 40));
        succeed(new VerifyCommand(), backup());
        assertThat(disk().segments()).containsAllEntriesOf(saved);
        return disk().parts().equals(list)
                ? ended
                : new Original(views.onceSettled(), views.listings(calm), answers(disk().heads(POOLS)));
    }

    private void passDays() throws Exception {
        for (int left = random.nextInt(1, 3); left > 0; left--) {
            beginADay();
            dispatch().forEach(this::addQuestions);
        }
    }

    private void live(boolean withRetention) throws Exception {
        if (withRetention) {
            drain();
            Map<String, String> answers = answers(seal());
            answers.values().removeIf(PAST_RETENTION::equals);
            lastAnswers.putAll(answers);
            retain(random.nextInt(4) > 0 ? 1 : 3);
        }
        boolean restless = random.nextBoolean();
        for (int i = 0; i < CHANGES; i++) {
            change(restless);
        }
        dispatch();
        units.values().stream().filter(_ -> random.nextBoolean()).forEach(LiveUnits::fallSilent);
    }

    /** Two days after the last, and at the start of a quarter-hour, so that no listing changes with time. */
    private void beginADay() throws Exception {
        if (!days.isEmpty()) {
            seal();
        }
        days.add(FIRST_DAY.plus(2L * days.size(), ChronoUnit.DAYS));
        // Nodes that run would not follow such a step.
        cluster.stop(nodes());
        cluster.setClocks(days.getLast());
        cluster.start(nodes());
        awaitCatalog();
        long micros = days.getLast().toEpochMilli() * 1_000;
        for (int node : nodes()) {
            Eventually.holds("the node has the day", () -> Math.abs(fleet(node).getSavedUs() - micros) < 600e6);
        }
    }

    private void addQuestions(String pool, long epoch) {
        for (Document document : Document.values()) {
            String query = document == Document.EPOCH ? "?limit=100" : on(days.getLast());
            questions.add(pool + "/" + document.path().replace("{epoch}", Long.toString(epoch)) + query);
        }
    }

    private static String on(Instant day) {
        return "?day=" + LocalDate.ofInstant(day, ZoneOffset.UTC);
    }

    /** Returns each pool's epoch. */
    private Map<String, Long> dispatch() throws Exception {
        units.values().forEach(LiveUnits::work);
        var epochs = new TreeMap<String, Long>();
        for (String pool : POOLS) {
            epochs.put(pool, target(pool));
        }
        Eventually.holds("units deliver", () -> units.values().stream().allMatch(LiveUnits::anyDelivers));
        return epochs;
    }

    /** A command waits for it for 15 s only. */
    private void awaitCatalog() throws Exception {
        Eventually.holds(
                "the catalog answers", () -> cluster.get(0, "/v1/fleet").statusCode() == 200);
    }

    private String enrol(String pool) {
        apply("units", UNITS + units(pool, ++enrolled, enrolled + 1));
        String unit = pool + "-" + enrolled;
        unitsOf(pool).add(unit);
        return unit;
    }

    private LiveUnits unitsOf(String pool) {
        return Objects.requireNonNull(units.get(pool));
    }

    private void change(boolean mayMoveOrSplit) throws Exception {
        String pool = POOLS.get(random.nextInt(2));
        String fresh = enrol(pool);
        // Each pool's first two units stay, so that it can always deliver.
        var serving = views.unitsByName(unit -> unit.getStanding() != Unit.Standing.RETIRED);
        String any = POOLS.get(random.nextInt(2)) + "-" + random.nextInt(5, enrolled + 1);
        String unit = serving.containsKey(any) ? any : fresh;
        Instant from = days.getLast().plus(random.nextBoolean() ? 0 : random.nextInt(100), ChronoUnit.HOURS);
        int power = random.nextInt(1, 5);
        int kind = random.nextInt(mayMoveOrSplit ? 14 : 8);
        switch (kind) {
            case 0 -> apply("units", "unit,standing\n" + unit + ",retired");
            case 1 -> apply("units", "unit,standing\n" + unit + ",suspended");
            case 2 ->
                apply("units", "unit,owner,owner_from\n%s,Buyer%d,%s".formatted(fresh, power, from.plusSeconds(3_600)));
            case 3 -> apply("units", "unit,owner,maker\n%s,Owner%d,maker%d".formatted(unit, power, power));
            case 4 -> apply("pools", "pool,sold_kw\n" + pool + "," + (100 + power));
            case 5 -> apply("pools", "pool,sold_kw,shards\nnew" + enrolled + ",10," + random.nextInt(1, 3));
            case 8, 9, 10 -> {
                String other = POOLS.get(1 - POOLS.indexOf(pool));
                apply("units?move=true", "unit,pool\n" + unit + "," + other);
                unitsOf(other).add(unit);
            }
            case 11, 12, 13 -> apply("pools", pool.equals("p0") ? "pool,shards\np0,2" : "pool,shards\np1,4");
            default ->
                apply(
                        "schedule",
                        "pool,from,until,up_kw,down_kw,scheduled_kw\n%s,%s,%s,%d.0,%d.0,%d.0"
                                .formatted(pool, from, from.plusSeconds(900), 10 * power, 10 * power, -power));
        }
    }

    /** Returns once every node has cut all that is older. */
    private void retain(int retentionDays) throws Exception {
        cluster.stop(nodes());
        setRetention(retentionDays);
        cluster.start(nodes());
        awaitCatalog();
        long beforeMicros = days.getLast().minus(retentionDays, ChronoUnit.DAYS).toEpochMilli() * 1_000;
        for (int node : nodes()) {
            for (SegmentFolder log : SegmentFolder.allIn(archive(node))) {
                long newest = log.highest();
                for (long number = 1; number < newest; number++) {
                    long old = number;
                    if (nextEndMicros(log, old) < beforeMicros
                            && log.open(newest).link().lastMicros()
                                    >= days.getLast().toEpochMilli() * 1_000) {
                        Eventually.holds(
                                log.file(old) + " is cut", () -> log.open(old).isStub());
                        cutSegments++;
                    }
                }
            }
        }
    }

    /** A segment's changes may be as new as the next revisions, and its last order stands until then. So it ages by those. */
    private static long nextEndMicros(SegmentFolder log, long number) throws IOException {
        long ownMicros = log.open(number).link().lastMicros();
        for (long later = number + 1; later <= log.highest(); later++) {
            long micros = log.open(later).link().lastMicros();
            if (micros > ownMicros + Revisions.CLOCK_STEP_MICROS) {
                return micros;
            }
        }
        return Long.MAX_VALUE;
    }

    private void setRetention(int retentionDays) throws IOException {
        for (int node : nodes()) {
            String rest = Files.readString(cluster.config(node)).replaceFirst("retention_days: .*\n", "");
            Files.writeString(cluster.config(node), "retention_days: " + retentionDays + "\n" + rest);
        }
    }

    private Path archive(int node) {
        return NodeConfig.read(cluster.config(node)).data().resolve("archive");
    }

    /** Returns the records that the units then hold, by pool. */
    private Map<String, Map<String, List<DeliveryRecord>>> loseAllAndRestore() throws Exception {
        units.values().forEach(LiveUnits::fallSilent);
        setRetention(0);
        loseEverything();
        awaitCatalog();
        var held = new TreeMap<String, Map<String, List<DeliveryRecord>>>();
        units.forEach((pool, live) -> held.put(pool, live.records(_ -> true)));
        units.values().stream().filter(_ -> random.nextBoolean()).forEach(LiveUnits::work);
        succeed(new RestoreCommand(), backup());
        for (int node : nodes()) {
            Eventually.holds(
                    "the node is ready", () -> cluster.get(node, "/v1/ready").statusCode() == 200);
        }
        return held;
    }

    private void expect(Original original) throws Exception {
        assertThat(views.onceSettled()).isEqualTo(original.fleet());
        assertThat(views.listings(original.listings().keySet())).isEqualTo(original.listings());
        Map<String, String> answers = answers(disk().heads(POOLS));
        original.answers().forEach((question, expected) -> {
            String answer = answers.get(question);
            // The backup keeps the rows that it had before retention took them.
            boolean kept = expected.equals(PAST_RETENTION)
                    && !(PAST_RETENTION.equals(answer) && disk().hasStubs(poolOf(question)));
            String wanted = kept ? lastAnswers.get(question) : expected;
            if (kept
                    && wanted != null
                    && !wanted.equals(answer)
                    && question.contains(Document.GROUNDS.path())
                    && disk().hasStubs(poolOf(question))) {
                // The backup may have only the link of the segment with the first revision after that day.
                long endMicros = (LocalDate.parse(question.substring(question.indexOf('=') + 1))
                                        .toEpochDay()
                                + 1)
                        * 86_400_000_000L;
                String last = wanted.lines().toList().getLast();
                wanted = Long.parseLong(last.split(",", -1)[2]) < endMicros ? wanted : wanted.replace(last + "\n", "");
            }
            assertThat(answer).as(question).isEqualTo(wanted);
        });
    }

    /** Each is then in the record once, if the backup has its unit. */
    private void handIn(Map<String, Map<String, List<DeliveryRecord>>> held, int firstDay) throws Exception {
        dispatch();
        Map<String, Set<String>> drained = drain();
        for (String pool : POOLS) {
            Set<String> known = Objects.requireNonNull(drained.get(pool));
            var stored = new ArrayList<String>();
            for (Instant day : days.subList(firstDay, days.size())) {
                stored.addAll(recordsIn(ask(pool + "/settlement.csv" + on(day))));
                stored.addAll(recordsIn(ask(pool + "/unmatched.csv" + on(day))));
            }
            held.getOrDefault(pool, Map.of()).forEach((unit, records) -> {
                for (DeliveryRecord record : known.contains(unit) ? records : List.<DeliveryRecord>of()) {
                    assertThat(stored)
                            .containsOnlyOnce("%s %d %d %d %d"
                                    .formatted(
                                            unit,
                                            record.getEpoch(),
                                            record.getRevision(),
                                            record.getDeliveredW(),
                                            record.getInForceMs()));
                }
            });
        }
    }

    private static List<String> recordsIn(String table) {
        List<List<String>> rows =
                table.lines().map(line -> List.of(line.split(",", -1))).toList();
        return rows.stream()
                .skip(1)
                .map(row -> Stream.of("unit", "epoch", "revision", "delivered_w", "in_force_ms")
                        .map(column -> row.get(rows.getFirst().indexOf(column)))
                        .collect(Collectors.joining(" ")))
                .toList();
    }

    /** Returns the units that each pool then had. One that is on a move may arrive at any time. */
    private Map<String, Set<String>> drain() throws Exception {
        units.values().forEach(LiveUnits::stop);
        var drained = new TreeMap<String, Set<String>>();
        for (String pool : POOLS) {
            Set<String> known = namesIn(pool);
            Eventually.holds(
                    "all records are stored",
                    () -> unitsOf(pool).records(known::contains).isEmpty());
            drained.put(pool, known);
        }
        return drained;
    }

    private Set<String> namesIn(String pool) throws Exception {
        return new HashSet<>(Json.MAPPER.readTree(ask(pool + "/units")).findValuesAsString("unit"));
    }

    /** Returns each pool's newest segment. */
    private Map<String, Long> seal() throws Exception {
        var heads = new TreeMap<String, Long>();
        for (Checkpoint checkpoint : Parallel.map(
                POOLS, pool -> Checkpoint.parse(pool, read("/v1/pools/" + pool + "/checkpoint.txt?seal=true")))) {
            heads.put(checkpoint.pool(), checkpoint.segments());
        }
        return heads;
    }

    private Map<String, String> answers(Map<String, Long> heads) throws Exception {
        var answers = new TreeMap<String, String>();
        try (var askers = Executors.newFixedThreadPool(QUERIES_AT_ONCE)) {
            var asked = new TreeMap<String, Future<String>>();
            questions.forEach(question ->
                    asked.put(question, askers.submit(() -> ask(question + "&as_of=" + heads.get(poolOf(question))))));
            for (var each : asked.entrySet()) {
                answers.put(each.getKey(), each.getValue().get());
            }
        }
        return answers;
    }

    private static String poolOf(String question) {
        return question.substring(0, question.indexOf('/'));
    }

    private String ask(String belowPools) throws Exception {
        var answers = new ArrayList<HttpResponse<String>>();
        Eventually.holds(
                belowPools + " is answered",
                () -> answers.add(cluster.get(0, "/v1/pools/" + belowPools))
                        && answers.getLast().statusCode() < 500);
        String body = answers.getLast().body();
        if (body.contains(PAST_RETENTION)) {
            return PAST_RETENTION;
        }
        assertThat(answers.getLast().statusCode())
                .as(belowPools + body)
                .isIn(belowPools.contains("epochs") ? List.of(200, 404) : List.of(200));
        return body;
    }
}
