package tidewell.gateway.journal;

import java.io.IOException;
import java.util.List;

/** A list of batches of bytes. A write is durable when it returns. After one that fails, the next is a {@link #replace}. */
public interface Store {
    List<byte[]> read() throws IOException;

    void append(byte[] batch) throws IOException;

    void replace(byte[] batch) throws IOException;
}
