package tidewell.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.list;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.verification.machine.Rewiring;
import tidewell.verification.machine.VirtualJdk;
import tidewell.verification.node.CommandChecker;
import tidewell.verification.node.GoingLive;

/** The page takes a new user from a spreadsheet to a passed test. */
@Tag("slow")
class GoingLiveTest {
    @Test
    void itsCommandsWorkAsWritten(@TempDir Path folder) throws ReflectiveOperationException {
        assertThat(follow(folder, "going-live.md"))
                .asInstanceOf(list(String.class))
                .allMatch(line -> line.startsWith("done: "))
                .anyMatch(line -> line.contains("Testing 4 units of pool north") && line.contains("PASSED"))
                .last()
                .matches(line -> line.startsWith("done: verify"));
    }

    @Test
    void soDoThoseOfGridLimitsOnItsFleet(@TempDir Path folder) throws ReflectiveOperationException {
        assertThat(follow(folder, "going-live.md", "grid-limits.md"))
                .asInstanceOf(list(String.class))
                .allMatch(line -> line.startsWith("done: "))
                .anyMatch(line -> line.matches("done: limits list.*12.5 +8.0 +connection agreement.*order-17"))
                .last()
                .matches(line -> line.contains("order-17: max_up_kw 0 -> (none)"));
    }

    private static Object follow(Path folder, String... pages) throws ReflectiveOperationException {
        return new Rewiring(List.of(VirtualJdk.class, CommandChecker.class), Optional.empty())
                .loadClass(GoingLive.class.getName())
                .getMethod("run", Path.class, List.class)
                .invoke(null, folder, List.of(pages));
    }
}
