package tidewell.modbus.probe;

import java.io.PrintWriter;
import java.util.List;
import tidewell.common.FleetRow;
import tidewell.common.Numbers;
import tidewell.common.RevertTimes;
import tidewell.common.SlowLimits;
import tidewell.common.TableWriter;
import tidewell.common.Words;

/**
 * What a probe that has passed has measured.
 *
 * @param reachMillis from a write until the readings showed most of it, in the slower direction
 * @param settleMillis from a release until they no longer did
 * @param meterLagMillis how much later the site meter shows a step than the inverter, or the reverse
 * @param capacityWattHours NaN if no register has it
 */
public record Findings(
        long reachMillis,
        long settleMillis,
        long meterLagMillis,
        int revertMillis,
        double dischargeWatts,
        double chargeWatts,
        double capacityWattHours) {
    private static final long DEADLINE_MILLIS = 4_000;

    /** For a target to be committed and split, and for a reading to come back. */
    private static final long DISPATCH_MILLIS = 1_000;

    private static final long FASTEST_PERIOD_MILLIS = 2_000;

    public String verdict(int commandGapMillis) {
        if (commandGapMillis > FASTEST_PERIOD_MILLIS) {
            return "This site cannot meet 4 s: it takes a new setpoint only every %s s."
                    .formatted(seconds(commandGapMillis));
        }
        long neededMillis = reachMillis + DISPATCH_MILLIS;
        return neededMillis <= DEADLINE_MILLIS
                ? "This site can meet 4 s: it shows a setpoint within %s s.".formatted(seconds(reachMillis))
                : "This site cannot meet 4 s: it shows a setpoint only after %s s. Alone, such units need a deadline_ms of %d."
                        .formatted(seconds(reachMillis), Math.ceilDiv(neededMillis, 1_000) * 1_000);
    }

    static String seconds(long millis) {
        return Numbers.plain(Math.ceilDiv(millis, 100) / 10.0);
    }

    /** With its header. */
    public void writeRow(PrintWriter out, String unit, String pool, String maker, int commandGapMillis) {
        var table = new TableWriter(out, FleetRow.ALL_COLUMNS);
        table.text(unit).text(pool).text(maker).text(Words.of(FleetRow.Link.DIRECT));
        for (double thousandfold : List.of(dischargeWatts, chargeWatts, capacityWattHours)) {
            var _ = Double.isNaN(thousandfold) ? table.empty() : table.number(Math.rint(thousandfold) / 1_000);
        }
        table.whole(meterLagMillis).whole(commandGapMillis).empty();
        SlowLimits.NONE.writeTo(new RevertTimes(revertMillis, 0).writeTo(table)).endRow();
        table.flush();
    }
}
