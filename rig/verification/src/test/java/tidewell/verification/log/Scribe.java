package tidewell.verification.log;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import tidewell.replication.RaftLog;

/** Writes entries that are all different. */
final class Scribe implements Stateless {
    private final long name;
    private @Nullable RaftLog log;
    private int written;

    Scribe(long name) {
        this.name = name;
    }

    boolean write() {
        return write(0);
    }

    boolean write(int paddingBytes) {
        return log != null && log.propose(ByteString.copyFromUtf8(name + "/" + written++ + " ".repeat(paddingBytes)));
    }

    @Override
    public void start(RaftLog started) {
        log = started;
    }
}
