package tidewell.catalog;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.catalog.wire.Delta;
import tidewell.input.Durable;

/** This node's last copy of the directory, so that it starts its pools without waiting for any other. */
final class DirectoryFile {
    private static final Logger LOG = LoggerFactory.getLogger(DirectoryFile.class);
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    private final Path folder;
    private final Path file;
    private boolean behind;

    DirectoryFile(Path folder) {
        this.folder = folder;
        file = folder.resolve("directory");
    }

    /** Empty if the file is missing or damaged: peers then supply it again. */
    Optional<Delta> load() {
        try {
            var bytes = ByteBuffer.wrap(Files.readAllBytes(file));
            if (bytes.remaining() < HEADER_BYTES
                    || bytes.getInt() != Codec.FORMAT
                    || bytes.getInt() != checksum(bytes.slice())) {
                throw new IOException("its format or checksum is wrong");
            }
            return Optional.of(Delta.parseFrom(bytes));
        } catch (NoSuchFileException firstStart) {
            return Optional.empty();
        } catch (IOException damage) {
            LOG.warn("{} cannot be read ({}). It will be fetched from other nodes.", file, damage.getMessage());
            return Optional.empty();
        }
    }

    /** A failure leaves the last copy, which is merely old. */
    void save(Directory directory) {
        var body = ByteBuffer.wrap(directory.since(0).toByteArray());
        var bytes = ByteBuffer.allocate(HEADER_BYTES + body.remaining())
                .putInt(Codec.FORMAT)
                .putInt(checksum(body.slice()))
                .put(body);
        try {
            Durable.createFolder(folder);
            Durable.write(folder.resolve("directory.next"), bytes.array(), file);
            behind = false;
        } catch (IOException problem) {
            if (!behind) {
                LOG.warn("{} cannot be written ({}). Check the disk; the node keeps trying.", file, problem.toString());
            }
            behind = true;
        }
    }

    void saveIfBehind(Directory directory) {
        if (behind) {
            save(directory);
        }
    }

    private static int checksum(ByteBuffer bytes) {
        var crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
