package tidewell.node;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.common.CheckedLines;
import tidewell.common.Durable;
import tidewell.common.FolderLock;
import tidewell.common.InputException;
import tidewell.common.TextFiles;
import tidewell.common.Yaml;

/** A node's folder, held for as long as the process lives. Its label says whose it is, and in which format. */
final class DataFolder implements AutoCloseable {
    /** It covers every file in the folder. Format 4 is that of 0.8.0, 3 of 0.7.0, 2 of 0.6.0, and 1 of all before. They refuse this one. */
    private static final int FORMAT = 5;

    private static final String LABEL = "label.yaml";

    private static final Logger LOG = LoggerFactory.getLogger(DataFolder.class);

    private record Label(int format, String cluster, int node) {}

    private final Path path;
    private final FolderLock lock;

    private DataFolder(Path path, FolderLock lock) {
        this.path = path;
        this.lock = lock;
    }

    static DataFolder hold(NodeConfig config) {
        try {
            Path path = Durable.createPrivateFolder(config.data()).toRealPath();
            FolderLock lock = FolderLock.take(path)
                    .orElseThrow(() -> refusal(
                            config,
                            "is held by another node that is running. Stop that one, or give this its own folder."));
            var folder = new DataFolder(path, lock);
            try {
                folder.checkLabel(config);
                return folder;
            } catch (InputException wrong) {
                folder.close();
                throw wrong;
            }
        } catch (IOException problem) {
            throw TextFiles.unwritable(config.data(), problem);
        }
    }

    private void checkLabel(NodeConfig config) {
        String text = intactLabel(path).orElse(label(config));
        if (text.equals(label(config))) {
            return;
        }
        Yaml yaml = Yaml.read(path.resolve(LABEL).toString(), new StringReader(text));
        long format = yaml.get("format").whole(1, Integer.MAX_VALUE);
        if (format > FORMAT) {
            throw refusal(
                    config,
                    "has format " + format + ", and this release reads up to " + FORMAT + ". Run a newer release.");
        }
        Label label = yaml.as(Label.class);
        if (label.node() != config.self().id() || !label.cluster().equals(config.cluster())) {
            throw refusal(
                    config,
                    "belongs to node " + label.node() + " of the cluster " + label.cluster()
                            + ". Correct node and cluster, or give this node its own folder.");
        }
    }

    /**
     * Labels a new folder, one of an earlier format, or one whose label is damaged: its logs name their owner too.
     * This is left until the start can no longer be refused, so that a refused one claims nothing.
     */
    void claim(NodeConfig config) {
        if (isClaimed(config)) {
            return;
        }
        if (Files.exists(path.resolve(LABEL)) && intactLabel(path).isEmpty()) {
            LOG.warn("{} was damaged, and is written anew: check the disk", path.resolve(LABEL));
        }
        try {
            CheckedLines.write(path.resolve(LABEL), List.of(label(config)));
        } catch (IOException problem) {
            throw TextFiles.unwritable(path.resolve(LABEL + ".new"), problem);
        }
    }

    /** Some release has run on it. */
    static boolean isLabelled(NodeConfig config) {
        return Files.exists(config.data().resolve(LABEL));
    }

    /** This release has run on it. The question changes nothing. */
    static boolean isClaimed(NodeConfig config) {
        return intactLabel(config.data()).equals(Optional.of(label(config)));
    }

    private static String label(NodeConfig config) {
        String cluster = "'" + config.cluster() + "'";
        return "{format: " + FORMAT + ", cluster: " + cluster + ", node: "
                + config.self().id() + "}";
    }

    /** One checked line of YAML. Every format keeps this frame. */
    private static Optional<String> intactLabel(Path path) {
        try {
            var lines = CheckedLines.of(Files.readAllBytes(path.resolve(LABEL)));
            return lines.sound().stream().findFirst().filter(_ -> lines.whole());
        } catch (IOException missingOrDamaged) {
            return Optional.empty();
        }
    }

    private static InputException refusal(NodeConfig config, String problem) {
        return new InputException(config.file() + ", data: the folder " + config.data() + " " + problem);
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
