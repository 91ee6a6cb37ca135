package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.catalog.wire.CatalogRequest;
import tidewell.catalog.wire.DatedChange;
import tidewell.catalog.wire.NodeRow;
import tidewell.catalog.wire.Outcome;
import tidewell.catalog.wire.Outcome.Status;
import tidewell.catalog.wire.PoolEdit;
import tidewell.catalog.wire.PoolEdits;
import tidewell.catalog.wire.ScheduleEdit;
import tidewell.catalog.wire.ScheduleEdits;
import tidewell.catalog.wire.UnitEdit;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Taking;
import tidewell.protocol.log.Unit;

/** A change is confirmed only once those who act on it have it. Node 3 is no member of the catalog. */
@Tag("slow")
class ConfirmedChangeTest {
    private Cluster cluster;

    @BeforeEach
    void enrol(@TempDir Path root) {
        cluster = new Cluster(root, 4, 1);
        cluster.insist(0, Edits.pools(8000, 7000));
        cluster.insist(0, Edits.fleet(4, 2));
        cluster.run(3_000);
    }

    static Stream<CatalogRequest.Builder> changesOfP0() {
        var award = ScheduleEdit.newBuilder()
                .setPool("p0")
                .setFromS(900)
                .setUntilS(1_800)
                .setUpW(1_000);
        return Stream.of(
                suspension("u0"),
                Edits.pools(8001),
                CatalogRequest.newBuilder()
                        .setSchedule(ScheduleEdits.newBuilder().addEdits(award)));
    }

    static Stream<CatalogRequest.Builder> changesOfHowTargetsAreRead() {
        var settings = PoolSettings.newBuilder().setName("p0");
        return Stream.of(
                        PoolEdit.newBuilder().setSettings(settings).setCommonAddress(9),
                        PoolEdit.newBuilder()
                                .setSettings(settings.setOfftakePositive(true))
                                .addGiven(PoolSettings.OFFTAKE_POSITIVE_FIELD_NUMBER))
                .map(edit -> CatalogRequest.newBuilder()
                        .setPools(PoolEdits.newBuilder().addEdits(edit)));
    }

    @ParameterizedTest
    @MethodSource("changesOfP0")
    void neitherAChangeNorItsRepeatIsConfirmedBeforeThePoolHasLoggedIt(CatalogRequest.Builder change) {
        cluster.stalled.add("p0");

        assertThat(cluster.ask(0, change).getProblem()).contains("is stored", "pools [p0]");
        assertThat(cluster.ask(0, change).getStatus()).isEqualTo(Status.UNAVAILABLE);

        cluster.stalled.clear();
        assertThat(cluster.ask(0, change).getCountsMap()).containsOnlyKeys("unchanged");
    }

    @Test
    void otherPoolsNewUnitsAndDryRunsDoNotWaitForIt() {
        cluster.stalled.add("p0");

        assertThat(List.of(
                        suspension("u1"),
                        Edits.units(Stream.of(Edits.unit("new", "p0"))),
                        suspension("u0").setDryRun(true)))
                .allMatch(change -> cluster.ask(0, change).getStatus() == Status.DONE);
    }

    /** It would count from now, and the pool would seal the time between under the former owner. */
    @Test
    void aSaleIsNotEvenStoredWhileNoCoordinatorIsHeard() {
        var sale = sale("u0");
        cluster.leaderless.add("p0");
        cluster.run(1_000);
        long version = cluster.directory().version();

        assertThat(cluster.ask(0, sale).getProblem()).contains("no coordinator of pool p0");
        assertThat(cluster.directory().version()).isEqualTo(version);

        cluster.leaderless.clear();
        assertThat(cluster.ask(0, sale).getStatus()).isEqualTo(Status.DONE);
    }

    @ParameterizedTest
    @MethodSource("changesOfHowTargetsAreRead")
    void everyNodeReadsTargetsTheNewWayOnceThatIsConfirmed(CatalogRequest.Builder change) {
        cluster.cutOff = Set.of(3);
        var outcome = cluster.node(0).catalog.submit(change.build());
        cluster.run(1_500);
        assertThat(outcome).isNotDone();

        cluster.cutOff = Set.of();
        cluster.await(outcome::isDone, 5_000);

        assertThat(outcome.join().getStatus()).isEqualTo(Status.DONE);
        assertThat(cluster.node(3).catalog.directory().version())
                .isGreaterThanOrEqualTo(outcome.join().getVersion());
    }

    @ParameterizedTest
    @MethodSource("changesOfHowTargetsAreRead")
    void thePoolsLogCountsSuchChanges(CatalogRequest.Builder change) {
        cluster.insist(0, change);
        cluster.insist(0, change);

        var row = cluster.directory().poolRow("p0").orElseThrow();
        assertThat(row.getSettings().getReadingChanges()).isOne();
        assertThat(row.getDefinitionVersion())
                .isGreaterThan(cluster.directory().poolRow("p1").orElseThrow().getDefinitionVersion());
    }

    @ParameterizedTest
    @MethodSource("changesOfHowTargetsAreRead")
    void thatIsNotChangedWhileANodeIsSilent(CatalogRequest.Builder change) {
        cluster.cutOff = Set.of(3);
        cluster.run(3_000);

        assertThat(cluster.ask(0, change).getProblem()).contains("nodes [3] are silent", "Nothing was changed");
    }

    @ParameterizedTest
    @MethodSource("changesOfHowTargetsAreRead")
    void itsRepeatWaitsForANodeThatHasFallenSilentWithoutIt(CatalogRequest.Builder change) {
        cluster.cutOff = Set.of(3);

        assertThat(cluster.ask(0, change).getProblem()).contains("is stored", "nodes [3]");
        assertThat(cluster.ask(0, change).getProblem()).contains("is stored", "nodes [3]");
        assertThat(cluster.ask(0, Edits.pools(8001)).getStatus()).isEqualTo(Status.DONE);

        cluster.cutOff = Set.of();
        assertThat(cluster.ask(0, change).getCountsMap()).containsOnlyKeys("unchanged");
        cluster.run(3_000);
        cluster.cutOff = Set.of(3);
        cluster.run(3_000);
        assertThat(cluster.ask(0, change).getStatus()).as("it has had it").isEqualTo(Status.DONE);
    }

    @ParameterizedTest
    @MethodSource("changesOfHowTargetsAreRead")
    void aNodeThatIsLeavingStillTakesTargetsAndIsWaitedFor(CatalogRequest.Builder change) {
        cluster.nodes().forEach(node -> node.whole = false);
        cluster.insist(0, Edits.state(3, NodeRow.State.LEAVING));
        cluster.cutOff = Set.of(3);

        assertThat(cluster.ask(0, change).getProblem()).contains("is stored", "nodes [3]");
    }

    /** The pool is heard as the sale is judged, and takes nothing from then on. */
    @Test
    void aSaleIsPendingUntilThePoolTakesItAndThenHasThePoolsTime() {
        cluster.stalled.add("p0");
        CatalogRequest.Builder sale = sale("u0");
        sale.getUnitsBuilder().setAskedUs(1_000);

        assertThat(cluster.ask(0, sale).getProblem()).contains("is stored", "pools [p0]");
        long version = saleOf("u0").getPendingVersion();
        assertThat(version).isPositive();

        cluster.dated.put(
                "p0", List.of(taking(version - 1, 5_000), taking(version, 9_000), taking(version + 1, 12_000)));
        cluster.stalled.clear();
        assertThat(cluster.ask(0, sale).getStatus()).isEqualTo(Status.DONE);
        assertThat(saleOf("u0"))
                .isEqualTo(DatedChange.newBuilder().setFromUs(9_000).build());
    }

    @ParameterizedTest
    @MethodSource("changesOfHowTargetsAreRead")
    void soIsASignOrAnAddress(CatalogRequest.Builder change) {
        cluster.stalled.add("p0");

        assertThat(cluster.ask(0, change).getProblem()).contains("is stored", "pools [p0]");
        long version = settingOfP0().getPendingVersion();
        assertThat(version).isPositive();

        cluster.dated.put("p0", List.of(taking(version, 9_000)));
        cluster.stalled.clear();
        assertThat(cluster.ask(0, change).getStatus()).isEqualTo(Status.DONE);
        assertThat(settingOfP0())
                .isEqualTo(DatedChange.newBuilder().setFromUs(9_000).build());
    }

    private DatedChange saleOf(String unit) {
        return cluster.ask(0, CatalogRequest.newBuilder().setFindUnit(unit))
                .getUnits(0)
                .getRow()
                .getSale();
    }

    private DatedChange settingOfP0() {
        return cluster.directory()
                .poolRow("p0")
                .orElseThrow()
                .getSettingChanges(0)
                .getChange();
    }

    private static Taking taking(long version, long micros) {
        return Taking.newBuilder()
                .setVersion(version)
                .setThroughSlot(Integer.MAX_VALUE)
                .setAtUs(micros)
                .build();
    }

    /** Its old pool steers it until that has logged the move. */
    @Test
    void aUnitOnAMoveIsNeitherSuspendedNorSoldWithoutItsOldPool() {
        cluster.leaderless.add("p0");
        cluster.run(1_000);
        cluster.insist(0, Edits.move("u0", "p1"));

        assertThat(cluster.ask(0, suspension("u0")).getProblem()).contains("is stored", "pools [p0]");
        assertThat(cluster.ask(0, sale("u0")).getProblem()).contains("no coordinator of pool p0");
        assertThat(cluster.ask(0, Edits.units(Stream.of(Edits.unit("u2", "p1").setOwner("Buyer"))))
                        .getProblem())
                .contains("no coordinator of pool p0");
    }

    @Test
    void norIsItsRatingLowered() {
        cluster.leaderless.add("p0");
        cluster.run(1_000);
        cluster.insist(0, Edits.move("u0", "p1"));

        var lower = Edits.units(Stream.of(UnitEdit.newBuilder().setName("u0").setDischargeW(1_000)));
        assertThat(cluster.ask(0, lower).getProblem()).contains("is stored", "pools [p0]");
        assertThat(cluster.ask(0, lower).getProblem()).contains("is stored", "pools [p0]");
    }

    @Test
    void norIsARatingConfirmedThatThePoolMissedBeforeTheMove() {
        cluster.leaderless.add("p0");
        cluster.run(1_000);
        var lower = UnitEdit.newBuilder().setName("u0").setDischargeW(1_000);
        cluster.ask(0, Edits.units(Stream.of(lower)));
        assertThat(cluster.ask(0, Edits.units(Stream.of(lower.clone().setPool("p1"))))
                        .getProblem())
                .as("the row that begins the move")
                .contains("is stored", "pools [p0]");

        assertThat(cluster.ask(0, Edits.units(Stream.of(lower))).getProblem()).contains("is stored", "pools [p0]");
        assertThat(cluster.ask(0, Edits.units(Stream.of(lower.setPool("p1")))).getProblem())
                .contains("is stored", "pools [p0]");
    }

    @Test
    void aSaleIsConfirmedWhileUnitsAreEnrolledOneByOne() {
        var outcome = new CompletableFuture<Outcome>();
        for (int unit = 0; unit < 200 && !outcome.isDone(); unit++) {
            if (unit == 20) {
                var _ = cluster.node(0).catalog.submit(sale("u0").build()).thenAccept(outcome::complete);
            }
            cluster.insist(0, Edits.units(Stream.of(Edits.unit("new" + unit, "p0"))));
        }

        assertThat(outcome).isCompletedWithValueMatching(done -> done.getStatus() == Status.DONE);
    }

    private static CatalogRequest.Builder sale(String unit) {
        return Edits.units(Stream.of(UnitEdit.newBuilder().setName(unit).setOwner("Buyer")));
    }

    private static CatalogRequest.Builder suspension(String unit) {
        return Edits.units(Stream.of(UnitEdit.newBuilder().setName(unit).setStanding(Unit.Standing.SUSPENDED)));
    }

    private static CatalogRequest.Builder turnOfTheSign() {
        return changesOfHowTargetsAreRead().toList().getLast();
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 5_000})
    void theSignIsFixedOnceThePoolHasTakenATarget(int sinceMillis) {
        cluster.epoch = 1;
        cluster.run(sinceMillis);

        var outcome = cluster.ask(0, turnOfTheSign());

        assertThat(outcome.getStatus()).isEqualTo(Status.INVALID);
        assertThat(outcome.getProblem()).contains("offtake_positive is fixed");
    }

    @Test
    void norIsItChangedWhileThePoolCannotSayWhetherItHas() {
        cluster.leaderless.add("p0");
        cluster.run(1_000);

        assertThat(cluster.ask(0, turnOfTheSign()).getProblem()).contains("no coordinator of pool p0");
    }

    @Test
    void aTableThatRepeatsAFixedSignIsTaken() {
        cluster.insist(0, turnOfTheSign());
        cluster.epoch = 1;
        cluster.run(5_000);

        assertThat(cluster.ask(0, turnOfTheSign()).getCountsMap()).containsOnlyKeys("unchanged");
    }
}
