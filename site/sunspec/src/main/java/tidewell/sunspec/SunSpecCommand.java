package tidewell.sunspec;

import static picocli.CommandLine.Help.Visibility.ALWAYS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tidewell.agent.Agent;
import tidewell.agent.DataSheet;
import tidewell.agent.DirectUnit;
import tidewell.agent.FileJournal;
import tidewell.agent.PoolJournals;
import tidewell.common.FleetRow;
import tidewell.common.InputException;
import tidewell.common.Names;
import tidewell.common.Subcommand;
import tidewell.common.TextFiles;
import tidewell.web.identity.Credentials;

/** {@code tidewell sunspec}. */
@Command(
        name = "sunspec",
        description = "Runs the site agent for a battery inverter that speaks SunSpec over Modbus TCP.")
public final class SunSpecCommand implements Subcommand, Callable<Integer> {
    private static final int MODBUS_PORT = 502;
    private static final int REPEAT_COMPLAINT_MILLIS = 60_000;
    private static final int MAX_COMPLAINTS_KEPT = 100;
    private static final Path UPTIME = Path.of("/proc/uptime");

    @Option(
            names = "--inverter",
            required = true,
            paramLabel = "HOST[:PORT]",
            description = "Its Modbus TCP server. The usual port is 502.")
    private String server = "";

    @Option(names = "--modbus-id", showDefaultValue = ALWAYS, description = "Its unit identifier there.")
    private int modbusId = 1;

    @Option(
            names = "--nodes",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            description = "The MQTT addresses of any nodes.")
    private List<String> nodes = List.of();

    @Option(names = "--pool", required = true, description = "The unit's pool.")
    private String pool = "";

    @Option(names = "--unit", required = true, description = "Its enrolled name.")
    private String unit = "";

    @Option(names = "--journal", required = true, paramLabel = "FILE", description = "A file that survives reboots.")
    private Path journal = Path.of("");

    // Encrypts the link, and proves who the unit is. Off by default, since it needs a folder from `tidewell pki`.
    // Turn it on whenever the nodes have `tls`, which cost them about a fifth more CPU. See
    // journal/decisions/identities.md.
    @Option(names = "--tls", paramLabel = "DIR", description = "The unit's folder from `tidewell pki`.")
    private @Nullable Path tls;

    @Option(
            names = "--timeout-ms",
            showDefaultValue = ALWAYS,
            description = "How long the inverter may take to answer.")
    private int timeoutMillis = 400;

    @Option(
            names = "--settle-ms",
            showDefaultValue = ALWAYS,
            description = "How long a released setpoint still shows on the meter.")
    private int settleMillis = 5_000;

    // Keeps new setpoints as far apart as the maker demands. The gain was not measured. Off (0) by default, since a
    // gap slows the unit's response. Set it, as in the fleet's table, if the maker names one. See
    // journal/decisions/real-hardware.md.
    @Option(
            names = "--command-gap-ms",
            showDefaultValue = ALWAYS,
            description = "The maker's least time between two new setpoints.")
    private int commandGapMillis;

    // Keeps the sun out of WSet, which would otherwise move such a battery by the sun's power too. The gain was not
    // measured on a device. Off by default, since model 704 controls the AC terminals: there, leaving out 2 kW of sun
    // made +1 kW give 1 kW less. Turn it on if the inverter's manual says that WSet is the battery's alone. See
    // journal/bugs/S5b-setpoint-and-sun.md.
    @Option(
            names = "--wset-without-sun",
            description = "On this hybrid inverter, model 704's WSet is the battery's power alone.")
    private boolean wsetWithoutSun;

    @Option(
            names = "--site-meter",
            paramLabel = "HOST[:PORT]",
            description = "The Modbus TCP server of the meter at the grid connection, if it is not the inverter's.")
    private @Nullable String meterServer;

    @Option(
            names = "--site-meter-id",
            paramLabel = "ID",
            description = "That meter's unit identifier. With neither option, a meter in the inverter's map is used.")
    private @Nullable Integer meterId;

    // Lets a unit prove targets, and cuts the doubt on its energy from about four times that energy to a few percent.
    // Unknown by default, since a tariff that would have moved the battery shows on no meter. Set it once the
    // inverter's
    // settings have been read. See journal/decisions/second-source.md.
    @Option(
            names = "--own-control",
            paramLabel = "KIND",
            description =
                    "What moves the battery without a setpoint: none, steady (only the power at the site meter),"
                            + " or unknown, which proves no target. That is the default, but with no site meter you must choose.")
    private String ownControl = "unknown";

    // Lets a battery that follows a busy house prove targets, and cuts its doubt from about its whole energy to 5%. Off
    // by default, since no meter tells such a load from a kettle. Set it once the site has been looked over. See
    // journal/bugs/S32-a-heater-on-surplus.md.
    @Option(
            names = "--no-surplus-loads",
            description =
                    "No heater, heat pump, car charger or second battery at the site follows the power at its meter.")
    private boolean noSurplusLoads;

    @Spec
    private CommandSpec spec;

    @Option(
            names = "--export-limit-kw",
            paramLabel = "KW",
            description = "The most that the site may give the grid. It needs a site meter.")
    private double exportKw = Double.POSITIVE_INFINITY;

    @Option(
            names = "--import-limit-kw",
            paramLabel = "KW",
            description = "The most that the site may take from the grid. It needs a site meter.")
    private double importKw = Double.POSITIVE_INFINITY;

    private final Map<String, Long> complainedMillis = new ConcurrentHashMap<>();
    private final LongSupplier clockMillis =
            Files.isReadable(UPTIME) ? SunSpecCommand::uptimeMillis : () -> System.nanoTime() / 1_000_000;

    @Override
    public Integer call() throws InterruptedException {
        checkOptions();
        // The MQTT client would take BoringSSL, which is here for nodes, and cannot show an Ed25519 key.
        System.setProperty("io.netty.handler.ssl.noOpenSsl", "true");
        var caller = new NodeLinks.Caller(pool, unit, tls == null ? null : follow(tls));
        SunSpecInverter inverter = inverter();
        try {
            new Startup(inverter, clockMillis, Thread::sleep).awaitFit(settleMillis);
        } catch (IOException unfit) {
            throw new InputException("the inverter at " + server + " cannot be used: " + unfit.getMessage(), unfit);
        }
        boolean chosen = meterServer != null
                || meterId != null
                || spec.commandLine().getParseResult().hasMatchedOption("--own-control");
        if (!chosen && inverter.guessesBaseline()) {
            throw new InputException("no site meter is read, so a change of the house may be billed as delivery."
                    + " Give --site-meter or --site-meter-id, or --own-control none if the battery always stands idle"
                    + " by itself, or --own-control unknown to have its energy marked as doubtful.");
        }
        var sheet = new DataSheet(Agent.REPORT_PERIOD_MILLIS, commandGapMillis, 0);
        PoolJournals journals = openJournals();
        var site = new Site(
                new DirectUnit(unit, sheet, inverter, journals.current(), clockMillis),
                inverter,
                caller,
                nodes,
                clockMillis,
                this::complain);
        journals.owed().forEach(site::handIn);
        Runtime.getRuntime().addShutdownHook(new Thread(site::close));
        site.start(sheet.leastPeriodMillis());
        LoggerFactory.getLogger(Site.class).info("{} is steering the inverter at {} for pool {}", unit, server, pool);
        new CountDownLatch(1).await();
        return 0;
    }

    private SunSpecInverter inverter() {
        InetSocketAddress inverterAddress = address("--inverter", server, MODBUS_PORT);
        var bus = new ModbusTcp(inverterAddress, modbusId, timeoutMillis);
        InetSocketAddress meterAddress =
                meterServer == null ? inverterAddress : address("--site-meter", meterServer, MODBUS_PORT);
        Bus meterBus = null;
        if (!meterAddress.equals(inverterAddress)) {
            meterBus = new ModbusTcp(meterAddress, meterId == null ? 1 : meterId, timeoutMillis);
        } else if (meterId != null) {
            meterBus = bus.beside(meterId);
        }
        var options = new Options(
                settleMillis, !wsetWithoutSun, commandGapMillis > 0, control(), 1_000 * exportKw, 1_000 * importKw);
        return new SunSpecInverter(
                bus, meterBus, noSurplusLoads ? options.withNoSurplusLoads() : options, clockMillis, this::complain);
    }

    private Options.Control control() {
        return switch (ownControl) {
            case "unknown" -> Options.Control.UNKNOWN;
            case "steady" -> Options.Control.STEADY;
            case "none" -> Options.Control.NONE;
            default -> throw new InputException("--own-control must be none, steady or unknown.");
        };
    }

    private void checkOptions() {
        Names.poolProblem(pool).or(() -> Names.problem(unit)).ifPresent(problem -> {
            throw new InputException(problem);
        });
        nodes.forEach(node -> address("--nodes", node, -1));
        checkRange("--modbus-id", modbusId, 0, 255);
        checkRange("--site-meter-id", meterId == null ? 1 : meterId, 0, 255);
        checkRange("--timeout-ms", timeoutMillis, 10, 2_000);
        checkRange("--settle-ms", settleMillis, 0, 60_000);
        checkRange("--command-gap-ms", commandGapMillis, 0, FleetRow.MAX_COMMAND_GAP_MILLIS);
        if (!(exportKw >= 0 && importKw >= 0)) {
            throw new InputException("--export-limit-kw and --import-limit-kw must be 0 or more.");
        }
    }

    private static void checkRange(String option, int value, int min, int max) {
        if (value < min || value > max) {
            throw new InputException(option + " must be from " + min + " to " + max + ".");
        }
    }

    private static InetSocketAddress address(String option, String text, int usualPort) {
        try {
            var uri = new URI("tcp://" + text);
            return InetSocketAddress.createUnresolved(uri.getHost(), uri.getPort() < 0 ? usualPort : uri.getPort());
        } catch (URISyntaxException | IllegalArgumentException _) {
            throw new InputException(option + ": " + TextFiles.quote(text) + " is no address. Write it as host:port.");
        }
    }

    private PoolJournals openJournals() {
        try {
            return PoolJournals.open(journal, pool, FileJournal.DEFAULT_CAPACITY);
        } catch (IOException problem) {
            throw new InputException("the journal " + journal + " cannot be opened: " + problem, problem);
        }
    }

    /** On a thread of its own, since a slow flash must not hold up the end of a setpoint. */
    private Credentials follow(Path folder) {
        Credentials credentials = Credentials.load(folder);
        var _ = Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().daemon().factory())
                .scheduleWithFixedDelay(
                        () -> {
                            credentials.refresh();
                            credentials.problem().ifPresent(this::complain);
                        },
                        1,
                        1,
                        TimeUnit.SECONDS);
        return credentials;
    }

    /** Unlike {@link System#nanoTime}, this counts through a suspend. */
    private static long uptimeMillis() {
        try {
            return Math.round(Double.parseDouble(Files.readString(UPTIME).split(" ", 2)[0]) * 1_000);
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    /** A retry meets the same problem many times a minute, and the log may be on flash. */
    private void complain(String problem) {
        long nowMillis = clockMillis.getAsLong();
        complainedMillis.values().removeIf(millis -> nowMillis - millis > REPEAT_COMPLAINT_MILLIS);
        if (complainedMillis.size() < MAX_COMPLAINTS_KEPT && complainedMillis.putIfAbsent(problem, nowMillis) == null) {
            LoggerFactory.getLogger(Site.class).warn(problem);
        }
    }
}
