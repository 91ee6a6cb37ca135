package tidewell.modbus;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tidewell.agent.Agent;
import tidewell.agent.DataSheet;
import tidewell.agent.DirectUnit;
import tidewell.agent.FileJournal;
import tidewell.agent.PoolJournals;
import tidewell.common.InputException;
import tidewell.common.Names;
import tidewell.common.Subcommand;
import tidewell.link.BootClock;
import tidewell.link.Complaints;
import tidewell.link.NodeLinks;
import tidewell.modbus.driver.Driver;
import tidewell.modbus.probe.ProbeFolder;
import tidewell.modbus.profile.Profile;

/** {@code tidewell agent}. */
@Command(
        name = "agent",
        description = "Runs the site agent for a battery inverter that speaks Modbus TCP, or probes its site.")
public sealed class AgentCommand implements Subcommand, Callable<Integer> permits SunSpecCommand {
    @Mixin
    private InverterOptions site = new InverterOptions();

    @Option(names = "--probe", description = "Reads the site and checks its figures, and joins no pool.")
    private boolean probes;

    @Option(names = "--yes", description = "Lets the probe try a small load each way, and the inverter's timer.")
    private boolean mayLoad;

    @Option(
            names = "--probe-dir",
            paramLabel = "DIR",
            description =
                    "Keeps what the probe found, and counts writes to flash. The default is the journal's name with .probe.")
    private @Nullable Path probeFolder;

    @Option(names = "--nodes", split = ",", paramLabel = "HOST:PORT", description = "The MQTT addresses of any nodes.")
    private List<String> nodes = List.of();

    @Option(names = "--pool", description = "The unit's pool.")
    private String pool = "";

    @Option(names = "--unit", description = "Its enrolled name.")
    private String unit = "";

    @Option(names = "--journal", paramLabel = "FILE", description = "A file that survives reboots.")
    private @Nullable Path journal;

    // Encrypts the link, and proves who the unit is. Off by default, since it needs a folder from `tidewell pki`.
    // Turn it on whenever the nodes have `tls`, which cost them about a fifth more CPU. See
    // journal/decisions/identities.md.
    @Option(names = "--tls", paramLabel = "DIR", description = "The unit's folder from `tidewell pki`.")
    private @Nullable Path tls;

    @Spec
    private CommandSpec spec;

    private final LongSupplier clockMillis = BootClock.millis();
    private final Complaints complaints = new Complaints(LoggerFactory.getLogger(Site.class), clockMillis);

    @Override
    public Integer call() throws IOException, InterruptedException {
        site.check();
        if (probes) {
            var run = new ProbeRun(site, clockMillis, spec.commandLine().getOut(), complaints);
            return (mayLoad ? run.load(probeFolder(), unit, pool) : run.read()) ? 0 : 1;
        }
        checkOptions();
        Profile profile = site.profile().orElse(null);
        if (profile == null) {
            serve(site.sunSpecDriver(clockMillis, complaints), site.settleMillis(0));
            return 0;
        }
        try (var folder = new ProbeFolder(probeFolder())) {
            ProbeFolder.Passed known = folder.passed(site.setup()).orElseGet(() -> unprobed(profile));
            int settleMillis = site.settleMillis(known.settleMillis());
            serve(
                    site.profileDriver(known.revertMillis(), settleMillis, folder, clockMillis, complaints),
                    settleMillis);
        }
        return 0;
    }

    private ProbeFolder.Passed unprobed(Profile profile) {
        if (!profile.settings().metHardware()) {
            throw new InputException(
                    "this profile has not met hardware, and " + probeFolder()
                            + " has no probe that it passed with these options. Run the same command with --probe --yes first.");
        }
        return new ProbeFolder.Passed(site.setup(), profile.revertMillis(), 0);
    }

    private Path probeFolder() {
        if (probeFolder == null && journal == null) {
            throw new InputException("give --journal or --probe-dir, so that the agent finds what the probe found.");
        }
        return probeFolder == null ? Path.of(journal + ".probe") : probeFolder;
    }

    private void checkOptions() {
        if (mayLoad) {
            throw new InputException("--yes is only for --probe.");
        } else if (nodes.isEmpty() || pool.isEmpty() || unit.isEmpty() || journal == null) {
            throw new InputException("give --nodes, --pool, --unit and --journal, or --probe.");
        }
        Names.poolProblem(pool).or(() -> Names.problem(unit)).ifPresent(problem -> {
            throw new InputException(problem);
        });
        nodes.forEach(node -> InverterOptions.address("--nodes", node, -1));
    }

    private void serve(Driver driver, int settleMillis) throws InterruptedException {
        var caller = new Caller(pool, unit, NodeLinks.follow(tls, complaints));
        var inverter = new ModbusInverter(
                driver, site.meterBus(), site.options(settleMillis), clockMillis, new SecureRandom(), complaints);
        try {
            new Startup(inverter, clockMillis, Thread::sleep).awaitFit(settleMillis);
        } catch (IOException unfit) {
            throw new InputException(
                    "the inverter at " + site.server() + " cannot be used: " + unfit.getMessage(), unfit);
        }
        if (!site.hasChosenASource() && inverter.guessesBaseline()) {
            throw new InputException("no site meter is read, so a change of the house may be billed as delivery."
                    + " Give --site-meter or --site-meter-id, or --own-control none if the battery always stands idle"
                    + " by itself, or --own-control unknown to have its energy marked as doubtful.");
        }
        var sheet = new DataSheet(Agent.REPORT_PERIOD_MILLIS, site.commandGapMillis(), 0);
        PoolJournals journals = openJournals();
        var running = new Site(
                new DirectUnit(unit, sheet, inverter, journals.current(), clockMillis),
                inverter,
                caller,
                nodes,
                clockMillis,
                complaints);
        journals.owed().forEach(running::handIn);
        Runtime.getRuntime().addShutdownHook(new Thread(running::close));
        running.start(sheet.leastPeriodMillis());
        LoggerFactory.getLogger(Site.class)
                .info("{} is steering the inverter at {} for pool {}", unit, site.server(), pool);
        new CountDownLatch(1).await();
    }

    private PoolJournals openJournals() {
        try {
            return PoolJournals.open(Objects.requireNonNull(journal), pool, FileJournal.DEFAULT_CAPACITY);
        } catch (IOException problem) {
            throw new InputException("the journal " + journal + " cannot be opened: " + problem, problem);
        }
    }
}
