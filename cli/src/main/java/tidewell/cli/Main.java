package tidewell.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.ServiceLoader;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import tidewell.common.InputException;
import tidewell.common.LocalPaths;
import tidewell.common.StandardOutput;
import tidewell.common.Subcommand;
import tidewell.node.oncall.Release;

/** The {@code tidewell} command. It exits with 2 on bad input, and with 1 when a check fails. */
@Command(
        name = "tidewell",
        description = "The dispatch core of a battery aggregator.",
        footer = "%nRun `tidewell prepare` once after installing, and nodes will start faster.",
        version = "tidewell " + Release.VERSION,
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT)
public final class Main {
    private Main() {}

    public static void main(String[] args) {
        CommandLine command = commandFor(args);
        int code = command.execute(args);
        command.getOut().flush();
        if (StandardOutput.lostText()) {
            command.getErr()
                    .println(
                            "tidewell: the output is not whole, since it could not be written. Is its disk full? What the command changed stays changed.");
            code = CommandLine.ExitCode.USAGE;
        }
        System.exit(code);
    }

    static CommandLine commandFor(String[] args) {
        var commandLine = new CommandLine(new Main());
        subcommandsFor(args).forEach(provider -> commandLine.addSubcommand(provider.get()));
        return commandLine
                .registerConverter(Path.class, Main::localPath)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionExceptionHandler(Main::explain);
    }

    private static Path localPath(String text) {
        LocalPaths.problem(text).ifPresent(problem -> {
            throw new CommandLine.TypeConversionException(problem);
        });
        return Path.of(text);
    }

    /** Only the one that is named, if any is: building them all would slow the restart of a node. */
    private static List<ServiceLoader.Provider<Subcommand>> subcommandsFor(String[] args) {
        var all = ServiceLoader.load(Subcommand.class).stream().toList();
        var named = all.stream()
                .filter(provider -> args.length > 0
                        && provider.type().getAnnotation(Command.class).name().equals(args[0]))
                .toList();
        return named.isEmpty() ? all : named;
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
