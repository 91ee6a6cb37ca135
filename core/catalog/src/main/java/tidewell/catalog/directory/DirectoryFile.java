package tidewell.catalog.directory;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.catalog.wire.Delta;
import tidewell.common.Durable;
import tidewell.common.InputException;

/** A copy of the directory on this node's disk. */
public final class DirectoryFile {
    private static final Logger LOG = LoggerFactory.getLogger(DirectoryFile.class);

    private final Path folder;
    private final Path file;
    private boolean behind;

    public DirectoryFile(Path folder) {
        this.folder = folder;
        file = folder.resolve("directory");
    }

    /** Empty if the file is missing or damaged: peers then supply it again. */
    public Optional<Delta> load() {
        try {
            return Optional.of(Delta.parseFrom(CatalogCodec.unseal(ByteString.copyFrom(Files.readAllBytes(file)))));
        } catch (NoSuchFileException firstStart) {
            return Optional.empty();
        } catch (IOException damage) {
            LOG.warn("{} cannot be read ({}). It will be fetched from other nodes.", file, damage.getMessage());
            return Optional.empty();
        }
    }

    /** Only the config has the founders' addresses, so it must list all that hold a pool. */
    public Directory loadBeside(List<NodeAddress> founders) {
        var founding = Directory.founding(founders);
        Directory known = load().map(founding::with).orElse(founding);
        List<Integer> unknown = known.poolRows().stream()
                .flatMap(pool -> pool.getReplicasList().stream())
                .filter(node -> known.nodeRow(node).isEmpty())
                .distinct()
                .toList();
        if (!unknown.isEmpty()) {
            throw new InputException(
                    ("%s is of a cluster with the nodes %s, which `nodes` in the config lacks. List them again, or, if this"
                                    + " data folder is from before a restore, move it away.")
                            .formatted(folder, unknown));
        }
        return known;
    }

    /** A failure leaves the last copy, which is merely old. */
    public void save(Directory directory) {
        byte[] bytes = CatalogCodec.seal(directory.since(0).toByteString()).toByteArray();
        try {
            Durable.createFolder(folder);
            Durable.write(folder.resolve("directory.next"), bytes, file);
            behind = false;
        } catch (IOException problem) {
            if (!behind) {
                LOG.warn("{} cannot be written ({}). Check the disk; the node keeps trying.", file, problem.toString());
            }
            behind = true;
        }
    }

    public boolean isBehind() {
        return behind;
    }

    public void saveIfBehind(Directory directory) {
        if (behind) {
            save(directory);
        }
    }
}
