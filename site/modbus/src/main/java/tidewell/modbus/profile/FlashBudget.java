package tidewell.modbus.profile;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidewell.common.Durable;
import tidewell.common.Yaml;

/** Counts each day's writes to each register in flash. The counts are kept in a file, so that restarts earn no more. */
public final class FlashBudget {
    private static final long DAY_SECONDS = 86_400;

    private record Counts(long day, Map<Integer, Integer> writes) {}

    private final @Nullable Path file;
    private final int writesPerDay;
    private final InstantSource calendar;
    private final Map<Integer, Integer> writesByAddress = new TreeMap<>();
    private long day;
    private boolean unsaved;

    /** @param file null for a driver that only reads */
    public FlashBudget(@Nullable Path file, Profile profile, InstantSource calendar) {
        this.file = file;
        this.calendar = calendar;
        writesPerDay = Objects.requireNonNullElse(profile.settings().flashWritesPerDay(), Integer.MAX_VALUE);
        if (file != null && Files.exists(file)) {
            Counts saved = Yaml.read(file).as(Counts.class);
            day = saved.day();
            writesByAddress.putAll(saved.writes());
        }
    }

    /** A release is written all the same. */
    boolean isSpent() {
        return today().values().stream().anyMatch(writes -> writes >= writesPerDay);
    }

    void spend(Register register) {
        today().merge(register.address(), 1, Integer::sum);
        unsaved = true;
    }

    private Map<Integer, Integer> today() {
        long now = Math.floorDiv(calendar.instant().getEpochSecond(), DAY_SECONDS);
        if (now != day) {
            day = now;
            writesByAddress.clear();
        }
        return writesByAddress;
    }

    /** It is slow, so it follows the writes that it counts. */
    void save() throws IOException {
        if (unsaved && file != null) {
            String counts = writesByAddress.entrySet().stream()
                    .map(entry -> entry.getKey() + ": " + entry.getValue())
                    .collect(Collectors.joining(", ", "{", "}"));
            byte[] text = "day: %d%nwrites: %s%n".formatted(day, counts).getBytes(StandardCharsets.UTF_8);
            Durable.write(Path.of(file + ".new"), text, file);
            unsaved = false;
        }
    }
}
