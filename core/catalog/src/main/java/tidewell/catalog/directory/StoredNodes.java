package tidewell.catalog.directory;

import java.nio.file.Path;
import java.util.List;

/** The cluster's nodes as a disk has them, for a process that has not started its catalog. */
public final class StoredNodes {
    private StoredNodes() {}

    /** It only reads. With no copy of the directory in the folder, they are the founders. */
    public static List<NodeAddress> in(Path catalogFolder, List<NodeAddress> founders) {
        return directoryIn(catalogFolder, founders).nodes();
    }

    /** The same, with the pools that they hold. */
    public static Directory directoryIn(Path catalogFolder, List<NodeAddress> founders) {
        return new DirectoryFile(catalogFolder).loadBeside(founders);
    }
}
