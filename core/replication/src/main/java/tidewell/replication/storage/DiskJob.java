package tidewell.replication.storage;

import java.io.IOException;

/** Work on the disk, off the loop. It is run again until it succeeds, so it must be safe to repeat. */
@FunctionalInterface
interface DiskJob {
    void run(Disk disk) throws IOException;
}
