package tidewell.node.pool;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.catalog.hosting.PoolHost.Departure;
import tidewell.common.CheckedLines;
import tidewell.common.Durable;

/** When each log last left this node. It is kept apart from the catalog's folder, since it is to show that to be old. */
record Departures(Path folder) {
    private static final String FORMAT = "2";
    private static final Pattern NOTE = Pattern.compile(FORMAT + " (-?\\d+) (\\d+)");

    /** Up to 0.6.0. */
    private static final Pattern UNCHECKED_FILE = Pattern.compile("1 (-?\\d+) (\\d+)\n");

    private static final Logger LOG = LoggerFactory.getLogger(Departures.class);

    void note(String pool, Departure.Noted departure) {
        String line = FORMAT + " " + departure.clusterId() + " " + departure.version();
        try {
            CheckedLines.write(Durable.createFolder(folder).resolve(pool), List.of(line));
        } catch (IOException problem) {
            LOG.warn("{} has moved away, which could not be noted in {}: {}", pool, folder, problem.toString());
        }
    }

    Optional<Departure> of(String pool) {
        Path file = folder.resolve(pool);
        try {
            byte[] bytes = Files.readAllBytes(file);
            List<String> sound = CheckedLines.of(bytes).sound();
            Matcher note = sound.isEmpty()
                    ? UNCHECKED_FILE.matcher(new String(bytes, US_ASCII))
                    : NOTE.matcher(sound.getFirst());
            return Optional.of(
                    note.matches()
                            ? new Departure.Noted(Long.parseLong(note.group(1)), Long.parseLong(note.group(2)))
                            : new Departure.Unreadable());
        } catch (IOException | NumberFormatException problem) {
            return Files.exists(file) ? Optional.of(new Departure.Unreadable()) : Optional.empty();
        }
    }
}
