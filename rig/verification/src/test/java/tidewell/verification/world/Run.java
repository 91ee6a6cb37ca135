package tidewell.verification.world;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import tidewell.verification.world.Timeline.Finding;

/**
 * What came of one seed.
 *
 * @param counts how often each thing was put to the test, which shows that a check was not passed for lack of cases
 */
public record Run(long seed, Timeline timeline, Map<String, Long> counts) {
    public List<Finding> findings() {
        return timeline.findings();
    }

    public boolean broke(Check check) {
        return findings().stream().anyMatch(finding -> finding.check() == check);
    }

    @Override
    public String toString() {
        return "seed %d%n%s%n%s"
                .formatted(
                        seed,
                        findings().stream().map(Finding::toString).collect(Collectors.joining("\n")),
                        String.join("\n", timeline.story()));
    }
}
