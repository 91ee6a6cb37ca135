package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.protocol.log.Notice;
import tidewell.protocol.unit.Report;

/** The first few of 150 sites have no meter, so that under a load they may be giving anything. */
@Tag("slow")
class UnprovableUnitsTest {
    private static void stateIt(Report.Builder report) {
        report.setDoubtW(report.getSetpointW() == 0 ? 0 : Integer.MAX_VALUE);
    }

    private static Hearing run(int sites, double share, Consumer<Report.Builder> agent) {
        Hearing run = Hearing.of("seed: 1, units: 150, duration_s: 40, drops_per_h: 0", _ -> share);
        run.trial.sockets.firmware = reports -> {
            var changed = reports.toBuilder();
            changed.getReportsBuilderList().stream()
                    .filter(report -> report.getSlot() < sites)
                    .forEach(report -> agent.accept(report.setRecordsFromReadings(true)));
            return changed.build();
        };
        return run.run();
    }

    @ParameterizedTest
    @CsvSource({"1, true", "15, true", "15, false"})
    void thePoolProvesItsTargetsWithoutThem(int sites, boolean stated) {
        Hearing run = run(sites, 0.6, stated ? UnprovableUnitsTest::stateIt : _ -> {});

        assertThat(run.score().verdicts()).allMatch(verdict -> !verdict.scored() || verdict.delivered(true));
        assertThat(IntStream.range(5, run.pool.targets().size()))
                .as("targets that are met")
                .allMatch(target ->
                        run.told.stream().anyMatch(told -> told.target() == target && told.is(Notice.Kind.MET)));
    }

    @Test
    void theyAreLoadedWhenTheOthersAreNotEnough() {
        assertThat(lastAllocatedWatts(run(15, 4, UnprovableUnitsTest::stateIt)))
                .isGreaterThan(0.98 * lastAllocatedWatts(run(0, 4, UnprovableUnitsTest::stateIt)));
    }

    private static double lastAllocatedWatts(Hearing run) {
        long epoch = run.pool.targets().size() - 1L;
        return (double) run.recording.revisions.stream()
                .map(Recording.Revision::allocation)
                .filter(revision -> revision.getEpoch() == epoch)
                .toList()
                .getLast()
                .getAllocatedW();
    }
}
