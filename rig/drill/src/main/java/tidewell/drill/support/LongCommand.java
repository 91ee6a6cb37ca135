package tidewell.drill.support;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;
import tidewell.common.Subcommand;

/** A command that runs for a while, says how it is going, and exits with 1 if it fails or its check does. */
public abstract class LongCommand implements Subcommand, Callable<Integer> {
    @Spec
    private CommandSpec spec;

    /** Returns whether all went well. */
    protected abstract boolean run(Progress progress) throws IOException, InterruptedException;

    @Override
    public final Integer call() throws IOException, InterruptedException {
        try {
            return run(new Progress(spec.commandLine().getOut())) ? ExitCode.OK : ExitCode.SOFTWARE;
        } catch (DrillFailure failure) {
            spec.commandLine().getErr().println("tidewell: " + failure.getMessage());
            return ExitCode.SOFTWARE;
        }
    }
}
