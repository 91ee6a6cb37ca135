package tidewell.drill;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tidewell.drill.local.Sizing;
import tidewell.drill.support.LongCommand;
import tidewell.drill.support.Progress;
import tidewell.scenario.Recipe;

@Command(
        name = "demo",
        description = "Takes 3 nodes and 60,000 simulated batteries through a maker's outage, a hidden drain and a"
                + " paused coordinator, and scores the result.")
public final class DemoCommand extends LongCommand {
    private static final int FULL_FLEET = 60_000;

    @Option(names = "--units", paramLabel = "N", description = "The fleet's size (default: 60,000, if it fits here).")
    private @Nullable Integer units;

    @Option(
            names = "--out",
            paramLabel = "DIR",
            defaultValue = "out/demo",
            description = "The folder for the history and the report (default: ${DEFAULT-VALUE}).")
    private Path out;

    @Mixin
    private final HardwareOption hardware = new HardwareOption();

    @Override
    protected boolean run(Progress progress) throws IOException, InterruptedException {
        Recipe recipe = hardware.named("three-failures").with("units", units == null ? fittingFleet(progress) : units);
        Path file = recipe.writeTo(HistoryFolder.generated(out));
        return Drill.run(file, out, Set.of(Drill.Extra.LIVE_POOLS, Drill.Extra.QUICK_START), progress)
                .ok();
    }

    private static long fittingFleet(Progress progress) {
        Sizing.Machine machine = Sizing.Machine.here();
        long fitting = Math.min(FULL_FLEET, machine.comfortableUnits());
        if (fitting < FULL_FLEET) {
            progress.say(
                    "This machine has %d cores and %d GiB, so the fleet is %,d units. Add --units %d for all of it."
                            .formatted(machine.cores(), machine.memoryMib() >> 10, fitting, FULL_FLEET));
        }
        return fitting;
    }
}
