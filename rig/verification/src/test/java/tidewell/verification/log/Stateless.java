package tidewell.verification.log;

import com.google.protobuf.ByteString;
import java.util.List;
import tidewell.verification.world.Tenant;

/** A state machine with no state, since the chronicle keeps count for it. */
interface Stateless extends Tenant {
    @Override
    default void appended(long term, ByteString entry) {}

    @Override
    default void apply(long term, ByteString entry) {}

    @Override
    default List<ByteString> snapshot() {
        return List.of();
    }

    @Override
    default void restore(List<ByteString> chunks) {}
}
