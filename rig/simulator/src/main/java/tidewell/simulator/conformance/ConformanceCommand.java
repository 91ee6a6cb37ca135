package tidewell.simulator.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tidewell.common.InputException;
import tidewell.common.Subcommand;
import tidewell.common.Words;
import tidewell.simulator.conformance.Examination.Result;
import tidewell.simulator.conformance.Examination.Verdict;
import tidewell.web.identity.Credentials;

@Command(
        name = "conformance",
        showEndOfOptionsDelimiterInUsageHelp = true,
        description = {
            "Tests a maker's agent over MQTT, and names each rule of the unit protocol that it breaks.",
            "The test moves the battery, and leaves tokens and records in its journal: use an empty one, and clear it"
                    + " before the unit joins a pool."
        })
public final class ConformanceCommand implements Subcommand, Callable<Integer> {
    private static final int MAX_FIRST_PORT = 65_536 - StandIn.NODES;
    private static final int MIN_WATTS = 10;
    private static final int MAX_WATTS = 1_000_000;

    @Spec
    private CommandSpec spec;

    @Parameters(
            paramLabel = "COMMAND",
            description = "Starts the agent. {node} becomes the host:port to say Hello to, and {dir} an empty folder"
                    + " that survives reboots. Without it, you are asked to switch a device on and off.")
    private List<String> command = List.of();

    @Option(names = "--host", defaultValue = "127.0.0.1", description = "Where to listen (default: ${DEFAULT-VALUE}).")
    private String host;

    @Option(names = "--port", description = "The first of three ports (default: any that are free).")
    private int port;

    // Tests an agent's TLS as well. The gain was not measured. Off by default, since it needs a folder from `tidewell
    // pki`. Turn it on for an agent that will use TLS. See journal/decisions/identities.md.
    @Option(names = "--tls", paramLabel = "DIR", description = "Serve TLS as this node identity from `tidewell pki`.")
    private @Nullable Path identity;

    @Option(names = "--watts", defaultValue = "1000", description = "The setpoint to use (default: ${DEFAULT-VALUE}).")
    private int watts;

    // Tests the rule `trip`, whose evidence gains up to 11 points in trips. Off by default, since only the maker's
    // bench
    // can trip an inverter. Turn it on for an agent that outlives its inverter. See journal/decisions/trip-evidence.md.
    @Option(
            names = "--trip",
            paramLabel = "FILE",
            description = "The test makes this file, and your bench keeps the inverter tripped while it exists.")
    private @Nullable Path tripFile;

    // Tests the rule `revert`, on which each `met` beside a silent unit rests. Off by default, since only a meter on
    // the
    // bench outlives the agent. Turn it on for any agent that is not its inverter's firmware. See
    // journal/decisions/kept-setpoints.md.
    @Option(
            names = "--power",
            paramLabel = "FILE",
            description = "Your bench keeps the inverter's true delivery in this file, as a number of watts.")
    private @Nullable Path powerFile;

    @Option(names = "--only", split = ",", paramLabel = "RULE", description = "Test just these rules.")
    private List<String> only = List.of();

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<Rule> rules = chosenRules();
        checkOptions();
        PrintWriter out = spec.commandLine().getOut();
        List<Verdict> verdicts;
        try (var ports = new Ports(identity == null ? null : Credentials.load(identity));
                Program program = command.isEmpty() ? null : new Program(command)) {
            Subject subject = program == null
                    ? new Device(new BufferedReader(new InputStreamReader(System.in, UTF_8)), out)
                    : program;
            subject = new Bench(subject, tripFile, powerFile);
            var probe = new Probe(ports, ports.listen(host, port), subject, watts);
            verdicts = Examination.run(probe, rules, verdict -> {
                out.printf("%-9s %-13s %s%n", Words.of(verdict.result()), verdict.rule(), verdict.detail());
                out.flush();
            });
        }
        List<String> failed = verdicts.stream()
                .filter(verdict -> verdict.result() != Result.KEPT && verdict.result() != Result.SKIPPED)
                .map(Verdict::rule)
                .toList();
        long kept = verdicts.stream()
                .filter(verdict -> verdict.result() == Result.KEPT)
                .count();
        out.println(failed.isEmpty() ? "All " + kept + " rules kept." : "Not kept: " + String.join(", ", failed));
        out.flush();
        return failed.isEmpty() ? 0 : 1;
    }

    private List<Rule> chosenRules() {
        List<String> names = Rule.ALL.stream().map(Rule::name).toList();
        for (String name : only) {
            if (!names.contains(name)) {
                throw new InputException(
                        "--only: '" + name + "' is not a rule. Use: " + String.join(", ", names) + ".");
            }
        }
        return Rule.ALL.stream()
                .filter(rule -> only.isEmpty() || only.contains(rule.name()))
                .toList();
    }

    private void checkOptions() {
        if (port < 0 || port > MAX_FIRST_PORT) {
            throw new InputException("--port " + port + " is out of range. Give 1 to " + MAX_FIRST_PORT + ".");
        }
        if (tripFile != null && Files.exists(tripFile, LinkOption.NOFOLLOW_LINKS)) {
            throw new InputException("--trip " + tripFile + " exists. Name a file that the test may make and remove.");
        }
        if (watts < MIN_WATTS || watts > MAX_WATTS) {
            throw new InputException(
                    "--watts " + watts + " is out of range. Give " + MIN_WATTS + " to " + MAX_WATTS + ".");
        }
        if (!command.isEmpty() && port == 0 && command.stream().noneMatch(word -> word.contains("{node}"))) {
            throw new InputException(
                    "the agent has no way to find the test. Put {node} in its command, or give --port.");
        }
    }
}
