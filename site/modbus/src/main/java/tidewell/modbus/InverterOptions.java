package tidewell.modbus;

import static picocli.CommandLine.Help.Visibility.ALWAYS;

import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.InstantSource;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tidewell.common.FleetRow;
import tidewell.common.InputException;
import tidewell.common.TextFiles;
import tidewell.modbus.driver.Bus;
import tidewell.modbus.driver.Driver;
import tidewell.modbus.driver.ModbusTcp;
import tidewell.modbus.probe.ProbeFolder;
import tidewell.modbus.profile.FlashBudget;
import tidewell.modbus.profile.FoundSettings;
import tidewell.modbus.profile.Profile;
import tidewell.modbus.profile.ProfileDriver;
import tidewell.modbus.sunspec.SunSpecDriver;

/** What the command line says of the inverter and its site, and the driver that follows from it. */
final class InverterOptions {
    private static final String SUNSPEC = "sunspec";
    private static final int MODBUS_PORT = 502;
    private static final int TIMEOUT_MILLIS = 400;
    private static final int SETTLE_MILLIS = 5_000;
    static final int MAX_SETTLE_MILLIS = 60_000;

    @Option(
            names = "--profile",
            paramLabel = "NAME|FILE",
            showDefaultValue = ALWAYS,
            description = "How the inverter is steered: by sunspec, by a shipped profile, or by a file of your own.")
    private String profileName = SUNSPEC;

    @Option(
            names = "--rated-kw",
            paramLabel = "KW",
            description = "The inverter's rating, for a profile that reads none.")
    private double ratedKw = Double.NaN;

    @Option(
            names = "--inverter",
            required = true,
            paramLabel = "HOST[:PORT]",
            description = "Its Modbus TCP server. The port is the profile's, or 502.")
    private String server = "";

    @Option(names = "--modbus-id", description = "Its unit identifier there.%n  Default: 1, or the profile's")
    private @Nullable Integer modbusId;

    @Option(
            names = "--timeout-ms",
            description = "How long the inverter may take to answer.%n  Default: 400, or the profile's")
    private @Nullable Integer timeoutMillis;

    @Option(
            names = "--settle-ms",
            description =
                    "How long a released setpoint still shows on the meter.%n  Default: 5000, or more if a probe found that")
    private @Nullable Integer settleMillis;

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
            description =
                    "The Modbus TCP server of a SunSpec meter at the grid connection, if it is not the inverter's.")
    private @Nullable String meterServer;

    @Option(
            names = "--site-meter-id",
            paramLabel = "ID",
            description = "That meter's unit identifier. With neither option, a meter in the inverter's map is used.")
    private @Nullable Integer meterId;

    // Lets a unit prove targets, and cuts the doubt on its energy from about four times that energy to a few percent.
    // Unknown by default, since a tariff that would have moved the battery shows on no meter. Set it once the
    // inverter's settings have been read. See journal/decisions/second-source.md.
    @Option(
            names = "--own-control",
            paramLabel = "KIND",
            description =
                    "What moves the battery without a setpoint: none, steady (only the power at the site meter),"
                            + " or unknown, which proves no target. That is the default, but with no site meter you must choose.")
    private String ownControl = "unknown";

    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    // Lets a battery that follows a busy house prove targets, and cuts its doubt from about its whole energy to 5%. Off
    // by default, since no meter tells such a load from a kettle. Set it once the site has been looked over. See
    // journal/bugs/S32-a-heater-on-surplus.md.
    @Option(
            names = "--no-surplus-loads",
            description =
                    "No heater, heat pump, car charger or second battery at the site follows the power at its meter.")
    private boolean noSurplusLoads;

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

    private @Nullable Profile profile;
    private @Nullable ModbusTcp bus;

    /** Before any other call. It reads the profile, and touches no device. */
    void check() {
        profile = profileName.equals(SUNSPEC) ? null : Profile.load(profileName);
        checkRange("--modbus-id", modbusId(), 0, 255);
        checkRange("--site-meter-id", meterId == null ? 1 : meterId, 0, 255);
        checkRange("--timeout-ms", timeoutMillis(), 10, 2_000);
        checkRange("--settle-ms", settleMillis(0), 0, MAX_SETTLE_MILLIS);
        checkRange("--command-gap-ms", commandGapMillis, 0, FleetRow.MAX_COMMAND_GAP_MILLIS);
        control();
        if (!(exportKw >= 0 && importKw >= 0)) {
            throw new InputException("--export-limit-kw and --import-limit-kw must be 0 or more.");
        } else if (ratedKw <= 0 || ratedKw > FleetRow.MAX_RATING_KW) {
            throw new InputException("--rated-kw must be the inverter's rating in kW, such as 5.");
        } else if (profile == null && !Double.isNaN(ratedKw)) {
            throw new InputException("a SunSpec inverter shows its own rating. Leave out --rated-kw.");
        } else if (profile != null && wsetWithoutSun) {
            throw new InputException("--wset-without-sun is only for SunSpec. A profile says that under setpoint.");
        } else if (profile != null && !profile.showsItsRating() && Double.isNaN(ratedKw)) {
            throw new InputException("the profile " + profileName + " reads no rating. Give --rated-kw.");
        }
        bus = new ModbusTcp(
                inverterAddress(),
                modbusId(),
                timeoutMillis(),
                profile == null ? 0 : profile.settings().connectPauseMillis());
    }

    private static void checkRange(String option, int value, int min, int max) {
        if (value < min || value > max) {
            throw new InputException(option + " must be from " + min + " to " + max + ".");
        }
    }

    static InetSocketAddress address(String option, String text, int usualPort) {
        try {
            var uri = new URI("tcp://" + text);
            return InetSocketAddress.createUnresolved(uri.getHost(), uri.getPort() < 0 ? usualPort : uri.getPort());
        } catch (URISyntaxException | IllegalArgumentException _) {
            throw new InputException(option + ": " + TextFiles.quote(text) + " is no address. Write it as host:port.");
        }
    }

    String server() {
        return server;
    }

    /** Empty for SunSpec. */
    Optional<Profile> profile() {
        return Optional.ofNullable(profile);
    }

    /** A probe counts only for the same. The address is left out, since a site's network may give it anew. */
    String setup() {
        return "%s %d %s".formatted(profile().map(Profile::digest).orElse(SUNSPEC), modbusId(), ratedKw);
    }

    private InetSocketAddress inverterAddress() {
        return address(
                "--inverter",
                server,
                profile == null ? MODBUS_PORT : profile.settings().port());
    }

    private int modbusId() {
        return Objects.requireNonNullElse(
                modbusId, profile == null ? 1 : profile.settings().modbusId());
    }

    private int timeoutMillis() {
        return Objects.requireNonNullElse(
                timeoutMillis,
                profile == null ? TIMEOUT_MILLIS : profile.settings().timeoutMillis());
    }

    int settleMillis(int probedMillis) {
        return Objects.requireNonNullElse(settleMillis, Math.max(SETTLE_MILLIS, probedMillis));
    }

    int commandGapMillis() {
        return Math.max(
                commandGapMillis, profile().map(Profile::commandGapMillis).orElse(0));
    }

    /** The installer has said what shows the baseline, or that nothing does. */
    boolean hasChosenASource() {
        return meterServer != null
                || meterId != null
                || spec.commandLine().getParseResult().hasMatchedOption("--own-control");
    }

    Driver sunSpecDriver(LongSupplier clockMillis, Consumer<String> complaints) {
        return new SunSpecDriver(Objects.requireNonNull(bus), !wsetWithoutSun, clockMillis, complaints);
    }

    Driver profileDriver(
            int revertMillis,
            int settleMillis,
            @Nullable ProbeFolder folder,
            LongSupplier clockMillis,
            Consumer<String> complaints) {
        return new ProfileDriver(
                profile().orElseThrow(),
                new ProfileDriver.Facts(revertMillis, 1_000 * ratedKw, timeoutMillis(), settleMillis),
                Objects.requireNonNull(bus),
                new FlashBudget(
                        folder == null ? null : folder.flashFile(), profile().orElseThrow(), InstantSource.system()),
                new FoundSettings(
                        folder == null ? null : folder.foundFile(), profile().orElseThrow()),
                clockMillis,
                complaints);
    }

    /** Null if the inverter itself shows the site meter, or there is none. */
    @Nullable
    Bus meterBus() {
        InetSocketAddress meterAddress =
                meterServer == null ? inverterAddress() : address("--site-meter", meterServer, MODBUS_PORT);
        if (!meterAddress.equals(inverterAddress())) {
            return new ModbusTcp(meterAddress, meterId == null ? 1 : meterId, timeoutMillis(), 0);
        }
        return meterId == null ? null : Objects.requireNonNull(bus).beside(meterId);
    }

    Options options(int settleMillis) {
        return new Options(
                settleMillis,
                !wsetWithoutSun,
                commandGapMillis() > 0,
                control(),
                1_000 * exportKw,
                1_000 * importKw,
                noSurplusLoads);
    }

    private Options.Control control() {
        return switch (ownControl) {
            case "unknown" -> Options.Control.UNKNOWN;
            case "steady" -> Options.Control.STEADY;
            case "none" -> Options.Control.NONE;
            default -> throw new InputException("--own-control must be none, steady or unknown.");
        };
    }
}
