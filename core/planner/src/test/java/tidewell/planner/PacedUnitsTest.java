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
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Report;

/** A target of zero is due just after the last report of an idle unit that was asked to report every 2 s. */
class PacedUnitsTest {
    private static final int UNITS = 10;
    private static final int PACE_MILLIS = 2_000;
    private static final int DUE_MILLIS = 30_100;

    private final Planner planner = Planner.create();

    PacedUnitsTest() {
        var unit = Unit.newBuilder()
                .setMaker("m")
                .setDischargeW(5_000)
                .setChargeW(5_000)
                .setCapacityWh(10_000);
        planner.enrol(
                Pools.defaults("p", 160_000),
                IntStream.range(0, UNITS)
                        .mapToObj(slot -> unit.setSlot(slot).build())
                        .toList());
    }

    private void hear(int slot, int millis, int periodMillis, int watts) {
        var report = Report.newBuilder()
                .setSlot(slot)
                .setBootId(1)
                .setClockMs(millis)
                .setLeastPeriodMs(500)
                .setPeriodMs(periodMillis)
                .setDeliveredW(watts)
                .setChargePct(50)
                .setDischargeLimitW(5_000)
                .setChargeLimitW(5_000);
        planner.heard(ReportRow.of(report.build()), millis);
    }

    private Outlook outlookAt(int millis, int ownWatts) {
        if (millis % 500 == 0) {
            IntStream.range(1, UNITS).forEach(slot -> hear(slot, millis, 0, 0));
            planner.commanded(Stamp.of(1, millis / 500), Setpoints.getDefaultInstance(), millis);
        }
        if (millis % PACE_MILLIS == 0) {
            hear(0, millis, millis == 0 ? 0 : PACE_MILLIS, millis > DUE_MILLIS ? ownWatts : 0);
        }
        if (millis == DUE_MILLIS) {
            planner.aim(2, Aim.REST, millis);
        }
        return planner.outlook(2, millis, false);
    }

    private List<Outlook> outlooksIfItThenGives(int ownWatts) {
        return IntStream.iterate(0, millis -> millis < DUE_MILLIS + 4_000, millis -> millis + 100)
                .mapToObj(millis -> outlookAt(millis, ownWatts))
                .toList();
    }

    @Test
    void itIsNotMetIfThatUnitHasBegunToGivePowerByItself() {
        assertThat(outlooksIfItThenGives(4_000)).noneMatch(Outlook.Met.class::isInstance);
    }

    @Test
    void otherwiseItIsMetOnceThatUnitHasReported() {
        assertThat(outlooksIfItThenGives(0)).contains(new Outlook.Met());
    }
}
