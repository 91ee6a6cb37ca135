package tidewell.dispatch.state;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import tidewell.dispatch.host.ZeroCopyParser;
import tidewell.protocol.log.Entry;

/** Entries between their arrival and their commit. It saves a second parse, and remembers when each came. */
public final class UncommittedEntries {
    private static final int MAX_ENTRIES = 256;

    public record Arrival(ByteString bytes, Entry entry, long atMillis) {}

    private final Deque<Arrival> arrivals = new ArrayDeque<>();

    public Entry add(ByteString bytes, long nowMillis) {
        if (arrivals.size() == MAX_ENTRIES) {
            arrivals.removeFirst();
        }
        arrivals.addLast(new Arrival(bytes, ZeroCopyParser.entry(bytes), nowMillis));
        return arrivals.getLast().entry();
    }

    /** Empty for an entry that was read back from disk. Any that came before this one were overwritten. */
    public Optional<Arrival> take(ByteString bytes) {
        int overwritten = 0;
        for (Arrival arrival : arrivals) {
            if (arrival.bytes().equals(bytes)) {
                for (int i = 0; i <= overwritten; i++) {
                    arrivals.removeFirst();
                }
                return Optional.of(arrival);
            }
            overwritten++;
        }
        return Optional.empty();
    }
}
