package tidewell.simulator.live;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tidewell.common.Address;
import tidewell.common.InputException;
import tidewell.common.Subcommand;
import tidewell.scenario.Scenario;
import tidewell.scenario.Share;
import tidewell.simulator.AgentLog;

@Command(
        name = "simulate",
        description = {
            "Runs a scenario's batteries against a cluster, over MQTT.",
            "Prints 'ready' once every unit is admitted and linked. Unless it runs alone, it then obeys these lines of"
                    + " input: start WALL_US, run WALL_US, cut HOST:PORT, mend HOST:PORT, finish, stop."
        })
public final class SimulateCommand implements Subcommand, Runnable {
    private static final int FLUSH_ON_SIGNAL_SECONDS = 30;
    private static final long MAX_START_DISTANCE_MICROS = TimeUnit.DAYS.toMicros(1);
    private static final int MAX_THREADS = 64;

    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "SCENARIO.yaml", description = "The scenario, whose pools and units are already enrolled.")
    private Path scenarioFile;

    @Option(names = "--nodes", required = true, split = ",", paramLabel = "HOST:PORT", description = "MQTT addresses.")
    private List<String> nodes;

    @Option(names = "--part", defaultValue = "0/1", paramLabel = "I/N", description = "Run share I of N, from 0.")
    private String share;

    @Option(names = "--threads", defaultValue = "1", paramLabel = "N", description = "Share its units among N threads.")
    private int threads;

    @Option(names = "--out", paramLabel = "DIR", description = "Write its share of the history here.")
    private @Nullable Path outFolder;

    @Option(
            names = "--start-at-us",
            paramLabel = "WALL_US",
            description = "Run alone: scenario time 0 is then, and it stops once drained after the last target.")
    private @Nullable Long startAtMicros;

    // Gives a cluster units to try by hand; there is no gain to measure. Off by default, since a scored run needs the
    // same start as its operator. Turn it on to try an installation. See journal/decisions/simulator.md.
    @Option(names = "--free-running", description = "Run alone: start when ready, and go on until interrupted.")
    private boolean freeRunning;

    // Encrypts the link, and proves who each maker and unit is. Off by default, since it needs a folder from
    // `tidewell pki`. Turn it on whenever the nodes have `tls`, which cost them about a fifth more CPU. See
    // journal/decisions/identities.md.
    @Option(
            names = "--tls",
            paramLabel = "DIR",
            description = "Connect with the identities that `tidewell pki` made here.")
    private @Nullable Path pkiFolder;

    @Option(
            names = "--clock",
            paramLabel = "HOST:PORT",
            description = "Answer `tidewell operate run --simulators` with this simulator's clock, on this UDP port.")
    private @Nullable String clockAddress;

    private final InputStream input;

    public SimulateCommand() {
        this(System.in);
    }

    SimulateCommand(InputStream input) {
        this.input = input;
    }

    @Override
    public void run() {
        AgentLog.dropWarnings();
        List<Address> addresses = nodes.stream().map(Address::parse).toList();
        Share part = Share.parse(share);
        checkStart();
        if (threads < 1 || threads > MAX_THREADS) {
            throw new InputException("--threads must be from 1 to " + MAX_THREADS + ".");
        }
        Scenario scenario = part.load(scenarioFile);
        Rehearsal.start(scenario.fleet());
        Identities identities = pkiFolder == null ? Identities.NONE : Identities.load(pkiFolder, scenario.fleet());
        var fleets = new FleetThreads(
                new FleetThreads.Setup(scenario, part, addresses, identities, outFolder),
                threads,
                spec.commandLine().getOut(),
                spec.commandLine().getErr());
        var flushed = new CompletableFuture<Boolean>();
        try (var _ = clockAddress == null
                ? null
                : new ClockPort(Address.parse(clockAddress), part.index(), FleetQueue::nowMicros)) {
            steer(fleets);
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                fleets.order(Simulation::stop);
                flushed.completeOnTimeout(false, FLUSH_ON_SIGNAL_SECONDS, TimeUnit.SECONDS)
                        .join();
            }));
            fleets.run();
        } finally {
            flushed.complete(true);
        }
    }

    private void checkStart() {
        if (startAtMicros != null && freeRunning) {
            throw new InputException("--start-at-us and --free-running each set the start. Give one of them.");
        }
        long nowMicros = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
        if (startAtMicros != null && Math.abs((double) startAtMicros - nowMicros) > MAX_START_DISTANCE_MICROS) {
            throw new InputException("--start-at-us " + startAtMicros
                    + " is over a day away. Give microseconds since 1970; it is now " + nowMicros + ".");
        }
    }

    private void steer(FleetThreads fleets) {
        if (startAtMicros != null) {
            long zeroMicros = startAtMicros;
            fleets.order(simulation -> simulation.runAlone(zeroMicros));
        } else if (freeRunning) {
            fleets.startWhenReady();
        } else {
            Thread.ofPlatform().name("input").daemon().start(() -> {
                try {
                    new BufferedReader(new InputStreamReader(input, UTF_8))
                            .lines()
                            .forEach(line -> fleets.order(simulation -> simulation.obey(line)));
                } finally {
                    fleets.order(Simulation::inputEnded);
                }
            });
        }
    }
}
