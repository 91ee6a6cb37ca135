package tidewell.verification.log;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidewell.replication.RaftLog;

/** Writes entries that are all different. */
final class Scribe implements Stateless {
    private final long name;
    private @Nullable RaftLog log;
    private int written;

    /** Of no meaning but its size. */
    List<ByteString> state = List.of();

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
    public List<ByteString> snapshot() {
        return state;
    }

    @Override
    public void start(RaftLog started) {
        log = started;
    }
}
