package tidewell.verification;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.verification.node.NodeSeeds;
import tidewell.verification.world.Check;

/** Another JVM hashes objects and orders its sets in another way. This one runs the seeds side by side, and that one in turn. */
@Tag("slow")
public class AFailingSeedReplaysTest {
    private static final int SEEDS = 6;

    private static final Mutant A_WATT_TOO_MANY =
            new Mutant("node.api.OperatorSign", "return factor * Math.round(", "return 1 + factor * Math.round(");

    @Test
    void inAnotherProcessToTheMicrosecond(@TempDir Path folder) throws Exception {
        A_WATT_TOO_MANY.compileInto(folder);
        var command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of(
                "-ea",
                "-Dlogs=" + Boolean.getBoolean("logs"),
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName(),
                folder.toString()));
        Process other = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("output").toFile())
                .start();
        try {
            String here = tell(folder, LongStream.range(0, SEEDS).parallel());

            assertThat(other.waitFor())
                    .as(Files.readString(folder.resolve("output")))
                    .isZero();
            assertThat(here).contains(Check.DURABLE.name()).isEqualTo(Files.readString(folder.resolve("there")));
        } finally {
            other.destroyForcibly();
        }
    }

    public static void main(String[] args) throws IOException {
        Files.writeString(Path.of(args[0], "there"), tell(Path.of(args[0]), LongStream.range(0, SEEDS)));
    }

    /** The findings, the story, and a hash of the time of every event. */
    private static String tell(Path changedClasses, LongStream seeds) {
        return seeds.mapToObj(new NodeSeeds(Optional.of(changedClasses)))
                .map(run -> run + "\n" + run.counts() + "\n" + run.timeline().fingerprint())
                .collect(Collectors.joining("\n"));
    }
}
