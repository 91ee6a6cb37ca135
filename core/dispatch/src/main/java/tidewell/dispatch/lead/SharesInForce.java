package tidewell.dispatch.lead;

import java.util.stream.Stream;
import tidewell.dispatch.shares.ShardTable;
import tidewell.dispatch.wire.Steering;
import tidewell.protocol.Commanding;

/** The shares that a shard's units may still be steered to. Its pool gives nobody else that power meanwhile. */
final class SharesInForce {
    /** From a commit until its last hold has run out. */
    private static final int LASTING_MILLIS = ShardTable.LONGEST_GRANT_MILLIS + Commanding.LONGEST_HOLD_MILLIS;

    private record Timed(long watts, long untilMillis) {}

    private long grantedStamp;
    private Timed granted;
    private Timed proposed;
    private Timed committed;

    /** @param lastWatts the share of the log's newest revision */
    SharesInForce(long lastWatts, long nowMillis) {
        granted = proposed = committed = new Timed(lastWatts, nowMillis + LASTING_MILLIS);
    }

    void granted(long stamp, long watts, long endMillis) {
        grantedStamp = stamp;
        granted = new Timed(watts, endMillis);
    }

    /** Its commands leave within its grant or never. */
    void proposed(long watts, long grantEndMillis) {
        proposed = new Timed(watts, grantEndMillis);
    }

    /** Says whether the share has changed. */
    boolean committed(long watts, long nowMillis) {
        boolean changed = watts != committed.watts();
        proposed = committed = new Timed(watts, nowMillis + LASTING_MILLIS);
        return changed;
    }

    Steering at(long nowMillis) {
        var watts = Stream.concat(
                        Stream.of(committed.untilMillis() > nowMillis ? committed.watts() : 0),
                        Stream.of(granted, proposed)
                                .filter(share -> share.untilMillis() > nowMillis)
                                .map(Timed::watts))
                .mapToLong(Long::longValue)
                .summaryStatistics();
        return Steering.newBuilder()
                .setLowestW(watts.getMin())
                .setHighestW(watts.getMax())
                .setGrantedStamp(grantedStamp)
                .build();
    }
}
