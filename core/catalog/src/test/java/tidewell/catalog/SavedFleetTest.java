package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.catalog.directory.CatalogCodec;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.FleetCopy;
import tidewell.catalog.directory.UnitRows;
import tidewell.catalog.placement.UnitTransfers;
import tidewell.catalog.wire.CatalogRequest;
import tidewell.catalog.wire.DatedChange;
import tidewell.catalog.wire.FoundUnit;
import tidewell.catalog.wire.Founding;
import tidewell.catalog.wire.Outcome;
import tidewell.catalog.wire.PoolEdit;
import tidewell.catalog.wire.PoolEdits;
import tidewell.catalog.wire.PrequalificationEdit;
import tidewell.catalog.wire.UnitEdit;
import tidewell.catalog.wire.UnitQuery;
import tidewell.catalog.wire.UnitRow;
import tidewell.protocol.AddedRatings;
import tidewell.protocol.Shards;
import tidewell.protocol.log.LastingLoads;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Prequalification;
import tidewell.protocol.log.Taking;
import tidewell.protocol.log.Unit;
import tidewell.protocol.saved.SavedFleet;
import tidewell.protocol.saved.SavedPool;
import tidewell.protocol.saved.SavedSlot;

/** The whole fleet out of one catalog and into another. */
@Tag("slow")
class SavedFleetTest {
    private static final int UNITS = 25_000;

    @TempDir
    Path root;

    private Cluster cluster;

    @BeforeEach
    void enrol() {
        cluster = new Cluster(root.resolve("old"), 3, 1);
        cluster.insist(0, Edits.pools(100, 100));
        cluster.insist(0, Edits.fleet(UNITS, 2));
    }

    @Test
    void aMoveWhileItIsReadIsWhollyInTheCopy() throws InterruptedException {
        var reads = new AtomicInteger();
        SavedFleet fleet = save(() -> {
            if (reads.incrementAndGet() == 3) {
                cluster.insist(0, Edits.units(Stream.of(Edits.unit("u0", "p1"))));
                cluster.await(
                        () -> cluster.directory().poolRow("p0").orElseThrow().getTransfers() == 0, 60_000);
            }
        });

        assertThat(slots(fleet))
                .filteredOn(slot -> slot.getUnit().getName().equals("u0"))
                .extracting(SavedSlot::getSuperseded)
                .containsExactly(true, false);
        assertThat(slots(fleet)).hasSize(UNITS + 1);
    }

    @Test
    void itComesBackAsItWas() throws InterruptedException {
        SavedFleet fleet = save(() -> {});

        restore(fleet);

        assertThat(save(() -> {}).getPoolsList()).isEqualTo(fleet.getPoolsList());
    }

    @Test
    void aNodeThatIsDownDuringTheRestoreGetsItsReplicasWhenItIsBack() throws InterruptedException {
        SavedFleet fleet = save(() -> {});
        cluster = new Cluster(root.resolve("new"), 3, 2);
        cluster.run(5_000);
        cluster.kill(2);
        cluster.run(5_000);
        cluster.insist(0, CatalogRequest.newBuilder().setEnlist(true));
        cluster.insist(0, CatalogRequest.newBuilder().setRestore(fleet));
        var today = Edits.pools(100, 100, 100);
        today.getPoolsBuilder().setOverBackup(true);
        cluster.insist(0, today);
        cluster.run(5_000);
        assertThat(cluster.directory().poolRows()).hasSize(3).allSatisfy(pool -> {
            assertThat(pool.getFounding()).isEqualTo(Founding.FOUNDED);
            assertThat(pool.getWantedReplicas()).isEqualTo(3);
        });

        cluster.start(2);
        cluster.run(60_000);

        assertThat(cluster.directory().poolRows())
                .allSatisfy(pool -> assertThat(pool.getReplicasList()).containsExactlyInAnyOrder(0, 1, 2));
    }

    /** A backup that was taken without the catalog has only the names of its slots. */
    @Test
    void aUnitThatWasEnrolledAgainIsTiedToItsFormerSlot() throws InterruptedException {
        for (String pool : List.of("p1", "p0")) {
            cluster.insist(0, Edits.move("u0", pool));
            cluster.await(
                    () -> cluster.directory().poolRows().stream().allMatch(row -> row.getTransfers() == 0), 60_000);
        }
        SavedFleet whole = save(() -> {});
        var untied = whole.toBuilder();
        untied.getPoolsBuilder(0).clearSlots();
        for (var bytes : whole.getPools(0).getSlotsList()) {
            var row = CatalogCodec.decode(UnitRow.parser(), bytes).toBuilder();
            row.getUnitBuilder().clearFormerSlot().clearHasLaterSlot();
            untied.getPoolsBuilder(0).addSlots(row.build().toByteString());
        }

        restore(untied.build());

        assertThat(slots(save(() -> {})))
                .map(SavedSlot::getUnit)
                .filteredOn(unit -> unit.getName().equals("u0"))
                .extracting(unit -> unit.hasFormerSlot() + " " + unit.getFormerSlot() + " " + unit.getHasLaterSlot())
                .containsExactly("false 0 true", "true 0 false", "false 0 false");
    }

    @Test
    void aLostPoolsRecordIsToldOfTheUnitsThatHaveLeftSinceTheBackup() throws InterruptedException {
        var fleet = save(() -> {}).toBuilder();
        fleet.getPoolsBuilder(0).getSettingsBuilder().clearRecordedLogs().addRecordedLogs(Shards.NONE);
        cluster.insist(0, Edits.units(Stream.of(Edits.unit("u0", "p0").setStanding(Unit.Standing.RETIRED))));

        cluster.insist(0, CatalogRequest.newBuilder().setRestore(fleet));

        assertThat(cluster.pool("p0").getChangesList())
                .map(change -> AddedRatings.in(change, AddedRatings.Kind.CHANGED))
                .containsExactly(new AddedRatings(-5_000, -5_000));
    }

    @Test
    void aUnitThatHasNeverBeenActiveMakesUpForNoneThatLeaves() {
        cluster.insist(0, Edits.units(Stream.of(Edits.unit("new", "p0").setStanding(Unit.Standing.SUSPENDED))));
        var swap = Edits.units(Stream.of(
                Edits.unit("new", "p0").setStanding(Unit.Standing.ACTIVE),
                Edits.unit("u0", "p0").setStanding(Unit.Standing.RETIRED)));
        swap.getSignatureBuilder().setBy("desk");
        cluster.insist(0, swap);

        assertThat(cluster.pool("p0").getChangesList())
                .map(change -> AddedRatings.in(change, AddedRatings.Kind.CHANGED))
                .containsExactly(new AddedRatings(-5_000, -5_000));
    }

    @Test
    void aTestThatWasRunningEndsWhereTheBackupDoes() throws InterruptedException {
        var fleet = save(() -> {}).toBuilder();
        Prequalification running = Prequalification.newBuilder()
                .setUnits(1)
                .setFromS(1_000)
                .setUntilS(9_000)
                .build();
        Prequalification over = running.toBuilder().setUntilS(1_500).build();
        fleet.getPoolsBuilder(0).getSettingsBuilder().setPrequalification(running);
        fleet.getPoolsBuilder(1).getSettingsBuilder().setPrequalification(over);
        fleet.getPoolsBuilderList().forEach(pool -> pool.getOriginBuilder().setSavedUs(2_000_000_000L));

        restore(fleet.build());

        assertThat(save(() -> {}).getPoolsList())
                .extracting(pool -> pool.getSettings().getPrequalification())
                .containsExactly(
                        running.toBuilder().setUntilS(2_000).setStopped(true).build(), over);
    }

    @Test
    void soDoesThatOfALostPoolWhoseCatalogLives() throws InterruptedException {
        var begin = PrequalificationEdit.newBuilder().setPool("p0").setNowS(1_000);
        begin.getBeginBuilder()
                .getStepsBuilder()
                .addFromS(0)
                .addWatts(50)
                .addFromS(1_800)
                .addWatts(0);
        cluster.insist(0, CatalogRequest.newBuilder().setPrequalification(begin));
        var fleet = save(() -> {}).toBuilder();
        fleet.getPoolsBuilder(0).getSettingsBuilder().addRecordedLogs(Shards.NONE);
        fleet.getPoolsBuilder(0).getOriginBuilder().setSavedUs(1_100_000_000L);

        cluster.insist(0, CatalogRequest.newBuilder().setRestore(fleet));

        assertThat(cluster.pool("p0").getSettings().getPrequalification())
                .returns(1_100L, Prequalification::getUntilS)
                .returns(true, Prequalification::getStopped);
    }

    @Test
    void suchAPoolGetsTheTimesThatItsAgentsHadStated() throws InterruptedException {
        SavedFleet.Builder fleet = save(() -> {}).toBuilder();
        SavedSlot.Builder slot = SavedSlot.newBuilder(slots(fleet.build()).getFirst());
        slot.getUnitBuilder().getStatedBuilder().setRevertMs(300_000);
        fleet.getPoolsBuilder(0)
                .setSlots(0, slot.build().toByteString())
                .getSettingsBuilder()
                .setLeap(1_000)
                .addRecordedLogs(Shards.NONE);

        cluster.insist(0, CatalogRequest.newBuilder().setRestore(fleet));

        assertThat(slots(save(() -> {})).getFirst().getUnit().getStated().getRevertMs())
                .isEqualTo(300_000);
    }

    @Test
    void onlyAMoveThatARestoreFindsUnderWayMayHaveLeftALoad() throws InterruptedException {
        cluster.loads.put(
                "p0",
                LastingLoads.newBuilder()
                        .setRetiredSlots(ByteString.copyFrom(new byte[] {1}))
                        .build());
        cluster.insist(0, Edits.move("u0", "p1"));
        SavedFleet fleet = save(() -> {});
        assertThat(firstAsLogged(fleet).getMoving()).isFalse();

        restore(fleet);

        assertThat(firstAsLogged(save(() -> {})).getMoving()).isTrue();
    }

    @Test
    void soMayASlotWithATimerThatWasRetiredSinceTheBackup() throws InterruptedException {
        SavedFleet.Builder fleet = save(() -> {}).toBuilder();
        SavedSlot.Builder slot = SavedSlot.newBuilder(slots(fleet.build()).getFirst());
        slot.getUnitBuilder().getStatedBuilder().setRevertMs(300_000);
        fleet.getPoolsBuilder(0)
                .setSlots(0, slot.build().toByteString())
                .getSettingsBuilder()
                .setLeap(1_000)
                .addRecordedLogs(Shards.NONE);
        cluster.insist(
                0, Edits.units(Stream.of(UnitEdit.newBuilder().setName("u0").setStanding(Unit.Standing.RETIRED))));

        cluster.insist(0, CatalogRequest.newBuilder().setRestore(fleet));

        assertThat(firstAsLogged(save(() -> {})).getMoving()).isTrue();
    }

    private static Unit firstAsLogged(SavedFleet fleet) {
        return UnitRows.logged(
                CatalogCodec.decode(UnitRow.parser(), fleet.getPools(0).getSlots(0)));
    }

    @Test
    void withItsLabels() throws InterruptedException {
        cluster.insist(
                0, Edits.units(Stream.of(UnitEdit.newBuilder().setName("u0").putLabels("group", "g1"))));

        restore(save(() -> {}));

        assertThat(CatalogCodec.decode(
                                UnitRow.parser(), save(() -> {}).getPools(0).getSlots(0))
                        .getLabelsMap())
                .isEqualTo(Map.of("group", "g1"));
    }

    /** A backup without the catalog makes the new slot from its pool's roster, which has no labels. */
    @Test
    void whichFollowAUnitThatHasMovedSince() throws InterruptedException {
        var fleet = save(() -> {}).toBuilder();
        var left = CatalogCodec.decode(UnitRow.parser(), fleet.getPools(0).getSlots(0)).toBuilder();
        fleet.getPoolsBuilder(1).addSlots(left.build().toByteString());
        left.putLabels("group", "g1").getUnitBuilder().setStanding(Unit.Standing.RETIRED);
        fleet.getPoolsBuilder(0).setSlots(0, left.build().toByteString());

        restore(fleet.build());

        assertThat(CatalogCodec.decode(
                                UnitRow.parser(),
                                save(() -> {}).getPools(1).getSlotsList().getLast())
                        .getLabelsMap())
                .isEqualTo(Map.of("group", "g1"));
    }

    @Test
    void onlySlotsThatAreGivenOutAfterwardsMayHaveBeenAnothers() throws InterruptedException {
        restore(save(() -> {}));
        cluster.insist(0, Edits.units(Stream.of(Edits.unit("late", "p1"))));

        assertThat(slots(save(() -> {})))
                .filteredOn(slot -> slot.getUnit().getSlotGivenAnew())
                .extracting(slot -> slot.getUnit().getName())
                .containsExactly("late");
    }

    @Test
    void withTheTimesThatItsLogsGaveAndNothingPending() throws InterruptedException {
        cluster.run(3_000);
        cluster.dated.put(
                "p0",
                List.of(Taking.newBuilder()
                        .setVersion(1_000)
                        .setThroughSlot(UNITS)
                        .setAtUs(9_000)
                        .build()));
        var address = PoolEdit.newBuilder()
                .setSettings(PoolSettings.newBuilder().setName("p0"))
                .setCommonAddress(9);
        cluster.insist(
                0, CatalogRequest.newBuilder().setPools(PoolEdits.newBuilder().addEdits(address)));
        cluster.insist(0, sale("u0"));
        cluster.stalled.add("p0");
        cluster.ask(0, sale("u2"));

        restore(save(() -> {}));

        SavedPool pool = save(() -> {}).getPools(0);
        assertThat(pool.getSinceUsMap()).isEqualTo(Map.of("common_address", 9_000L));
        assertThat(pool.getSlotsList().subList(0, 2))
                .map(bytes -> CatalogCodec.decode(UnitRow.parser(), bytes).getSale())
                .containsExactly(DatedChange.newBuilder().setFromUs(9_000).build(), DatedChange.getDefaultInstance());
    }

    private static CatalogRequest.Builder sale(String unit) {
        var sale = Edits.units(Stream.of(UnitEdit.newBuilder().setName(unit).setOwner("Buyer")));
        sale.getUnitsBuilder().setAskedUs(1_000);
        return sale;
    }

    @Test
    void aNameThatTwoPoolsClaimIsInServiceInOne() throws InterruptedException {
        var fleet = save(() -> {}).toBuilder();
        fleet.getPoolsBuilder(1).addSlots(fleet.getPools(0).getSlots(0));

        restore(fleet.build());

        assertThat(slots(save(() -> {})))
                .filteredOn(slot -> slot.getUnit().getName().equals("u0"))
                .extracting(slot -> slot.getUnit().getStanding())
                .containsExactly(Unit.Standing.RETIRED, Unit.Standing.ACTIVE);
    }

    /** A backup without the catalog keeps the move that it had, beside the new pool's own roster. */
    @ParameterizedTest
    @CsvSource({"0, 1, RETIRED", "1, 0, RETIRED", "1, 0, SUSPENDED", "0, 0, RETIRED"})
    void aMoveThatHasArrivedIsNotMadeAgain(int from, int to, Unit.Standing since) throws InterruptedException {
        var fleet = save(() -> {}).toBuilder();
        var left = CatalogCodec.decode(UnitRow.parser(), fleet.getPools(from).getSlots(0)).toBuilder();
        Unit unit = left.getUnit();
        left.getUnitBuilder().setStanding(Unit.Standing.RETIRED);
        left.getTransferBuilder().setPool("p" + to).setUnit(unit);
        var arrived = UnitRow.newBuilder().setUnit(unit.toBuilder().setStanding(since));
        fleet.getPoolsBuilder(from).setSlots(0, left.build().toByteString());
        fleet.getPoolsBuilder(to).addSlots(arrived.build().toByteString());

        restore(fleet.build());

        assertThat(cluster.directory().poolRow("p" + from).orElseThrow().getTransfers())
                .isZero();
        assertThat(slots(save(() -> {})))
                .filteredOn(slot -> slot.getUnit().getName().equals(unit.getName()) && !slot.getSuperseded())
                .extracting(slot -> slot.getUnit().getStanding())
                .containsExactly(since);
    }

    /** It was sent to a third pool after the move was saved. */
    @ParameterizedTest
    @CsvSource({"0, 1, RETIRED", "1, 0, ACTIVE"})
    void aMoveThatEndedElsewhereIsNotMadeAgain(int from, int to, Unit.Standing since) throws InterruptedException {
        var fleet = save(() -> {}).toBuilder();
        var third = fleet.getPools(0).toBuilder().clearSlots().clearCommonAddress();
        third.getSettingsBuilder().setName("p2");
        var left = CatalogCodec.decode(UnitRow.parser(), fleet.getPools(from).getSlots(0)).toBuilder();
        Unit unit = left.getUnit();
        left.getUnitBuilder().setStanding(Unit.Standing.RETIRED);
        left.getTransferBuilder().setPool("p2").setUnit(unit);
        var arrived = UnitRow.newBuilder().setUnit(unit.toBuilder().setStanding(since));
        fleet.getPoolsBuilder(from).setSlots(0, left.build().toByteString());
        fleet.getPoolsBuilder(to).addSlots(arrived.build().toByteString());

        restore(fleet.addPools(third).build());

        assertThat(slots(SavedFleet.newBuilder()
                        .addPools(save(() -> {}).getPools(to))
                        .build()))
                .filteredOn(slot -> slot.getUnit().getName().equals(unit.getName()) && !slot.getSuperseded())
                .extracting(slot -> slot.getUnit().getStanding())
                .containsExactly(since);
    }

    /** No log knows which of its retired slots are superseded, and the last one here is yet to hear of the arrival. */
    @ParameterizedTest
    @CsvSource({"1, p1", "2, p0", "3, p1"})
    void thePoolsLogsAloneTellWhereAUnitWentLast(int moves, String last) throws InterruptedException {
        for (int move = 1; move <= moves; move++) {
            cluster.insist(0, Edits.units(Stream.of(Edits.unit("u0", "p" + move % 2))));
            cluster.run(2 * UnitTransfers.QUIET_AFTER_MILLIS);
        }
        var fleet = save(() -> {}).toBuilder();
        for (SavedPool.Builder pool : fleet.getPoolsBuilderList()) {
            List<Unit> logged = Objects.requireNonNull(
                    cluster.node(0).units.get(pool.getSettings().getName()));
            pool.clearSlots();
            logged.stream()
                    .limit(logged.size() - (pool.getSettings().getName().equals(last) ? 1L : 0L))
                    .map(unit -> SavedSlot.newBuilder()
                            .setUnit(unit.toBuilder().clearTransfer())
                            .setTransfer(unit.getTransfer()))
                    .forEach(slot -> pool.addSlots(slot.build().toByteString()));
        }

        restore(fleet.build());
        cluster.run(2 * UnitTransfers.QUIET_AFTER_MILLIS);

        assertThat(save(() -> {}).getPoolsList())
                .filteredOn(pool -> slots(SavedFleet.newBuilder().addPools(pool).build()).stream()
                        .map(SavedSlot::getUnit)
                        .anyMatch(unit -> unit.getName().equals("u0") && unit.getStanding() == Unit.Standing.ACTIVE))
                .map(pool -> pool.getSettings().getName())
                .containsExactly(last);
    }

    /** The pool's log takes no change until it has its record, which is sent once this is confirmed. */
    @Test
    void aCatalogOfOneMemberConfirmsARestoreBesideASecondNode() throws InterruptedException {
        var fleet = save(() -> {}).toBuilder();
        fleet.getPoolsBuilderList()
                .forEach(pool -> pool.clearSlots().getSettingsBuilder().addRecordedLogs(Shards.NONE));
        var two = new Cluster(root.resolve("two"), 1, 1);
        two.start(1);
        two.insist(0, Edits.add(1));
        two.stalled.addAll(List.of("p0", "p1"));
        two.lost.addAll(List.of("p0", "p1"));

        assertThat(two.ask(0, CatalogRequest.newBuilder().setRestore(fleet)))
                .returns("", Outcome::getProblem)
                .returns(Outcome.Status.DONE, Outcome::getStatus);
    }

    /** A folder keeps a pool that the cluster no longer has. */
    @Test
    void twoSpellingsInOneBackupStopNoOtherPool() throws InterruptedException {
        var fleet = save(() -> {}).toBuilder();
        fleet.getPoolsBuilder(0).clearSlots().getSettingsBuilder().setName("P2");
        fleet.getPoolsBuilder(1).clearSlots().getSettingsBuilder().setName("p2");

        Outcome outcome = cluster.insist(0, CatalogRequest.newBuilder().setRestore(fleet));

        assertThat(outcome.getRefusedPoolsMap()).containsOnlyKeys("p2");
        cluster.await(() -> cluster.directory().poolRow("P2").isPresent(), 60_000);
    }

    @Test
    void aPoolWhoseNameIsTakenInAnotherSpellingStopsNoOther() throws InterruptedException {
        var fleet = save(() -> {}).toBuilder();
        fleet.getPoolsBuilder(0).clearSlots().getSettingsBuilder().setName("P0");
        fleet.getPoolsBuilder(1).clearSlots().getSettingsBuilder().setName("p2");

        assertThat(cluster.insist(0, CatalogRequest.newBuilder().setRestore(fleet))
                        .getRefusedPoolsMap())
                .containsOnlyKeys("P0");
        cluster.await(() -> cluster.directory().poolRow("p2").isPresent(), 60_000);
    }

    @Test
    void aPoolThatGaveItsSlotsToOthersIsRefused() throws InterruptedException {
        var fleet = save(() -> {}).toBuilder();
        fleet.getPoolsBuilder(1).setSlots(0, fleet.getPools(0).getSlots(0));

        assertThat(cluster.insist(0, CatalogRequest.newBuilder().setRestore(fleet))
                        .getRefusedPoolsMap())
                .containsOnlyKeys("p1");
    }

    @Test
    void aSignThatItChangesCountsAsChanged() throws InterruptedException {
        var fleet = save(() -> {}).toBuilder();
        fleet.getPoolsBuilder(0).getSettingsBuilder().setOfftakePositive(true);
        cluster = new Cluster(root.resolve("by-hand"), 3, 1);
        cluster.insist(0, Edits.pools(100));

        cluster.insist(0, CatalogRequest.newBuilder().setRestore(fleet));

        var settings = cluster.directory().poolRow("p0").orElseThrow().getSettings();
        assertThat(settings.getOfftakePositive()).isTrue();
        assertThat(settings.getReadingChanges()).isPositive();
    }

    @Test
    void poolsThatWereSavedAtDifferentTimesAllGetTheNewerLimit() throws InterruptedException {
        cluster.insist(
                0,
                Edits.units(Stream.of("p0", "p1")
                        .map(pool -> Edits.unit("in-" + pool, pool).putLabels("area", "F7"))));
        cluster.insist(0, Edits.limit("F7", 8_000, "A"));
        SavedFleet older = save(() -> {});
        cluster.insist(0, Edits.limit("F7", 2_000, "A"));

        restore(save(() -> {}).toBuilder().setPools(0, older.getPools(0)).build());

        assertThat(List.of("p0", "p1"))
                .map(pool -> cluster.pool(pool).getSettings().getLimits(0).getUp())
                .allMatch(up ->
                        up.getPart() == 0.5 && up.getLimit().getWattsList().equals(List.of(2_000L)));
    }

    @Test
    void aRestoredLimitReachesAPoolThatTheClusterHadAlready() throws InterruptedException {
        cluster.insist(0, Edits.units(Stream.of(Edits.unit("saved", "p1").putLabels("area", "F7"))));
        cluster.insist(0, Edits.limit("F7", 8_000, "A"));
        var fleet = save(() -> {}).toBuilder().removePools(0);
        cluster = new Cluster(root.resolve("by-hand"), 3, 1);
        cluster.insist(0, Edits.pools(100));
        cluster.insist(0, Edits.units(Stream.of(Edits.unit("new", "p0").putLabels("area", "F7"))));

        cluster.insist(0, CatalogRequest.newBuilder().setRestore(fleet));
        cluster.run(2 * UnitTransfers.QUIET_AFTER_MILLIS);

        assertThat(cluster.pool("p0").getSettings().getLimitsList())
                .map(limit -> limit.getUp().getPart())
                .containsExactly(0.5);
    }

    private void restore(SavedFleet fleet) {
        cluster = new Cluster(root.resolve("new"), 3, 2);
        assertThat(cluster.insist(0, CatalogRequest.newBuilder().setRestore(fleet))
                        .getStatus())
                .isEqualTo(Outcome.Status.DONE);
    }

    private SavedFleet save(Runnable beforeEachRead) throws InterruptedException {
        return FleetCopy.read(new FleetCopy.Source() {
                    @Override
                    public Directory current() {
                        return cluster.directory();
                    }

                    @Override
                    public List<FoundUnit> units(String pool, int fromSlot) {
                        beforeEachRead.run();
                        var query = UnitQuery.newBuilder().setPool(pool).setFromSlot(fromSlot);
                        return cluster.insist(0, CatalogRequest.newBuilder().setListUnits(query))
                                .getUnitsList();
                    }
                })
                .orElseThrow()
                .build();
    }

    private static List<SavedSlot> slots(SavedFleet fleet) {
        return fleet.getPoolsList().stream()
                .flatMap(pool -> pool.getSlotsList().stream())
                .map(bytes -> CatalogCodec.decode(SavedSlot.parser(), bytes))
                .toList();
    }
}
