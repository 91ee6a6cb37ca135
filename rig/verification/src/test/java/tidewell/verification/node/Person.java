package tidewell.verification.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import picocli.CommandLine;
import tidewell.common.InputException;
import tidewell.common.Subcommand;
import tidewell.verification.machine.Network;
import tidewell.verification.machine.Program;
import tidewell.verification.world.Timeline;
import tidewell.web.Json;
import tidewell.web.NodeClient;
import tools.jackson.databind.JsonNode;

/** Someone at a terminal, who has the product's commands and its HTTP routes and nothing else. Every call blocks. */
final class Person {
    private static final long RETRY_MILLIS = 1_000;
    private static final int LONGEST_LINE = 400;

    /** {@code refused}: the node said that it is wrong, and not that it failed. */
    record Result(boolean done, boolean refused, boolean brokeOff, String text) {}

    final Program program;
    private final Town town;
    private final Timeline timeline;
    private final String name;

    Person(Town town, String name) {
        this.town = town;
        this.name = name;
        timeline = town.timeline;
        program = town.program(name);
    }

    /** Does a chore about every {@code gapMillis} while it is wanted. The result completes after the last. */
    CompletableFuture<Boolean> keepDoing(long gapMillis, BooleanSupplier wanted, Runnable chore) {
        var over = new CompletableFuture<Boolean>();
        program.atDeath(() -> over.complete(false));
        program.thread(() -> {
            while (!waitUntil(() -> !wanted.getAsBoolean(), timeline.random().nextLong(2 * gapMillis))) {
                chore.run();
            }
            over.complete(true);
        });
        return over;
    }

    void sleep(long millis) {
        var woken = new CompletableFuture<Boolean>();
        program.after(Duration.ofMillis(millis), () -> woken.complete(true));
        woken.join();
    }

    /** Says whether it came true in time. */
    boolean waitUntil(BooleanSupplier condition, long limitMillis) {
        long endMillis = timeline.nowMillis() + limitMillis;
        while (!condition.getAsBoolean()) {
            if (timeline.nowMillis() >= endMillis) {
                return false;
            }
            sleep(Math.min(RETRY_MILLIS, endMillis - timeline.nowMillis()));
        }
        return true;
    }

    /** Gives the command to one node after another, until one does or refuses it. */
    Result insist(String command) {
        return insistAfter(ask(command), command);
    }

    Result insistAfter(Result first, String command) {
        Result result = first;
        while (!result.done() && !result.refused()) {
            sleep(RETRY_MILLIS);
            result = ask(command);
        }
        return result;
    }

    /** Runs {@code tidewell} with these words, against any node. */
    Result ask(String command) {
        return askNode(town.nodes.any(), command);
    }

    Result askNode(int node, String command) {
        return run(command + " --node 127.0.0.1:" + (Network.HTTP_PORT + node));
    }

    Result run(String command) {
        List<String> words = List.of(command.split(" ", -1));
        var out = new StringWriter();
        var line = new CommandLine(subcommand(words.getFirst()))
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(out))
                .setExecutionExceptionHandler((problem, _, _) -> {
                    if (!(problem instanceof InputException
                            || problem instanceof IOException
                            || problem instanceof UncheckedIOException)) {
                        timeline.threw(problem);
                    }
                    out.append(problem.getMessage());
                    return CommandLine.ExitCode.USAGE;
                });
        tell("runs " + command);
        program.lastStatus = 0;
        town.onCommand.run();
        int code = line.execute(words.subList(1, words.size()).toArray(String[]::new));
        tell("got " + code + ": " + out);
        // The world holds a late limit from its loading, which is more than is confirmed.
        boolean done = code == 0 || (code == 1 && words.getFirst().equals("limits"));
        boolean brokeOff = code == CommandLine.ExitCode.USAGE;
        return new Result(done, !done && program.lastStatus / 100 == 4, brokeOff, plain(out.toString()));
    }

    private static Subcommand subcommand(String name) {
        return ServiceLoader.load(Subcommand.class, Person.class.getClassLoader()).stream()
                .filter(provider -> provider.type()
                        .getAnnotation(CommandLine.Command.class)
                        .name()
                        .equals(name))
                .findAny()
                .orElseThrow()
                .get();
    }

    /** Empty if the node gives no answer, or an error. */
    Optional<String> get(int node, String path) {
        try (var client = new NodeClient(Nodes.address(node, ""), null);
                var body = client.open(path)) {
            return Optional.of(new String(body.readAllBytes(), UTF_8));
        } catch (InputException | IOException failed) {
            tell("gets no " + path + " from node " + node + ": " + failed.getMessage());
            return Optional.empty();
        }
    }

    Optional<JsonNode> getJson(int node, String path) {
        return get(node, path).map(Json.MAPPER::readTree);
    }

    <T> T insist(Supplier<Optional<T>> attempt) {
        var results = new ArrayList<T>();
        waitUntil(() -> attempt.get().map(results::add).isPresent(), Integer.MAX_VALUE);
        return results.getFirst();
    }

    /** Returns its path. */
    String save(String file, String text) {
        try {
            return Files.writeString(town.folder.resolve(file), text).toString();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void tell(String text) {
        String line = plain(text);
        timeline.tell(name + " " + line.substring(0, Math.min(line.length(), LONGEST_LINE)));
    }

    private String plain(String text) {
        return text.replace(town.folder + "/", "").strip().replace("\n", " | ");
    }
}
