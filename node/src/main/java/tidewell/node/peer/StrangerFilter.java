package tidewell.node.peer;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidewell.catalog.directory.ClusterOrigin;
import tidewell.node.runtime.QuietLog;
import tidewell.protocol.Clock;

/**
 * Keeps out the nodes of another founding of the cluster. Each connection names its sender's {@link ClusterOrigin} before the first
 * message, and again when that changes. It travels as a message for a pool with no name, which earlier releases drop.
 */
final class StrangerFilter {
    /** One that has been silent for this long may have been emptied, and may need to be called. */
    private static final long REMEMBERED_MILLIS = 10_000;

    private final Clock clock;
    private final QuietLog log;
    private final Map<Integer, Long> heardMillis = new ConcurrentHashMap<>();
    private volatile Supplier<ClusterOrigin> own = () -> ClusterOrigin.BLANK;

    StrangerFilter(Clock clock, QuietLog log) {
        this.clock = clock;
        this.log = log;
    }

    void identify(Supplier<ClusterOrigin> origin) {
        own = origin;
    }

    ClusterOrigin own() {
        return own.get();
    }

    static Message introduction(ClusterOrigin origin) {
        var bytes = ByteBuffer.allocate(2 * Long.BYTES).putLong(origin.id()).putLong(origin.version());
        return new Message(Part.RAFT, "", ByteString.copyFrom(bytes.flip()));
    }

    static Optional<ClusterOrigin> introduced(Message message) {
        if (message.part() != Part.RAFT || !message.group().isEmpty()) {
            return Optional.empty();
        }
        ByteBuffer bytes = message.payload().asReadOnlyByteBuffer();
        return Optional.of(new ClusterOrigin(bytes.getLong(), bytes.getLong()));
    }

    /** @param theirs null if the sender has named none */
    boolean admits(int node, @Nullable ClusterOrigin theirs) {
        if (theirs != null && own().agreesWith(theirs)) {
            heardMillis.remove(node);
            return true;
        }
        if (heardMillis.put(node, clock.nowMillis()) == null) {
            log.warn("node " + node + " belongs to another founding of the cluster, and is ignored");
        }
        return false;
    }

    boolean contains(int node) {
        Long heard = heardMillis.get(node);
        return heard != null && clock.nowMillis() - heard < REMEMBERED_MILLIS;
    }

    List<Integer> nodes() {
        return heardMillis.keySet().stream().filter(this::contains).sorted().toList();
    }
}
