package tidewell.verification.pool;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import tidewell.protocol.KeepAlives;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Deliveries;
import tidewell.protocol.log.Entry;
import tidewell.verification.world.Chronicle;

/** The pool's record so far, read from the committed entries. */
final class PoolRecord {
    private final Chronicle chronicle;
    private final NavigableMap<Long, Entry> revisions = new TreeMap<>();
    private final List<Allocation> allocations = new ArrayList<>();
    private final List<Deliveries> deliveries = new ArrayList<>();
    private int entriesRead;

    PoolRecord(Chronicle chronicle) {
        this.chronicle = chronicle;
    }

    static Entry parse(ByteString bytes) {
        try {
            return KeepAlives.listed(Entry.parseFrom(bytes));
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    Optional<Entry> revision(long epoch, int revision) {
        readOn();
        return Optional.ofNullable(revisions.get(Stamp.of(epoch, revision)));
    }

    /** In the order of the log. */
    List<Allocation> allocations() {
        readOn();
        return allocations;
    }

    List<Allocation> targets() {
        return allocations().stream().filter(first -> first.getRevision() == 0).toList();
    }

    List<Deliveries> deliveries() {
        readOn();
        return deliveries;
    }

    private void readOn() {
        while (entriesRead < chronicle.sequence().size()) {
            Chronicle.Committed committed = chronicle.sequence().get(entriesRead++);
            Entry entry = parse(committed.entry());
            if (entry.getToken() != committed.term()) {
                continue;
            }
            if (entry.hasAllocation()) {
                Allocation allocation = entry.getAllocation();
                allocations.add(allocation);
                revisions.put(Stamp.of(allocation.getEpoch(), allocation.getRevision()), entry);
            } else if (entry.hasDeliveries()) {
                deliveries.add(entry.getDeliveries());
            }
        }
    }
}
