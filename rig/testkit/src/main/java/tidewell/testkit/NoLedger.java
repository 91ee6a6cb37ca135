package tidewell.testkit;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.ToLongBiFunction;
import tidewell.protocol.Ledger;
import tidewell.protocol.log.Entry;

/**
 * A ledger that keeps nothing, for tests that read the log itself.
 *
 * @param restored answers {@link #restoredCommand}
 */
public record NoLedger(LongSupplier leap, ToLongBiFunction<Integer, Long> restored, BooleanSupplier lost)
        implements Ledger {
    public NoLedger(LongSupplier leap) {
        this(leap, (_, _) -> Long.MAX_VALUE, () -> false);
    }

    public NoLedger() {
        this(() -> 0);
    }

    @Override
    public boolean isLost() {
        return lost.getAsBoolean();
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
    public OptionalLong restoredCommand(int slot, long stamp) {
        return OptionalLong.of(restored.applyAsLong(slot, stamp));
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
