package tidewell.verification.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Follows pages of the manual on whole nodes in virtual time: saves their files, and gives their commands. */
public final class GoingLive {
    private static final Path PAGES = Path.of("../../docs/operating");
    private static final Pattern FILE = Pattern.compile("(?s)`([\\w.]+)`:\\n\\n```(?:csv|yaml)\\n(.*?)```");
    private static final Pattern COMMAND = Pattern.compile("(?m)^tidewell (.*)");
    private static final Pattern PATH = Pattern.compile("(?<= )(\\S+\\.(csv|yaml)|results/\\S+)");
    private static final int UNITS = 6;

    private GoingLive() {}

    /** Only on classes that were rewired. Gives each command with what it printed, and stops at one that fails. */
    public static List<String> run(Path folder, List<String> pages) throws IOException {
        var page = new StringBuilder();
        for (String name : pages) {
            page.append(Files.readString(PAGES.resolve(name)));
        }
        Town town = LongStream.iterate(0, seed -> seed + 1)
                .mapToObj(seed -> new Town(seed, folder.resolve("town" + seed)))
                .filter(drawn -> drawn.makersWithClouds == Home.MAKERS)
                .findFirst()
                .orElseThrow();
        Files.createDirectories(town.folder);
        var user = new Person(town, "the user");
        var transcript = new ArrayList<String>();
        var over = new CompletableFuture<Boolean>();
        town.timeline.at(
                0,
                () -> user.program.thread(() -> {
                    town.nodes.ids().forEach(town.nodes::start);
                    town.pools.put("north", new Books(town, "north"));
                    IntStream.range(0, UNITS).forEach(_ -> new Home(town, "north").boot());
                    user.sleep(5_000);
                    FILE.matcher(page).results().forEach(file -> user.save(file.group(1), file.group(2)));
                    over.complete(COMMAND.matcher(page).results().allMatch(line -> {
                        // PrequalificationTest runs that one, which takes over two hours, on a single replica.
                        String command = line.group(1).replaceFirst("de-afrr --out \\S+$", "$0 --dry-run");
                        command = PATH.matcher(command).replaceAll(town.folder + "/$1");
                        Person.Result result = command.startsWith("verify") ? user.run(command) : user.ask(command);
                        transcript.add(
                                (result.done() ? "done: " : "not done: ") + line.group(1) + " | " + result.text());
                        return result.done();
                    }));
                }));
        town.timeline.runUntil(over::isDone, 600_000);
        return transcript;
    }
}
