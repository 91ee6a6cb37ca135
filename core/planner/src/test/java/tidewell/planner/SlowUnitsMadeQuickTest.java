package tidewell.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidewell.planner.model.Outlook;
import tidewell.protocol.Aim;
import tidewell.protocol.Pools;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Report;

/** A slow unit falls silent under the whole target, beside an idle quick one. A table then makes it quick. */
class SlowUnitsMadeQuickTest {
    private static final int WATTS = 7_000;
    private static final int CHANGE_MILLIS = 30_000;
    private static final PoolSettings POOL =
            Pools.defaults("p", 10_000).toBuilder().setDeadlineMs(20_000).build();

    private final Planner planner = Planner.create();

    private static Unit.Builder unit(int slot) {
        return Unit.newBuilder()
                .setSlot(slot)
                .setMaker("m")
                .setDischargeW(10_000)
                .setChargeW(10_000)
                .setCapacityWh(40_000);
    }

    private void hear(int slot, int watts, int millis) {
        var report = Report.newBuilder()
                .setSlot(slot)
                .setBootId(1)
                .setClockMs(millis)
                .setSetpointW(watts)
                .setDeliveredW(watts)
                .setChargePct(50)
                .setDischargeLimitW(10_000)
                .setChargeLimitW(10_000);
        if (watts != 0) {
            report.setEpoch(1).setHoldLeftMs(5_000);
        }
        planner.heard(ReportRow.of(report.build()), millis);
    }

    private void runPastTheChange(int revertMillis) {
        Unit.Builder slow = unit(1).setRevertMs(revertMillis);
        planner.enrol(
                POOL, List.of(unit(0).build(), slow.setReadingEveryMs(15_000).build()));
        hear(1, WATTS, 0);
        for (int millis = 500; millis <= CHANGE_MILLIS; millis += 500) {
            hear(0, 0, millis);
            int epoch = 1 + millis / 2_000;
            if (millis % 2_000 == 0) {
                planner.aim(epoch, new Aim(WATTS, 0), millis);
                var _ = planner.plan(millis);
            }
            planner.commanded(Stamp.of(epoch, 1 + millis % 2_000), Setpoints.getDefaultInstance(), millis);
        }
        planner.enrol(POOL, List.of(slow.setReadingEveryMs(0).build()));
    }

    @Test
    void noOpenTargetIsMetByThePartThatWasLeftToTheQuickUnits() {
        runPastTheChange(300_000);

        assertThat(IntStream.rangeClosed(7, 16).mapToObj(epoch -> planner.outlook(epoch, CHANGE_MILLIS + 100, false)))
                .noneMatch(Outlook.Met.class::isInstance);
    }

    /** A pool with shards judges by its shards' proofs alone. With no timer, only the slow units' sums knew of this load. */
    @Test
    void theProofKeepsTheLoadThatItMayHaveHad() {
        runPastTheChange(0);

        assertThat(planner.proof(CHANGE_MILLIS + 100).possible(25_000, 26_000).highWatts())
                .isGreaterThanOrEqualTo(WATTS);
    }
}
