package tidewell.replication.storage;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;

/** A replica's folder. After the replica has opened, only background jobs touch it, and each file one at a time. */
public interface Disk extends AutoCloseable {
    List<String> list() throws IOException;

    ByteString read(String file) throws IOException;

    /** Cuts the file to {@code offset}, creating it if need be, and appends. None of it is safe before a sync. */
    void write(String file, long offset, ByteString bytes) throws IOException;

    /** The same, but it keeps what lies behind the bytes. */
    void overwrite(String file, long offset, ByteString bytes) throws IOException;

    /**
     * Follows a write, and makes the file and its name survive a loss of power. If it fails, all that was not yet safe
     * must be written again: a second sync proves nothing.
     */
    void sync(String file) throws IOException;

    /** Atomic and durable. It replaces {@code to}. */
    void rename(String from, String to) throws IOException;

    /** Does nothing if there is no such file. */
    void delete(String file) throws IOException;

    /** Runs a job off the loop. */
    void inBackground(Runnable job);

    @Override
    void close();
}
