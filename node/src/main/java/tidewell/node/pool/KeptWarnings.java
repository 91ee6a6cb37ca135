package tidewell.node.pool;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.input.Durable;
import tidewell.input.Folders;
import tidewell.protocol.log.Notice;

/** The warnings that replicas had streamed, and not seen in their logs. */
public record KeptWarnings(Path folder) {
    private static final int FORMAT = 1;
    private static final String ENDING = ".notices";
    private static final Logger LOG = LoggerFactory.getLogger(KeptWarnings.class);

    public static KeptWarnings of(Premises premises) {
        return new KeptWarnings(premises.logs().resolveSibling("notices"));
    }

    /** Gives the file, if it has written one. */
    Optional<Path> keep(Map<String, List<Notice>> warningsByPool, String name, long wallMicros) {
        if (warningsByPool.values().stream().allMatch(List::isEmpty)) {
            return Optional.empty();
        }
        Path file = folder.resolve(wallMicros + "-" + name + ENDING);
        try {
            Durable.write(
                    Durable.createFolder(folder).resolve(file.getFileName() + ".new"), encode(warningsByPool), file);
            return Optional.of(file);
        } catch (IOException problem) {
            LOG.warn("notices of {} may be missing from the record: {}", warningsByPool.keySet(), problem.toString());
            return Optional.empty();
        }
    }

    /** Those of a replica that has stopped. */
    void keep(String pool, List<Notice> warnings, long wallMicros) {
        var _ = keep(Map.of(pool, warnings), pool, wallMicros);
    }

    List<Path> files() {
        return Folders.list(folder, ENDING);
    }

    static byte[] encode(Map<String, List<Notice>> warningsByPool) throws IOException {
        var bytes = new ByteArrayOutputStream();
        var out = new DataOutputStream(bytes);
        out.write(FORMAT);
        for (var pool : warningsByPool.entrySet()) {
            for (Notice warning : pool.getValue()) {
                out.writeUTF(pool.getKey());
                warning.writeDelimitedTo(out);
            }
        }
        return bytes.toByteArray();
    }

    static Map<String, List<Notice>> parse(byte[] file) throws IOException {
        var in = new DataInputStream(new ByteArrayInputStream(file));
        if (in.read() != FORMAT) {
            throw new IOException("it is damaged, or of a newer release");
        }
        var warningsByPool = new TreeMap<String, List<Notice>>();
        while (in.available() > 0) {
            String pool = in.readUTF();
            Notice warning = Notice.parseDelimitedFrom(in);
            if (warning == null) {
                throw new IOException("it is cut short");
            }
            warningsByPool.computeIfAbsent(pool, _ -> new ArrayList<>()).add(warning);
        }
        return warningsByPool;
    }
}
