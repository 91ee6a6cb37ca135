package tidewell.replication.storage;

import com.google.protobuf.ByteString;
import java.io.IOException;
import tidewell.replication.storage.StoredFile.Kind;

/** Puts a file in its place durably and in one step, by way of a partial one. */
record WholeFile(StoredFile file, ByteString bytes) implements DiskJob {
    /** Syncing in steps keeps a large file from holding up the log's own syncs on a shared disk. */
    private static final int SYNC_EVERY_BYTES = 8 << 20;

    @Override
    public void run(Disk disk) throws IOException {
        String partial = new StoredFile(Kind.PARTIAL, file.generation()).name();
        try {
            int at = 0;
            do {
                disk.write(partial, at, bytes.substring(at, Math.min(bytes.size(), at + SYNC_EVERY_BYTES)));
                disk.sync(partial);
                at += SYNC_EVERY_BYTES;
            } while (at < bytes.size());
            disk.rename(partial, file.name());
        } catch (IOException e) {
            // On a full disk the log needs the space more.
            disk.delete(partial);
            throw e;
        }
    }
}
