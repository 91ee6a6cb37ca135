package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidewell.desk.record.cli.BackupCommand;
import tidewell.desk.record.cli.RestoreCommand;
import tidewell.desk.record.cli.VerifyCommand;
import tidewell.protocol.log.Unit;

/** More kills than {@link KilledBackupTest} has the time for, early in each backup, with whole tables and listings. */
@Timeout(300) // Each round starts a real node and a real process.
@Tag("slow")
class KilledBackupOfOneNodeTest extends BackupFixture {
    private static final int ROUNDS = 3;
    private static final int CHANGES_A_ROUND = 6;
    private static final List<String> POOLS = List.of("p0", "p1");
    private final Instant tomorrow = Instant.now().truncatedTo(ChronoUnit.HOURS).plus(1, ChronoUnit.DAYS);

    private final Random random = new Random(Long.getLong("seed", 1));
    private final FleetViews views = new FleetViews(this);
    private int enrolled;

    private interface Change {
        void make() throws Exception;
    }

    @Test
    void eachRestoreGivesWhatItsBackupSaw() throws Exception {
        backUpAndRestore(this::change, this::listings);
    }

    @Test
    void itDoesSoWhileUnitsMoveAndPoolsSplit() throws Exception {
        backUpAndRestore(this::moveOrSplit, views::onceSettled);
    }

    private void backUpAndRestore(Change change, Callable<List<String>> fleet) throws Exception {
        apply("pools", "pool,sold_kw,shards\np0,100,1\np1,100,2\n");
        for (int round = 0; round < ROUNDS; round++) {
            change.make();
            succeed(new BackupCommand(), backup());
            List<String> ended = everything(fleet);
            String list = disk().parts();

            change.make();
            disk().killABackup(cluster.address(0), random.nextInt(2, 14));
            succeed(new VerifyCommand(), backup());
            List<String> expected = disk().parts().equals(list) ? ended : everything(fleet);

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
        var serving = new ArrayList<>(views.unitsByName(unit -> unit.getStanding() != Unit.Standing.RETIRED)
                .keySet());
        Collections.shuffle(serving, random);
        apply("units?move=true", "unit,pool\n%s,p0\n%s,p1\n".formatted(serving.get(0), serving.get(1)));
        apply("units", "unit,maker\n" + serving.get(2) + ",maker" + enrolled);
        if (random.nextBoolean()) {
            apply("pools", random.nextBoolean() ? "pool,shards\np0,2" : "pool,shards\np1,4");
        }
    }

    /** The tables are as of the segments that the backup lists. */
    private List<String> everything(Callable<List<String>> fleet) throws Exception {
        List<String> all = fleet.call();
        Map<String, Long> heads = disk().heads(POOLS);
        for (String pool : POOLS) {
            String asOf = "?as_of=" + heads.get(pool);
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
