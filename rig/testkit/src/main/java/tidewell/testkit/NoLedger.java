package tidewell.testkit;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import tidewell.protocol.Ledger;
import tidewell.protocol.log.Entry;

/** A ledger that keeps nothing, for tests that read the log itself. */
public record NoLedger(LongSupplier leap) implements Ledger {
    public NoLedger() {
        this(() -> 0);
    }

    @Override
    public long tokenBase() {
        return leap.getAsLong();
    }

    @Override
    public long epochBase() {
        return leap.getAsLong();
    }

    @Override
    public void record(Entry entry, ByteString encoded) {}

    @Override
    public Optional<ByteString> proposal() {
        return Optional.empty();
    }

    @Override
    public List<ByteString> snapshot() {
        return List.of();
    }

    @Override
    public void restore(List<ByteString> chunks) {}
}
