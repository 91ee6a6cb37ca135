package tidewell.node;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.common.CheckedLines;
import tidewell.web.identity.Distrust;

/**
 * Every revocation that this node has seen, the newest holds, and the authorities that its table has named, kept in its data folder, so that
 * older files and a restart allow nothing again. It only adds to those files, so a disk that fails here stops nothing.
 */
final class RevokedSerials {
    private static final String FILE = "revoked.txt";
    private static final String HEADER = "tidewell-revoked 3";
    private static final String UNCHECKED_HEADER = "tidewell-revoked 1\n";
    private static final Logger LOG = LoggerFactory.getLogger(RevokedSerials.class);

    private final Path file;
    private Distrust stored = Distrust.NONE;
    private boolean outdated;

    RevokedSerials(Path data) {
        file = data.resolve(FILE);
        try {
            List<String> lines = Files.exists(file) ? read(Files.readAllBytes(file)) : List.of();
            stored = Distrust.parse(lines);
        } catch (IOException problem) {
            LOG.warn("{} cannot be read, so only crl.pem says what is revoked", file, problem);
        }
    }

    private List<String> read(byte[] bytes) {
        var lines = CheckedLines.of(bytes);
        outdated = !lines.whole();
        String text = new String(bytes, StandardCharsets.ISO_8859_1);
        if (lines.sound().isEmpty() && text.startsWith(UNCHECKED_HEADER)) {
            return text.lines().toList();
        }
        if (!lines.whole()) {
            LOG.warn("{} is damaged: check the disk. What it has lost must come from crl.pem or other nodes", file);
        }
        return lines.sound();
    }

    Distrust stored() {
        return stored;
    }

    void store(Distrust distrust) {
        if (distrust.equals(stored) && !outdated) {
            return;
        }
        Stream<String> lines = distrust.lines().sorted();
        try {
            CheckedLines.write(file, Stream.concat(Stream.of(HEADER), lines).toList());
            stored = distrust;
            outdated = false;
        } catch (IOException problem) {
            LOG.warn("{} cannot be written, which is tried again later: {}", file, problem.toString());
        }
    }
}
