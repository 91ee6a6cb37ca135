package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidewell.desk.record.cli.BackupCommand;
import tidewell.desk.record.cli.QueryCommand;
import tidewell.desk.record.cli.RestoreCommand;
import tidewell.settlement.proof.WithoutOwners;
import tidewell.settlement.segment.Draft;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.settlement.wire.Changes;
import tidewell.settlement.wire.Evidence;
import tidewell.settlement.wire.Names;
import tidewell.settlement.wire.SigningKey;

/** The record says who changed what and when. */
@Timeout(120)
@Tag("slow")
class ChangesTest extends BackupFixture {
    @BeforeEach
    void enrol() {
        apply("pools", "pool,sold_kw,shards\na,100,2\n");
        apply("units", UNITS + units("a", 0, 4));
    }

    private String changes(Object... options) throws IOException {
        Path out = folder.resolve("changes.csv");
        var words = new ArrayList<Object>(List.of("CHANGES", "--pool", "a", "--out", out));
        words.addAll(List.of(options));
        succeed(new QueryCommand(), words.toArray());
        return Files.readString(out);
    }

    @Test
    void eachIsListedOnceWithItsValuesAndOutlivesARestore() throws Exception {
        Instant tomorrow = Instant.now().truncatedTo(ChronoUnit.HOURS).plus(1, ChronoUnit.DAYS);
        Instant end = tomorrow.plusSeconds(3_600);
        target("a");
        read("/v1/pools/a/changes.csv?seal=true");
        Instant from = Instant.now();
        apply("pools", "pool,band_pct\na,5\n");
        apply("pools", "pool,band_pct\na,5\n");
        apply("pools?dry_run=true", "pool,band_pct\na,6\n");
        apply("units", "unit,owner,group,standing\na-1,Ada,g1,\na-2,,,suspended\n");
        apply("schedule", "pool,from,until,up_kw,scheduled_kw\na," + tomorrow + "," + end + ",20.5,-30\n");

        assertThat(changes("--from", from)
                        .lines()
                        .skip(1)
                        .filter(line -> !line.contains("owner_from"))
                        .map(line -> line.replaceAll("^a,[^,]+,a local client,|,,[^,]+,false$", "")))
                .containsExactly(
                        "settings,,band_pct,3,5",
                        "unit,a-1,owner,(none),Ada",
                        "unit,a-1,group,(none),g1",
                        "unit,a-2,standing,active,suspended",
                        "settings,,changed_discharge_kw,,-5",
                        "settings,,changed_charge_kw,,-5",
                        "award," + tomorrow + "/" + end + ",up_kw,100,20.5",
                        "award," + tomorrow + "/" + end + ",down_kw,100,0",
                        "schedule," + tomorrow + "/" + end + ",scheduled_kw,0,-30",
                        "award," + end + "/..,up_kw,100,0",
                        "award," + end + "/..,down_kw,100,0");
        assertThat(changes("--to", from))
                .contains("settings,,sold_kw,,100", "unit,a-3,capacity_kwh,,10")
                .doesNotContain("Ada");
        assertThat(changes("--unit", "a-2").lines().skip(1)).isNotEmpty().allMatch(line -> line.contains(",a-2,"));
        String before = changes();
        backUpLoseEverythingAndRestore();
        assertThat(changes()).isEqualTo(before);
    }

    @Test
    void aGridLimitIsInTheRecordOfEachPoolThatItReachesAndOutlivesARestore() throws Exception {
        Instant from = Instant.now().truncatedTo(ChronoUnit.HOURS).plus(1, ChronoUnit.DAYS);
        apply("pools", "pool,sold_kw\nb,100\n");
        apply("units", UNITS + units("b", 0, 1));
        target("a");
        apply("units", "unit,area\nb-0,F7\n");
        apply("limits", "area,from,max_up_kw,reference\nF7," + from + ",0,order 17\n");
        apply("units", "unit,area\na-1,F7\n");
        apply("limits", "area,from,max_up_kw,reference\nF7," + from + ",2.5,order 17\n");

        backUpLoseEverythingAndRestore();

        assertThat(changes())
                .contains(
                        "unit,a-1,area,(none),F7",
                        "limit,F7 " + from + "/.. order 17,max_up_kw,(none),0",
                        "limit,F7 " + from + "/.. order 17,max_up_kw,0,2.5");
        assertThat(read("/v1/limits")).contains("\"max_up_kw\":2.5", "order 17");
        assertThat(read("/v1/pools/a/units?area=F7")).contains("a-1").doesNotContain("a-2");
    }

    @Test
    void thoseOfALargeTableAreCountedWhereTheListEnds() throws Exception {
        apply("units", UNITS + units("a", 4, 704));
        // A pool that is still being founded confirms a change before its log has it.
        Eventually.holds("the log has them", () -> changes().contains("unlisted_units"));

        assertThat(changes())
                .contains("unit,a-503,pool,,a", "unit,,unlisted_units,,200,")
                .doesNotContain("a-504");
    }

    @Test
    void aPoolThatWasOnlySetUpCanStillBeRestoredInto() throws Exception {
        target("a");
        succeed(new BackupCommand(), backup());
        loseEverything();
        apply("pools", "pool,sold_kw,shards\na,77,2\n");
        Eventually.holds(
                "the log has it",
                () -> read("/v1/pools/a/changes.csv?seal=true").contains("sold_kw,,77"));

        succeed(new RestoreCommand(), backup());
        target("a");

        assertThat(read("/v1/pools/a/changes.csv?seal=true"))
                .containsOnlyOnce("sold_kw,,100")
                .containsOnlyOnce("sold_kw,,77");
    }

    @Test
    void theyCannotBeAlteredOrRemovedAndAnOperatorsCopyLacksThem() throws Exception {
        target("a");
        read("/v1/pools/a/changes.csv?seal=true");
        SegmentFile sealed =
                new SegmentFolder(NodeConfig.read(cluster.config(0)).data().resolve("archive/a")).open(1);
        var forged = Changes.parseFrom(sealed.evidence().getChanges()).toBuilder();
        forged.getChangesBuilder(0).setBy("another");
        Path copy = folder.resolve("copy");

        for (Evidence.Builder evidence : List.of(
                sealed.evidence().toBuilder().clearChanges(),
                sealed.evidence().toBuilder().setChanges(forged.build().toByteString()))) {
            Files.write(
                    copy,
                    SegmentFile.encode(
                            sealed.link(),
                            new Draft(
                                    sealed.contents(),
                                    sealed.revisions(),
                                    evidence.build(),
                                    _ -> Names.getDefaultInstance(),
                                    List.of())));
            assertThatThrownBy(() -> new SegmentFile(copy, 1).checkHashes())
                    .hasMessageContaining("its changes do not match");
        }
        try (var out = Files.newOutputStream(copy)) {
            WithoutOwners.copy(sealed, SigningKey.getDefaultInstance(), out);
        }
        new SegmentFile(copy, 1).checkHashes();
        assertThat(new SegmentFile(copy, 1).evidence().getChanges()).isEmpty();
    }
}
