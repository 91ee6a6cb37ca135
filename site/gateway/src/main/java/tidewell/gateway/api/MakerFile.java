package tidewell.gateway.api;

import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tidewell.agent.Agent;
import tidewell.common.Address;
import tidewell.common.Default;
import tidewell.common.InputException;
import tidewell.common.Names;
import tidewell.common.Range;
import tidewell.common.SlowLimits;
import tidewell.common.Yaml;
import tidewell.protocol.Commanding;
import tidewell.protocol.Reverts;
import tidewell.protocol.WriteBudget;

/** A gateway's file, checked as a whole. docs/reference/gateway.md describes it. */
public record MakerFile(Path folder, Settings settings, ReadForm read, WriteForm set, WriteForm release) {
    /** For the gateway's own tick and its journal's sync. */
    private static final int TURN_MILLIS = 500;

    /** A timer may count whole seconds, and its battery takes a moment to fall. */
    private static final int TIMER_SLACK_MILLIS = 2_000;

    /** For an inverter to follow a write. */
    public static final int RESPONSE_MILLIS = 10_000;

    public enum OwnControl {
        UNKNOWN,
        NONE
    }

    /**
     * @param delayMillis the longest from a request until its answer
     * @param writeDelayMillis the same until the battery has a write, if that is later
     * @param timerSeconds null if nothing ends a setpoint but a release
     */
    public record Settings(
            Yaml maker,
            @Default("[]") List<Yaml> nodes,
            @Nullable String tls,
            String units,
            String journal,
            Yaml url,
            @Range(min = 100, max = 10_000) int delayMillis,
            @Default("0") @Range(min = 0, max = 300_000) int writeDelayMillis,

            @Range(min = SlowLimits.LEAST_WRITES_PER_DAY, max = SlowLimits.MAX_WRITES_PER_DAY) @Nullable
            Integer writesPerDay,

            @Range(min = 6, max = 6_000_000) int requestsPerMinute,
            @Default("32") @Range(min = 1, max = 1_024) int requestsAtOnce,
            @Range(min = 1, max = 14_400) @Nullable Integer timerSeconds,
            @Default("unknown") OwnControl ownControl,
            @Default("{}") Map<String, Yaml> headerFiles,
            @Nullable OAuth oauth2,
            @Nullable Plugin extension) {}

    record OAuth(
            Yaml tokenUrl,
            String clientId,
            Yaml clientSecretFile,
            @Default("''") String scope) {}

    record Plugin(Yaml jar, Yaml className, @Default("{}") Map<String, Yaml> secretFiles) {}

    public static MakerFile read(Path file) {
        Yaml yaml = Yaml.read(file);
        Settings settings = yaml.as(Settings.class, "read", "set", "release");
        Names.problem(settings.maker().text()).ifPresent(problem -> {
            throw settings.maker().error(problem);
        });
        for (Yaml node : settings.nodes()) {
            try {
                Address.parse(node.text());
            } catch (InputException wrong) {
                throw node.error(String.valueOf(wrong.getMessage()));
            }
        }
        url(settings.url());
        Optional.ofNullable(settings.oauth2()).ifPresent(oauth -> url(oauth.tokenUrl()));
        int timerSeconds = Objects.requireNonNullElse(settings.timerSeconds(), 0);
        var maker = new MakerFile(
                file.toAbsolutePath().resolveSibling(".").normalize(),
                settings,
                new ReadForm(yaml.get("read")),
                new WriteForm(yaml.get("set"), false, timerSeconds),
                new WriteForm(yaml.get("release"), true, timerSeconds));
        maker.checkTimer(yaml);
        if (!maker.read.polls() && settings.extension() == null) {
            throw yaml.get("read").error("with no extension that streams, the key path is missing. Add it.");
        }
        return maker;
    }

    private void checkTimer(Yaml yaml) {
        Integer seconds = settings.timerSeconds();
        int leastSeconds = Math.ceilDiv(Agent.MAX_HOLD_MILLIS + writeDelayMillis(), 1_000);
        if (seconds != null && seconds < leastSeconds) {
            throw yaml.get("timer_s")
                    .error("it must outlast a hold and delay_ms, or write_delay_ms. Give " + leastSeconds
                            + " or more.");
        }
        int sparingSeconds = leastSeconds + (int) Math.ceil(writeBudget().secondsPerWrite());
        if (seconds != null && seconds < sparingSeconds) {
            throw yaml.get("timer_s")
                    .error("renewing it would take more than writes_per_day. Give " + sparingSeconds + " or more.");
        }
    }

    /** Secrets travel in clear only on this machine. */
    static URI url(Yaml value) {
        try {
            var url = new URI(value.text());
            boolean local = url.getHost() != null && url.getHost().matches("localhost|127(\\.\\d+){3}|\\[::1]");
            if (url.getHost() != null
                    && url.getUserInfo() == null
                    && ("https".equals(url.getScheme()) || (local && "http".equals(url.getScheme())))) {
                return url;
            }
        } catch (URISyntaxException _) {
            // The same advice holds.
        }
        throw value.error(
                "write an address such as https://api.maker.example, with no password. Only loopback may have http.");
    }

    static void checkPath(Yaml place, String path) {
        try {
            if (path.startsWith("/") && new URI("https://maker.example" + path).getFragment() == null) {
                return;
            }
        } catch (URISyntaxException _) {
            // The same advice holds.
        }
        throw place.error(
                "a path begins with a slash, and has only what a URL allows, such as /v1/batteries?size=500.");
    }

    public String maker() {
        return settings.maker().text();
    }

    /** A name in the file counts from the file's folder. */
    public Path beside(String name) {
        return folder.resolve(name);
    }

    /** How long a command may wait for its write: for the one in flight, and for a turn. */
    public int waitMillis() {
        return settings.delayMillis() + TURN_MILLIS;
    }

    /** The longest from a request until the battery has its write. */
    public int writeDelayMillis() {
        return Math.max(settings.delayMillis(), settings.writeDelayMillis());
    }

    /** A write that an earlier one may overtake is repeated once that must have landed, and then takes as long again. */
    public int commandDelayMillis() {
        return TURN_MILLIS + 2 * writeDelayMillis();
    }

    /** How old a reading may be when it is asked for: as a meter's lag may be enrolled, or as its own time is still taken. */
    public int readingAgeMillis() {
        return Math.max(Commanding.LONGEST_METER_LAG_MILLIS, read.has("time") ? freshMillis() : read.everyMillis());
    }

    /** From when a battery has a write until every reading that is asked for shows it. */
    public int settleMillis() {
        return RESPONSE_MILLIS + readingAgeMillis();
    }

    /** The same for a battery and a cloud of which only one is as late as it may be. */
    public int usualSettleMillis() {
        return isSlow() ? RESPONSE_MILLIS + read.everyMillis() : RESPONSE_MILLIS;
    }

    /** A new one, for one battery. */
    public WriteBudget writeBudget() {
        return new WriteBudget(Objects.requireNonNullElse(settings.writesPerDay(), 0));
    }

    /** Its readings or writes take longer than a record's fall, so a reading says little of the time in which it stands. */
    public boolean isSlow() {
        return Math.max(read.everyMillis(), writeDelayMillis()) > Agent.MAX_PERIOD_MILLIS;
    }

    public int revertMillis() {
        Integer seconds = settings.timerSeconds();
        return seconds == null ? Reverts.NEVER : 1_000 * seconds + TIMER_SLACK_MILLIS;
    }

    /** From its request on, a reading counts for so long: until the next but one should have come. */
    public int freshMillis() {
        return 2 * (read.everyMillis() + settings.delayMillis());
    }

    /** No message shows what is in it. */
    String secret(Yaml fileName) {
        Path file = beside(fileName.text());
        try {
            String secret = Files.readString(file).replace("\uFEFF", "").strip();
            if (secret.matches("[\\x20-\\x7E]{1,8192}")) {
                return secret;
            }
        } catch (IOException unread) {
            throw fileName.error("%s cannot be read (%s). Save the secret there, as plain text."
                    .formatted(file, unread.getClass().getSimpleName()));
        }
        throw fileName.error(file + " must hold the secret alone, as one line of ASCII.");
    }
}
