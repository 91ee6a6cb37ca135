package tidewell.node.pool;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.catalog.PoolHost.Departure;
import tidewell.input.Durable;

/** When each log last left this node. It is kept apart from the catalog's folder, since it is to show that to be old. */
record Departures(Path folder) {
    private static final String FORMAT = "1";

    private static final Logger LOG = LoggerFactory.getLogger(Departures.class);

    void note(String pool, Departure departure) {
        String text = FORMAT + " " + departure.clusterId() + " " + departure.version() + "\n";
        try {
            Durable.write(Durable.createFolder(folder).resolve(".new"), text.getBytes(US_ASCII), folder.resolve(pool));
        } catch (IOException problem) {
            LOG.warn("{} has moved away, which could not be noted in {}: {}", pool, folder, problem.toString());
        }
    }

    /** A note that cannot be read must not keep a pool from running. */
    Optional<Departure> of(String pool) {
        try {
            String[] words = Files.readString(folder.resolve(pool)).strip().split(" ", -1);
            return words.length == 3 && words[0].equals(FORMAT)
                    ? Optional.of(new Departure(Long.parseLong(words[1]), Long.parseLong(words[2])))
                    : Optional.empty();
        } catch (IOException | NumberFormatException missingOrDamaged) {
            return Optional.empty();
        }
    }
}
