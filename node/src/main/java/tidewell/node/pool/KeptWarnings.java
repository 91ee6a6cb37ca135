package tidewell.node.pool;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.common.CheckedLines;
import tidewell.common.Durable;
import tidewell.common.Folders;
import tidewell.common.InputException;
import tidewell.protocol.log.Notice;

/** The warnings that replicas had streamed, and not seen in their logs. Each is a checked line of a file. */
public record KeptWarnings(Path folder) {
    private static final String HEADER = "tidewell-notices 2";

    /** The first byte of a file up to 0.6.0. */
    private static final int UNCHECKED_FORMAT = 1;

    private static final String ENDING = ".notices";
    private static final Logger LOG = LoggerFactory.getLogger(KeptWarnings.class);

    /** @param whole false if damage may have taken some */
    record Content(Map<String, List<Notice>> byPool, boolean whole) {}

    public static KeptWarnings of(SharedPoolServices services) {
        return new KeptWarnings(services.logs().resolveSibling("notices"));
    }

    Path write(Map<String, List<Notice>> warningsByPool, String name, long wallMicros) throws IOException {
        var lines = new ArrayList<>(List.of(HEADER));
        warningsByPool.forEach((pool, warnings) -> warnings.forEach(
                warning -> lines.add(pool + " " + Base64.getEncoder().encodeToString(warning.toByteArray()))));
        Path file = Durable.createFolder(folder).resolve(wallMicros + "-" + name + ENDING);
        CheckedLines.write(file, lines);
        return file;
    }

    /** Those of a replica that has stopped. */
    void keep(String pool, List<Notice> warnings, long wallMicros) {
        try {
            if (!warnings.isEmpty()) {
                write(Map.of(pool, warnings), pool, wallMicros);
            }
        } catch (IOException problem) {
            LOG.warn("notices of {} may be missing from the record: {}", pool, problem.toString());
        }
    }

    /** Oldest first. */
    List<Path> files() throws IOException {
        try {
            return Folders.list(folder, ENDING);
        } catch (InputException unlisted) {
            throw new IOException(unlisted.getMessage(), unlisted);
        }
    }

    /** It fails only if the file cannot be read just now. */
    static Content read(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        var lines = CheckedLines.of(bytes);
        if (lines.sound().isEmpty() && bytes.length > 0 && bytes[0] == UNCHECKED_FORMAT) {
            return unchecked(bytes);
        }
        var byPool = new TreeMap<String, List<Notice>>();
        for (String line : lines.sound()) {
            if (!line.equals(HEADER)) {
                String[] words = line.split(" ", 2);
                byPool.computeIfAbsent(words[0], _ -> new ArrayList<>())
                        .add(Notice.parseFrom(Base64.getDecoder().decode(words[1])));
            }
        }
        return new Content(byPool, lines.whole());
    }

    private static Content unchecked(byte[] file) {
        var in = new DataInputStream(new ByteArrayInputStream(file, 1, file.length - 1));
        var byPool = new TreeMap<String, List<Notice>>();
        try {
            while (in.available() > 0) {
                String pool = in.readUTF();
                Notice warning = Notice.parseDelimitedFrom(in);
                if (warning == null) {
                    throw new IOException("it is cut short");
                }
                byPool.computeIfAbsent(pool, _ -> new ArrayList<>()).add(warning);
            }
            return new Content(byPool, true);
        } catch (IOException damaged) {
            return new Content(Map.of(), false);
        }
    }
}
