package tidewell.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.planner.model.InForce;
import tidewell.protocol.Leaps;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Reverts;
import tidewell.protocol.log.KeptSetpoint;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Shard;
import tidewell.protocol.log.Unit;
import tidewell.protocol.log.UnreadUnit;
import tidewell.protocol.unit.Report;

/** What a planner presumes of a unit's load after a restore, and what its log keeps of the unit's times. */
class LoadOfALostLogTest {
    private static final int RATED_WATTS = 5_000;
    private static final int TIMER_MILLIS = 300_000;
    private static final PoolSettings LOST =
            PoolSettings.newBuilder().setSoldW(RATED_WATTS).setDeadlineMs(4_000).build();
    private static final PoolSettings RESTORED = LOST.toBuilder().setLeap(1_000).build();

    private final Planner planner = Planner.create();

    private static Unit.Builder unit(boolean slow) {
        return Unit.newBuilder()
                .setMaker("acme")
                .setDischargeW(RATED_WATTS)
                .setChargeW(RATED_WATTS)
                .setCapacityWh(10_000)
                .setWritesPerDay(slow ? 288 : 0);
    }

    private double wattsAt(long nowMillis) {
        var inForce = new InForce(1);
        planner.proof(nowMillis);
        planner.addInForce(inForce, nowMillis);
        return inForce.watts(0, 1);
    }

    /** A lost log is founded anew, and has its units and a planner, before the restore comes. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEnrolledTimeCountsFromTheRestoreOn(boolean slow) {
        planner.enrol(LOST, List.of(unit(slow).setRevertMs(TIMER_MILLIS).build()));
        assertThat(wattsAt(0)).isZero();

        planner.enrol(RESTORED, List.of());

        assertThat(wattsAt(1_000)).isEqualTo(RATED_WATTS);
        assertThat(wattsAt(2 * TIMER_MILLIS)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesAStatedTimeThatTheRestoreBrings(boolean slow) {
        planner.enrol(LOST, List.of(unit(slow).build()));
        assertThat(wattsAt(0)).isZero();

        planner.enrol(
                RESTORED,
                List.of(unit(slow)
                        .setStated(KeptSetpoint.newBuilder().setRevertMs(TIMER_MILLIS))
                        .build()));

        assertThat(wattsAt(1_000)).isEqualTo(RATED_WATTS);
        assertThat(wattsAt(TIMER_MILLIS)).isEqualTo(RATED_WATTS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSlotThatAUnitWasLeavingCountsToo(boolean slow) {
        planner.enrol(RESTORED, List.of(left(slow).setMoving(true).build()));

        assertThat(wattsAt(0)).isEqualTo(RATED_WATTS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noSuccessorPresumesThatAgainOnceItHasEnded(boolean slow) {
        List<Unit> units = List.of(left(slow).clearTransfer().setMoving(true).build());
        planner.enrol(RESTORED, units);
        Map<Integer, UnreadUnit> rows = new HashMap<>();
        for (long nowMillis = 0; nowMillis < 2 * TIMER_MILLIS; nowMillis += 10_000) {
            planner.proof(nowMillis);
            planner.unreadChanges(nowMillis).ifPresent(changes -> {
                changes.getEndedSlotsList().forEach(rows::remove);
                changes.getUnitsList().forEach(row -> rows.put(row.getSlot(), row));
                planner.loggedUnread(Map.copyOf(rows));
            });
        }

        Planner successor = Planner.create();
        successor.enrol(RESTORED, units);
        successor.loggedUnread(rows);
        successor.proof(0);
        var inForce = new InForce(1);
        successor.addInForce(inForce, 0);

        assertThat(inForce.watts(0, 1)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void butNotOneThatItHadLeft(boolean slow) {
        planner.enrol(RESTORED, List.of(left(slow).build()));

        assertThat(wattsAt(0)).isZero();
    }

    @Test
    void nothingIsPresumedOfAUnitWithNoRowThatBecomesSlow() {
        planner.enrol(LOST, List.of(unit(false).setRevertMs(TIMER_MILLIS).build()));
        planner.plan(0);

        planner.enrol(LOST, List.of(unit(true).setRevertMs(TIMER_MILLIS).build()));

        assertThat(wattsAt(15_000)).isZero();
    }

    @ParameterizedTest
    @EnumSource(names = {"ACTIVE", "RETIRED"})
    void anHeirPresumesNothingOfASlowUnitThatItsParentNeverLoaded(Unit.Standing inParent) {
        Unit.Builder unit = unit(true).setRevertMs(TIMER_MILLIS);
        Planner parent = Planner.create();
        parent.enrol(LOST, List.of(unit.setStanding(inParent).build()));
        parent.proof(0);
        PoolSettings.Builder heir = LOST.toBuilder();
        heir.getShardBuilder().setModulus(2).setInheritedSlots(1).setStage(Shard.Stage.RELEASED);
        planner.enrol(
                heir.build(), List.of(unit.setStanding(Unit.Standing.RETIRED).build()));
        planner.learn(0, 1, parent.lessons(0, 1, 1, 0), 0);
        planner.proof(0);

        heir.getShardBuilder().setStage(Shard.Stage.OWNING);
        planner.enrol(
                heir.build(), List.of(unit.setStanding(Unit.Standing.ACTIVE).build()));

        assertThat(wattsAt(15_000)).isZero();
        assertThat(planner.unreadChanges(15_000).orElseThrow().getUnitsList())
                .as("the row by which a successor knows that")
                .singleElement()
                .matches(row -> row.hasKept() && row.getKept().getMostW() == 0);
    }

    private static Unit.Builder left(boolean slow) {
        return unit(slow)
                .setRevertMs(TIMER_MILLIS)
                .setStanding(Unit.Standing.RETIRED)
                .setTransfer(ByteString.copyFromUtf8("elsewhere"));
    }

    /** The record keeps the times of a slot's last row, and backups take them from there. */
    @Test
    void theLastRowOfAUnitWhoseTimeWasTakenBackHasNone() {
        planner.enrol(LOST, List.of(unit(false).setRevertMs(Reverts.NEVER).build()));
        Map<Integer, UnreadUnit> rows = new HashMap<>();
        Map<Integer, UnreadUnit> lastRows = new HashMap<>();
        for (long nowMillis = 0; nowMillis < 20_000; nowMillis += 500) {
            if (nowMillis == 10_000) {
                assertThat(lastRows.values()).hasSize(1);
                planner.enrol(LOST, List.of(unit(false).build()));
            }
            planner.heard(
                    ReportRow.of(Report.newBuilder()
                            .setBootId(1)
                            .setClockMs(nowMillis + 1)
                            .setDeliveredW(0)
                            .setChargePct(50)
                            .build()),
                    nowMillis);
            planner.proof(nowMillis);
            planner.unreadChanges(nowMillis).ifPresent(changes -> {
                changes.getEndedSlotsList().forEach(rows::remove);
                changes.getUnitsList().forEach(row -> rows.put(row.getSlot(), row));
                lastRows.putAll(rows);
                planner.loggedUnread(Map.copyOf(rows));
            });
        }

        assertThat(rows).isEmpty();
        assertThat(lastRows.values()).allMatch(row -> row.getKept().getRevertMs() == 0);
    }

    /** Its agent stated a timer only to the lost log, and died under load. The backup has nothing that tells it from others. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesATimeThatWasFirstStatedAfterTheBackup(boolean slow) {
        restoreAgo(0, slow);

        assertThat(wattsAt(0)).as("the load that an unheard unit may have").isEqualTo(RATED_WATTS);
        assertThat(wattsAt(290_000)).isEqualTo(RATED_WATTS);
        assertThat(wattsAt(400_000)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void butNotAgainForALaterPlanner(boolean slow) {
        restoreAgo(400, slow);
        wattsAt(0);

        assertThat(wattsAt(70_000)).isZero();
    }

    @Test
    void norOnceItsAgentHasStatedNone() {
        restoreAgo(0, false);
        planner.proof(0);
        planner.heard(
                ReportRow.of(Report.newBuilder()
                        .setBootId(1)
                        .setClockMs(1)
                        .setDeliveredW(0)
                        .build()),
                0);

        assertThat(wattsAt(20_000)).isZero();
        assertThat(planner.unreadChanges(20_000)).isEmpty();
    }

    private void restoreAgo(int seconds, boolean slow) {
        var now = Instant.parse("2027-01-15T08:00:00Z");
        planner.enrol(
                LOST.toBuilder().setLeap(Leaps.at(now.minusSeconds(seconds))).build(),
                List.of(unit(slow).build()));
        planner.dated(now.toEpochMilli(), 0);
    }
}
