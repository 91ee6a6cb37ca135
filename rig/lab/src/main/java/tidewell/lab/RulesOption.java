package tidewell.lab;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Option;
import tidewell.common.InputException;
import tidewell.common.Words;
import tidewell.planner.tuning.SteeringRule;

/** The option by which the lab and the gate leave steering rules out. */
final class RulesOption {
    // Shows what a rule is worth; there is no gain to measure. Off by default, since a node follows every rule. Turn it
    // on before you add, change or delete one. See journal/decisions/steering-rules.md.
    @Option(
            names = "--without",
            split = ",",
            paramLabel = "RULE",
            description = "Leave these steering rules out of the product's planner, such as ringing or reserve.")
    List<String> names = List.of();

    Set<SteeringRule> leftOut() {
        return names.stream().map(RulesOption::rule).collect(toSet());
    }

    private static SteeringRule rule(String name) {
        return Arrays.stream(SteeringRule.values())
                .filter(rule -> Words.of(rule).equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(() -> new InputException("--without: " + name + " is not a steering rule. Use one of: "
                        + Arrays.stream(SteeringRule.values()).map(Words::of).collect(joining(", ")) + "."));
    }
}
