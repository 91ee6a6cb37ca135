package tidewell.modbus.profile;

import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidewell.common.Default;
import tidewell.common.InputException;
import tidewell.common.Range;
import tidewell.common.TextFiles;
import tidewell.common.Yaml;
import tidewell.protocol.Reverts;

/**
 * A maker's registers, and the writes that steer by them. docs/reference/profiles.md describes the file.
 *
 * @param digest of what it says, whatever its comments and layout
 * @param requires the values that the inverter's settings must have
 * @param steeredIf the values that show it to follow a setpoint. It is empty if none do
 * @param release empty if only the timer gives the inverter back
 */
public record Profile(
        Settings settings,
        String digest,
        Map<Quantity, List<Term>> read,
        Map<Register, List<Double>> requires,
        Map<Register, List<Double>> steeredIf,
        List<Write> take,
        List<Write> discharge,
        List<Write> charge,
        List<Write> release) {
    public static final List<String> SHIPPED = List.of(
            "foxess-h3-smart",
            "huawei-sun2000",
            "kostal-plenticore",
            "openems",
            "sma-sunny-boy-storage",
            "solaredge",
            "sungrow-sh",
            "victron-gx");

    private static final int DAY_MILLIS = 86_400_000;

    /** @param timerSeconds null if the inverter has no timer */
    public record Settings(
            String maker,
            @Default("false") boolean metHardware,
            @Default("502") @Range(min = 1, max = 65_535) int port,
            @Default("1") @Range(max = 255) int modbusId,
            @Default("400") @Range(min = 10, max = 2_000) int timeoutMillis,
            @Default("0") @Range(max = 2_000) int connectPauseMillis,
            @Default("high_first") WordOrder wordOrder,
            @Default("true") boolean singleWrites,
            Controlled setpoint,
            @Range(min = 10, max = 3_600) @Nullable Integer timerSeconds,
            @Range(min = 24, max = 86_400) @Nullable Integer flashWritesPerDay) {}

    public enum WordOrder {
        HIGH_FIRST,
        LOW_FIRST
    }

    /** What a setpoint is the power of. */
    public enum Controlled {
        BATTERY,
        AC
    }

    enum Quantity {
        AC_W,
        BATTERY_W,
        SUN_W,
        GRID_W,
        CHARGE_PCT,
        RATED_W,
        MAX_CHARGE_W,
        MAX_DISCHARGE_W,
        CAPACITY_WH,
        CHARGE_LIMIT_W,
        DISCHARGE_LIMIT_W,
        LEAST_CHARGE_PCT,
        MOST_CHARGE_PCT,
        OWN_GRID_W;

        boolean isPower() {
            return this == AC_W || this == BATTERY_W || this == SUN_W || this == GRID_W;
        }
    }

    /** A quantity is the sum of these. */
    record Term(Register register, int sign) {}

    /** A shipped one by its name, or else a file. */
    public static Profile load(String nameOrFile) {
        if (SHIPPED.contains(nameOrFile)) {
            InputStream text = Objects.requireNonNull(Profile.class.getResourceAsStream(nameOrFile + ".yaml"));
            return ProfileReader.read(Yaml.read("the profile " + nameOrFile, TextFiles.utf8(text)));
        } else if (!Files.exists(Path.of(nameOrFile))) {
            throw new InputException("--profile: %s is no file, and none of these: sunspec, %s."
                    .formatted(TextFiles.quote(nameOrFile), String.join(", ", SHIPPED)));
        }
        return ProfileReader.read(Yaml.read(Path.of(nameOrFile)));
    }

    static String digestOf(Yaml yaml) {
        try {
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256")
                            .digest(yaml.inline().getBytes(StandardCharsets.UTF_8)));
        } catch (NoSuchAlgorithmException impossible) {
            throw new IllegalStateException(impossible);
        }
    }

    /** Whether its registers say how much it can give and take. */
    public boolean showsItsRating() {
        return read.containsKey(Quantity.RATED_W)
                || (read.containsKey(Quantity.MAX_CHARGE_W) && read.containsKey(Quantity.MAX_DISCHARGE_W));
    }

    /** What keeps a setpoint that is written to flash within its budget, or 0. */
    public int commandGapMillis() {
        Integer budget = settings.flashWritesPerDay();
        boolean wears = parts(List.of(discharge, charge))
                .anyMatch(part -> part.isSetpoint() && part.register().flash());
        return budget != null && wears ? Math.ceilDiv(DAY_MILLIS, budget) : 0;
    }

    /** By its own word for its timer. */
    public int revertMillis() {
        Integer seconds = settings.timerSeconds();
        return seconds == null ? Reverts.NEVER : withSlack(1_000L * seconds);
    }

    /** An inverter may release later than it is set to, or than it once did. */
    public static int withSlack(long timerMillis) {
        return Math.toIntExact(timerMillis + timerMillis / 4 + 2_000);
    }

    /** Whether the agent sets the timer, and not the installer. */
    public boolean setsItsTimer() {
        return allParts().anyMatch(Write.Part::isTimer);
    }

    /** Its setpoint is what the site is to import. */
    public boolean holdsTheGrid() {
        return allParts().anyMatch(part -> part.variable() == Write.Variable.GRID_W);
    }

    Stream<Write.Part> allParts() {
        return parts(List.of(take, discharge, charge, release));
    }

    private static Stream<Write.Part> parts(List<List<Write>> sequences) {
        return sequences.stream().flatMap(List::stream).flatMap(write -> write.parts().stream());
    }
}
