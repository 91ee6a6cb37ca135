package tidewell.dispatch.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidewell.planner.Planner;
import tidewell.protocol.ReportRow;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.unit.Report;

class NeededCommandsTest {
    private static final int UNITS = 200;

    @Test
    void thoseThatAreLeftOutTakeNothingFromAUnitsDebt() {
        var random = new SplittableRandom(1);
        var reports = new RecentReports();
        reports.grow(UNITS);
        IntStream.range(0, UNITS)
                .forEach(slot -> reports.add(
                        ReportRow.of(Report.newBuilder().setSlot(slot).build()), PlannerInputLog.KEPT_MILLIS));
        var all = new ArrayList<PlannerInput.Commanded>();
        for (int millis = 0; millis < PlannerInputLog.KEPT_MILLIS; millis += 100) {
            var setpoints = Setpoints.newBuilder();
            // From no command to 1.6 a second.
            IntStream.range(0, UNITS)
                    .filter(slot -> random.nextDouble() < 0.16 * slot / UNITS)
                    .forEach(slot -> setpoints.addSlots(slot).addWatts(1).addHoldMs(2_000));
            all.add(new PlannerInput.Commanded(millis, setpoints.build(), millis));
        }
        var needed = new NeededCommands(
                reports,
                all.stream()
                        .map(input -> new PlannerInputLog.Line(input, input.atMillis(), 0))
                        .toList(),
                PlannerInputLog.KEPT_MILLIS);

        List<PlannerInput.Commanded> kept = all.stream().map(needed::of).toList();

        assertThat(paidUntilSeconds(kept)).isEqualTo(paidUntilSeconds(all));
        assertThat(count(kept)).isLessThan(count(all) * 2 / 3);
    }

    private static double[] paidUntilSeconds(List<PlannerInput.Commanded> revisions) {
        double[] seconds = new double[UNITS];
        for (PlannerInput.Commanded revision : revisions) {
            for (int slot : revision.setpoints().getSlotsList()) {
                seconds[slot] = Math.max(seconds[slot], revision.atMillis() / 1e3) + Planner.SECONDS_PER_COMMAND;
            }
        }
        return seconds;
    }

    private static int count(List<PlannerInput.Commanded> revisions) {
        return revisions.stream()
                .mapToInt(revision -> revision.setpoints().getSlotsCount())
                .sum();
    }
}
