package tidewell.drill.operate;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tidewell.drill.profile.Profiler;

@Command(name = "profile", description = "Shows where the CPU goes on a node that is started by hand.")
final class ProfileCommand {
    @Spec
    private CommandSpec spec;

    @Command(name = "start", description = "Prints the JVM option with which a node leaves its samples in DIR/profile.")
    void start(@Parameters(paramLabel = "DIR") Path history) throws IOException {
        new Profiler(history).jvmOptions("node").forEach(spec.commandLine().getOut()::println);
    }

    @Command(name = "stages", description = "Writes the CPU time of each stage in every 5 s of those samples, as CSV.")
    void stages(@Parameters(paramLabel = "DIR") Path history, @Parameters(paramLabel = "FILE") Path file)
            throws IOException {
        Profiler.writeStages(history, file);
    }
}
