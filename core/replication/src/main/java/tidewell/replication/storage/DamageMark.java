package tidewell.replication.storage;

import com.google.protobuf.ByteString;
import java.io.IOException;

/** An empty file that stands for damage from before its traces are repaired away until a ballot has it. */
final class DamageMark {
    static final String FILE = "damage-found";

    private static final String LIFTED = "damage-noted";

    private DamageMark() {}

    static void set(Disk disk) throws IOException {
        disk.write(FILE, 0, ByteString.EMPTY);
        disk.sync(FILE);
    }

    /** A deletion alone is not durable, and the mark would come back on a log that has been mended since. */
    static void lift(Disk disk) throws IOException {
        if (disk.list().contains(FILE)) {
            disk.rename(FILE, LIFTED);
        }
        disk.delete(LIFTED);
    }
}
