package tidewell.desk.record.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tidewell.common.InputException;
import tidewell.common.Numbers;
import tidewell.common.Subcommand;
import tidewell.common.Yaml;
import tidewell.settlement.Document;
import tidewell.settlement.Question;
import tidewell.settlement.prequalify.Profile;
import tidewell.settlement.prequalify.Report;
import tidewell.settlement.prequalify.Trace;
import tidewell.settlement.prequalify.Verdict;
import tidewell.web.NodeClient;
import tidewell.web.NodeOptions;
import tools.jackson.databind.JsonNode;

/** {@code tidewell prequalify}. The cluster runs the test, and this only asks for it, waits, and judges its record. */
@Command(
        name = "prequalify",
        description = "Run a market's test on a pool or a group of its units, and judge it. Exits with 1 if it fails.")
public final class PrequalifyCommand implements Subcommand, Callable<Integer> {
    private static final int POLL_SECONDS = 10;

    /** A node that fails may be restarting, and the test goes on without it. */
    private static final int MOST_ATTEMPTS = 12;

    private static final double LEAST_KW = 0.1;
    private static final double MOST_KW = 1e8;

    private interface Read<T> {
        T get() throws IOException;
    }

    @Option(names = "--pool", required = true, paramLabel = "NAME", description = "The pool.")
    private String name;

    @Option(
            names = "--group",
            paramLabel = "NAME",
            description = "Test only the units of this group, while the others serve the pool (default: all).")
    private @Nullable String group;

    @Option(names = "--kw", paramLabel = "POWER", description = "The power to qualify for.")
    private @Nullable String power;

    @Option(names = "--profile", paramLabel = "NAME", description = "de-afrr, pjm, or a YAML file of your own.")
    private @Nullable String profileName;

    @Option(
            names = "--signal",
            paramLabel = "FILE",
            description =
                    "Follow the market's own signal in place of the profile's: a table of t_s, and signal from -1 to 1.")
    private @Nullable Path signal;

    @Option(names = "--out", paramLabel = "DIR", description = "A new folder, for series.csv and report.html.")
    private @Nullable Path out;

    @Option(names = "--dry-run", description = "Check everything, and begin nothing.")
    private boolean dryRun;

    @Option(names = "--stop", description = "End the pool's test now. It takes only --pool.")
    private boolean stop;

    @Mixin
    private NodeOptions node;

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (NodeClient client = node.client()) {
            var pool = new RemotePool(client, RemotePool.checked(name));
            if (stop
                    && group == null
                    && power == null
                    && profileName == null
                    && signal == null
                    && out == null
                    && !dryRun) {
                stop(pool);
                return 0;
            }
            if (stop || power == null || profileName == null || out == null) {
                throw new InputException("give --kw, --profile and --out to run a test, or only --stop to end one");
            }
            double kw = Yaml.literal("--kw", power).number(LEAST_KW, MOST_KW);
            Profile profile = Profile.read(profileName);
            return test(pool, signal == null ? profile : profile.following(signal), kw, out);
        }
    }

    private int test(RemotePool pool, Profile profile, double kw, Path folder)
            throws IOException, InterruptedException {
        // A folder that cannot be made must not show only after hours.
        Outputs.newFolder(folder, _ -> false);
        JsonNode begun = begin(pool, profile.steps(kw));
        boolean isNew = begun.path("counts").has("begun");
        if (dryRun) {
            say("Dry run, nothing was changed. It would "
                    + (isNew
                            ? begun.path("changes").path(0).asString()
                            : "take up the same test, which was begun before"));
            return 0;
        }
        JsonNode test = patiently(() -> present(pool));
        long fromSecond = test.path("from_s").asLong();
        long untilSecond = fromSecond + profile.targetsKw(kw).length;
        String subject = "%d units of pool %s%s at %s kW, from %s until %s"
                .formatted(
                        test.path("units").asInt(),
                        name,
                        group == null ? "" : ", group " + group + ",",
                        Numbers.plain(kw),
                        Instant.ofEpochSecond(fromSecond),
                        Instant.ofEpochSecond(untilSecond));
        say((isNew ? "Testing " : "Taking up the test of ") + subject + ".");
        say("It goes on if this command is ended. Run the same again for the report, or end it with --stop.");
        awaitEnd(pool, test);

        Question seconds = period(fromSecond, untilSecond).with("tested", true).with("seal", true);
        String live = patiently(() -> series(pool, seconds));
        String series =
                Trace.of(live, kw).breaks() == 0 ? live : patiently(() -> series(pool, seconds.with("resettle", true)));
        Trace trace = Trace.of(series, kw);
        var verdict = new Verdict(profile, kw, trace.kw());
        Outputs.newFolder(folder, partial -> {
            Files.writeString(partial.resolve(Document.SERIES.path()), series);
            Files.writeString(partial.resolve("report.html"), new Report(verdict, trace, subject).html());
            return true;
        });
        verdict.figures().forEach(this::say);
        verdict.faults().forEach(this::say);
        say((verdict.passed() ? "PASSED" : "FAILED") + ": see " + folder.resolve("report.html"));
        patiently(() -> change(pool, "test/forget?from_s=" + fromSecond, Map.of()));
        return verdict.passed() ? 0 : 1;
    }

    private JsonNode begin(RemotePool pool, List<Profile.Step> steps) throws IOException {
        var wanted = new TreeMap<String, Object>();
        wanted.put("seconds", steps.stream().map(Profile.Step::seconds).toList());
        wanted.put("kw", steps.stream().map(Profile.Step::kw).toList());
        if (group != null) {
            wanted.put("group", group);
        }
        return change(pool, "test?dry_run=" + dryRun, wanted);
    }

    private void awaitEnd(RemotePool pool, JsonNode test) throws IOException, InterruptedException {
        for (JsonNode now = test; ; now = patiently(() -> present(pool))) {
            if (!now.has("from_s")
                    || !now.path("from_s").equals(test.path("from_s"))
                    || now.path("stopped").asBoolean()) {
                throw new InputException("the test was ended from elsewhere, so there is no verdict");
            }
            long leftSeconds = now.path("back_s").asLong() - now.path("now_s").asLong();
            if (leftSeconds < 0) {
                return;
            }
            Thread.sleep(Duration.ofSeconds(Math.min(POLL_SECONDS, leftSeconds + 1)));
        }
    }

    private void stop(RemotePool pool) {
        JsonNode test = present(pool);
        if (!test.has("from_s")) {
            say("Pool " + name + " has no test.");
        } else if (test.path("now_s").asLong() >= test.path("back_s").asLong()) {
            change(pool, "test/forget?from_s=" + test.path("from_s"), Map.of());
            say("The test was over. It is forgotten now, so the next one begins anew.");
        } else {
            change(pool, "test/stop?from_s=" + test.path("from_s"), Map.of());
            say("The test has ended. Its units serve the pool again within half a minute.");
        }
    }

    private static JsonNode present(RemotePool pool) {
        return pool.client().get(pool.path("test"), JsonNode.class);
    }

    private static JsonNode change(RemotePool pool, String below, Map<String, Object> body) {
        return pool.client().change(pool.path(below), body, JsonNode.class);
    }

    private static Question period(long fromSecond, long toSecond) {
        return Question.EVERYTHING
                .with("from", Instant.ofEpochSecond(fromSecond))
                .with("to", Instant.ofEpochSecond(toSecond));
    }

    private static String series(RemotePool pool, Question question) throws IOException {
        var text = new ByteArrayOutputStream();
        pool.copy(Document.SERIES.path(), question, text);
        return text.toString(UTF_8);
    }

    private static <T> T patiently(Read<T> read) throws InterruptedException {
        for (int attempt = 1; ; attempt++) {
            try {
                return read.get();
            } catch (IOException | InputException failure) {
                if (attempt == MOST_ATTEMPTS) {
                    throw new InputException(
                            failure.getMessage() + "\nThe test is not lost: run the same command again, on any node.",
                            failure);
                }
            }
            Thread.sleep(Duration.ofSeconds(POLL_SECONDS));
        }
    }

    private void say(String line) {
        spec.commandLine().getOut().println(line);
        spec.commandLine().getOut().flush();
    }
}
