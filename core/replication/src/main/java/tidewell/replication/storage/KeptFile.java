package tidewell.replication.storage;

import com.google.protobuf.ByteString;
import java.io.IOException;

/**
 * Cuts a file to the bytes that recovery believed, and makes them durable. They may be in the cache only, if a process
 * died between a write and its sync.
 */
final class KeptFile implements DiskJob {
    private final StoredFile file;
    private final ByteString sound;
    private boolean syncFailed;

    KeptFile(StoredFile file, ByteString sound) {
        this.file = file;
        this.sound = sound;
    }

    @Override
    public void run(Disk disk) throws IOException {
        if (syncFailed) {
            // A second sync would succeed with nothing written. Cutting the file to write it again would risk all of
            // it.
            new WholeFile(file, sound).run(disk);
            return;
        }
        disk.write(file.name(), sound.size(), ByteString.EMPTY);
        try {
            disk.sync(file.name());
        } catch (IOException e) {
            syncFailed = true;
            throw e;
        }
    }
}
