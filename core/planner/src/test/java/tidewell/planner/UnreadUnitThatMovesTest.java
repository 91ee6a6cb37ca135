package tidewell.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tidewell.planner.model.InForce;
import tidewell.protocol.ReportRow;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Unit;
import tidewell.protocol.log.UnreadUnit;
import tidewell.protocol.unit.Report;

/** An inverter with no stated time was lost to its agent under a load, and its unit then leaves its slot. */
class UnreadUnitThatMovesTest {
    private static final int WATTS = 3_000;
    private static final PoolSettings POOL =
            PoolSettings.newBuilder().setSoldW(5_000).setDeadlineMs(4_000).build();
    private static final Unit UNIT = Unit.newBuilder()
            .setMaker("acme")
            .setDischargeW(5_000)
            .setChargeW(5_000)
            .setCapacityWh(10_000)
            .build();

    private final Planner planner = Planner.create();

    @Test
    void itsLoadCountsAndKeepsItsRowUntilItIsRead() {
        loseUnderLoad();
        leave("elsewhere");

        assertThat(wattsAt(600_000)).isEqualTo(WATTS);
        assertThat(planner.unreadChanges(600_000)).isEmpty();

        for (long millis = 600_000; millis < 610_000; millis += 500) {
            planner.heard(ReportRow.of(report(millis).setDeliveredW(0).build()), millis);
            planner.proof(millis);
        }
        assertThat(wattsAt(610_000)).isZero();
    }

    @Test
    void aRetirementIsTheDesksWordThatItHasEnded() {
        loseUnderLoad();
        leave("");

        assertThat(wattsAt(60_000)).isZero();
    }

    /** Nothing could end that, since the unit may have its next slot by then. */
    @Test
    void nothingIsPresumedOfOneThatLeftUnloaded() {
        leave("elsewhere");
        planner.heard(ReportRow.of(report(0).setEpoch(7).build()), 0);

        assertThat(wattsAt(60_000)).isZero();
    }

    private void loseUnderLoad() {
        planner.enrol(POOL, List.of(UNIT));
        planner.loggedUnread(Map.of(
                0, UnreadUnit.newBuilder().setNoReading(true).setMostW(WATTS).build()));
        planner.proof(0);
    }

    private void leave(String transfer) {
        planner.enrol(
                POOL,
                List.of(UNIT.toBuilder()
                        .setStanding(Unit.Standing.RETIRED)
                        .setTransfer(ByteString.copyFromUtf8(transfer))
                        .build()));
    }

    private static Report.Builder report(long millis) {
        return Report.newBuilder().setBootId(1).setClockMs(millis + 1).setChargePct(50);
    }

    private double wattsAt(long nowMillis) {
        var inForce = new InForce(1);
        planner.proof(nowMillis);
        planner.addInForce(inForce, nowMillis);
        return inForce.watts(0, 1);
    }
}
