package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.protocol.NoticeKinds;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.Reports;

/** A gateway that cannot read the houses shows each setpoint as delivered, and states the unit's whole rating as its doubt. */
@Tag("slow")
class GuessedBaselineTest {
    /** The grid gets half of the target throughout, which no reading shows. */
    @Test
    void aMissThatIsWithinTheStatedDoubtHasAnAlarm() {
        Hearing run = Agents.WITH_NOTHING_BUT_READINGS.of(
                "units: 100, duration_s: 60, drops_per_h: 0, columns: {sim_gain: 0.5}", _ -> 0.3);
        run.trial.sockets.firmware = reports -> {
            Reports.Builder sent = reports.toBuilder();
            for (Report.Builder report : sent.getReportsBuilderList()) {
                report.setDeliveredW(report.getSetpointW() + (int) (report.getClockMs() / 500 % 2))
                        .setDoubtW((int) run.pool
                                .units()
                                .get(report.getSlot())
                                .nameplate()
                                .dischargeWatts());
            }
            return sent.build();
        };
        run.run();

        assertThat(run.told)
                .filteredOn(told -> told.atMillis() > 20_000 && told.atMillis() < 58_000)
                .as(
                        "the notices, while power is at most %.0f of %.0f kW",
                        run.kw(20_000, 58_000).max().orElseThrow(), run.targetKw(0))
                .anyMatch(told -> NoticeKinds.isAlarm(told.notice()));
    }
}
