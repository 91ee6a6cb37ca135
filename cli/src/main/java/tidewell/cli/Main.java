package tidewell.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ServiceLoader;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import tidewell.input.InputException;
import tidewell.input.Subcommand;

/** The {@code tidewell} command. It exits with 2 on bad input, and with 1 when a check fails. */
@Command(
        name = "tidewell",
        description = "The dispatch core of a battery aggregator.",
        version = "tidewell 0.1.0",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT)
public final class Main {
    private Main() {}

    public static void main(String[] args) {
        var commandLine = new CommandLine(new Main());
        ServiceLoader.load(Subcommand.class).forEach(commandLine::addSubcommand);
        commandLine.setCaseInsensitiveEnumValuesAllowed(true).setExecutionExceptionHandler(Main::explain);
        System.exit(commandLine.execute(args));
    }

    private static int explain(Exception problem, CommandLine command, ParseResult parsed) throws Exception {
        String message = switch (problem) {
            case InputException input -> input.getMessage();
            case UncheckedIOException wrapper -> String.valueOf(wrapper.getCause());
            case IOException io -> io.toString();
            default -> throw problem;
        };
        command.getErr().println("tidewell: " + message);
        return CommandLine.ExitCode.USAGE;
    }
}
