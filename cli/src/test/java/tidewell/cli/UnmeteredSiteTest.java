package tidewell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class UnmeteredSiteTest extends RealAgents {
    @Test
    void sunSpecStartsOnlyOnceItsInstallerHasChosen() throws Exception {
        var words = Stream.concat(
                        Stream.of(sunSpecAgent()).filter(word -> !word.startsWith("--own-control")),
                        Stream.of("--nodes=node.invalid:1", "--pool=p", "--unit=u", "--journal=" + journal()))
                .toList();
        Process agent = new ProcessBuilder(words).redirectErrorStream(true).start();
        try {
            assertThat(agent.waitFor(90, TimeUnit.SECONDS)).isTrue();
            assertThat(agent.getInputStream().readAllBytes()).asString().contains("no site meter", "--own-control");
            assertThat(agent.exitValue()).isEqualTo(2);
        } finally {
            agent.destroy();
        }
    }
}
