package tidewell.drill;

import picocli.CommandLine.Option;
import tidewell.scenario.Recipe;

/** The fleets that people are shown have real hardware unless they ask otherwise. */
final class HardwareOption {
    @Option(
            names = "--hardware",
            paramLabel = "real|ideal",
            defaultValue = "real",
            description = "Each maker's real meters and limits, or perfect ones (default: ${DEFAULT-VALUE}).")
    private String kind;

    Recipe named(String recipe) {
        return Recipe.named(recipe).with("hardware", kind);
    }
}
