package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import picocli.CommandLine;
import tidewell.catalog.wire.Transfer;
import tidewell.catalog.wire.UnitRow;
import tidewell.protocol.log.Unit;
import tidewell.protocol.saved.SavedPool;
import tidewell.settlement.cli.BackupCommand;
import tidewell.settlement.cli.RestoreCommand;
import tidewell.settlement.cli.VerifyCommand;
import tidewell.web.Json;
import tools.jackson.databind.JsonNode;

/** The fleet changes at random, and backups are killed. Each restore gives all as it was at the last backup that ended. */
@Timeout(300) // Each round starts a real node and a real process.
class KilledBackupTest extends BackupFixture {
    private static final int ROUNDS = 3;
    private static final int CHANGES_A_ROUND = 6;
    private final Instant tomorrow = Instant.now().truncatedTo(ChronoUnit.HOURS).plus(1, ChronoUnit.DAYS);

    private final Random random = new Random(Long.getLong("seed", 1));
    private int enrolled;

    /** The process that is killed. */
    public static final class Victim {
        public static void main(String[] arguments) {
            new CommandLine(new BackupCommand()).execute(arguments);
        }
    }

    private interface Change {
        void make() throws Exception;
    }

    @Test
    void eachRestoreGivesWhatItsBackupSaw() throws Exception {
        backUpAndRestore(this::change, this::listings);
    }

    @Test
    void itDoesSoWhileUnitsMoveAndPoolsSplit() throws Exception {
        backUpAndRestore(this::moveOrSplit, this::fleetOnceSettled);
    }

    private void backUpAndRestore(Change change, Callable<List<String>> fleet) throws Exception {
        apply("pools", "pool,sold_kw,shards\np0,100,1\np1,100,2\n");
        for (int round = 0; round < ROUNDS; round++) {
            change.make();
            succeed(new BackupCommand(), backup());
            List<String> ended = everything(fleet);
            String list = listed();

            change.make();
            killABackup();
            succeed(new VerifyCommand(), backup());
            List<String> expected = listed().equals(list) ? ended : everything(fleet);

            loseEverything();
            succeed(new RestoreCommand(), backup());
            assertThat(everything(fleet)).isEqualTo(expected);
        }
    }

    private void change() throws Exception {
        for (int i = 0; i < CHANGES_A_ROUND; i++) {
            String pool = "p" + random.nextInt(2);
            String unit = pool + "-" + ++enrolled;
            apply("units", UNITS + units(pool, enrolled, enrolled + 1));
            Instant from = tomorrow.plus(random.nextInt(48), ChronoUnit.HOURS);
            int power = random.nextInt(1, 50);
            switch (random.nextInt(6)) {
                case 0 -> apply("units", "unit,standing\n" + unit + ",retired");
                case 1 -> apply("units", "unit,standing\n" + unit + ",suspended");
                case 2 -> apply("units", "unit,owner,owner_from\n" + unit + ",Buyer," + from);
                case 3 -> apply("pools", "pool,sold_kw\n" + pool + "," + (100 + power));
                case 4 -> apply("pools", "pool,sold_kw,shards\nnew" + enrolled + ",10," + random.nextInt(1, 3));
                default ->
                    apply(
                            "schedule",
                            "pool,from,until,up_kw,down_kw,scheduled_kw\n%s,%s,%s,%d,%d,%d"
                                    .formatted(pool, from, from.plusSeconds(900), power, power, -power));
            }
        }
        target("p0");
        target("p1");
    }

    private void moveOrSplit() throws Exception {
        change();
        var serving = new ArrayList<>(
                unitsByName(unit -> unit.getStanding() != Unit.Standing.RETIRED).keySet());
        Collections.shuffle(serving, random);
        apply("units?move=true", "unit,pool\n%s,p0\n%s,p1\n".formatted(serving.get(0), serving.get(1)));
        apply("units", "unit,maker\n" + serving.get(2) + ",maker" + enrolled);
        if (random.nextBoolean()) {
            apply("pools", random.nextBoolean() ? "pool,shards\np0,2" : "pool,shards\np1,4");
        }
    }

    /** Each in the pool that it is in or on its way to. */
    private SortedMap<String, Transfer> unitsByName(Predicate<Unit> wanted) throws IOException {
        var units = new TreeMap<String, Transfer>();
        for (SavedPool pool : fleet().getPoolsList()) {
            for (ByteString slot : pool.getSlotsList()) {
                var row = UnitRow.parseFrom(slot);
                Unit unit = row.hasTransfer() ? row.getTransfer().getUnit() : row.getUnit();
                if (!row.getSuperseded() && wanted.test(unit)) {
                    units.put(
                            unit.getName(),
                            Transfer.newBuilder()
                                    .setPool(
                                            row.hasTransfer()
                                                    ? row.getTransfer().getPool()
                                                    : pool.getSettings().getName())
                                    .setUnit(unit.toBuilder()
                                            .clearSlot()
                                            .clearFormerSlot()
                                            .clearFormerMakers())
                                    .build());
                }
            }
        }
        return units;
    }

    /** Without what a move or a split changes as it goes on. */
    private List<String> fleetOnceSettled() throws IOException {
        var all = new ArrayList<>(
                List.of(read("/v1/schedule"), unitsByName(_ -> true).toString()));
        for (SavedPool pool : fleet().getPoolsList()) {
            var bare = pool.toBuilder().clearSlots();
            bare.getSettingsBuilder().clearShards().clearLeap().clearRecordedLogs();
            all.add(bare.build().toString());
        }
        return all;
    }

    /** At a random one of the steps that show in the folder. */
    private void killABackup() throws Exception {
        String seen = files();
        var process = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Victim.class.getName(),
                        backup().toString(),
                        "--node=" + cluster.address(0))
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("killed.log").toFile())
                .start();
        try {
            for (int steps = random.nextInt(2, 14); steps > 0 && process.isAlive(); ) {
                String now = files();
                steps -= now.equals(seen) ? 0 : 1;
                seen = now;
            }
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    private String files() {
        return Stream.of("", "p0", "p1", "p1~0", "p1~1")
                .map(name -> Arrays.toString(backup().resolve(name).toFile().list()))
                .collect(Collectors.joining());
    }

    /** The parts that the list names. */
    private String listed() throws IOException {
        return Json.MAPPER.readTree(backup().resolve("_backup.json")).findValues("fleet") + " "
                + Json.MAPPER.readTree(backup().resolve("_backup.json")).findValues("logs");
    }

    /** The tables are as of the segments that the backup lists. */
    private List<String> everything(Callable<List<String>> fleet) throws Exception {
        List<String> all = fleet.call();
        JsonNode pools = Json.MAPPER.readTree(backup().resolve("_backup.json")).path("pools");
        for (String pool : List.of("p0", "p1")) {
            String asOf = "?as_of="
                    + pools.path(pool).path("logs").path(pool).path("segments").asLong();
            String day = asOf + "&day="
                    + LocalDate.ofInstant(tomorrow, ZoneOffset.UTC).minusDays(1);
            for (String table : List.of(
                    "settlement.csv" + asOf,
                    "revisions.csv" + asOf,
                    "notices.csv" + asOf,
                    "statement.csv" + day,
                    "owners.csv" + day)) {
                all.add(read("/v1/pools/" + pool + "/" + table));
            }
        }
        return all;
    }
}
