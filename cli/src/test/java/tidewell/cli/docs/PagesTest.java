package tidewell.cli.docs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;
import picocli.CommandLine.MissingParameterException;
import picocli.CommandLine.ParameterException;
import tidewell.cli.Main;
import tidewell.common.Subcommand;

/** What can be checked of every page without running anything. */
class PagesTest {
    private static final Pattern CALL = Pattern.compile("(?:^|\\./|until )tidewell ((?:'[^']*'|[^'#|&;>])*)");
    private static final Pattern WORD = Pattern.compile("'[^']*'|\\S+");
    /** The launcher carries these out itself. */
    private static final List<String> LAUNCHER_COMMANDS = List.of("test", "format", "prepare");

    static List<Page> manual() throws IOException {
        return Page.manual();
    }

    static Stream<Page> manualAndJournal() throws IOException {
        return Stream.concat(Page.manual().stream(), Page.under("journal").stream());
    }

    @ParameterizedTest
    @MethodSource("manualAndJournal")
    void everyLinkLeadsSomewhere(Page page) {
        Path file = Page.ROOT.resolve(page.name());
        for (String link : page.links()) {
            String[] parts = link.split("#", 2);
            Path target = parts[0].isEmpty() ? file : file.resolveSibling(parts[0]);
            assertThat(target).as("%s links to %s", page, link).exists();
            if (parts.length > 1) {
                assertThat(Page.read(target.toString()).anchors())
                        .as("%s links to %s", page, link)
                        .contains(parts[1]);
            }
        }
    }

    @Test
    void theContentsListEveryPage() throws IOException {
        Page contents = Page.read("docs/README.md");
        assertThat(contents.links())
                .containsAll(Page.under("docs").stream()
                        .filter(page -> !page.equals(contents))
                        .map(page -> page.name().substring("docs/".length()))
                        .toList());
    }

    @ParameterizedTest
    @MethodSource("manual")
    void everyCommandIsOneThatTheShellAndTidewellTake(Page page) throws IOException, InterruptedException {
        for (String command : page.commands()) {
            assertThat(new ProcessBuilder("bash", "-n", "-c", command).start().waitFor())
                    .as("the syntax of %s", command)
                    .isZero();
            arguments(command).ifPresent(arguments -> parse(page, arguments, false));
        }
        page.mentions().forEach(mention -> parse(page, arguments(mention).orElseThrow(), true));
    }

    @Test
    void aCommandThatHasDriftedIsCaught() {
        var page = new Page("drifted.md", "```sh\n./tidewell units apply \\\n  fleet.csv --dry # a comment\n```\n");
        List<String> arguments = arguments(page.commands().getFirst()).orElseThrow();

        assertThatThrownBy(() -> parse(page, arguments, false)).hasMessageContaining("Unknown option: '--dry'");
    }

    /** Variables and placeholders stand for numbers, which also pass for names. */
    private static Optional<List<String>> arguments(String command) {
        return CALL.matcher(command.replace("\\\n", " "))
                .results()
                .findFirst()
                .map(call -> WORD.matcher(call.group(1))
                        .results()
                        .map(MatchResult::group)
                        .filter(word -> !word.equals("..."))
                        .map(word -> word.matches("\\$\\w+|[A-Z]") ? "1" : word)
                        .toList());
    }

    private static void parse(Page page, List<String> arguments, boolean mayBeIncomplete) {
        if (LAUNCHER_COMMANDS.contains(arguments.getFirst())) {
            return;
        }
        var tidewell = new CommandLine(Main.class);
        ServiceLoader.load(Subcommand.class).stream()
                .filter(provider -> provider.type()
                        .getAnnotation(CommandLine.Command.class)
                        .name()
                        .equals(arguments.getFirst()))
                .forEach(provider -> tidewell.addSubcommand(provider.get()));
        try {
            tidewell.setCaseInsensitiveEnumValuesAllowed(true).parseArgs(arguments.toArray(String[]::new));
        } catch (ParameterException problem) {
            if (!(mayBeIncomplete && problem instanceof MissingParameterException)) {
                throw new AssertionError(page + " shows tidewell " + arguments + ": " + problem.getMessage(), problem);
            }
        }
    }
}
