package tidewell.settlement.segment;

import java.util.Optional;
import tidewell.protocol.Counted;
import tidewell.protocol.unit.Counters.Flag;
import tidewell.settlement.wire.Contents;
import tidewell.settlement.wire.OpenLoad;

/** Which commands may have stayed in force past their holds, where no counter shows it. */
public final class OpenLoads {
    /** Far enough that no period reaches it, and no sum overflows. */
    public static final long FOR_EVER_MILLIS = Long.MAX_VALUE / 4;

    /** A command's longest way, and the battery's fall. */
    private static final long MARGIN_MILLIS = 6_500;

    private static final int NEVER = -1;

    private OpenLoads() {}

    /** As {@code outlast_ms} has it. */
    public static int stored(long outlastMillis) {
        return (int) Math.min(outlastMillis, Integer.toUnsignedLong(NEVER));
    }

    public static long outlastMillis(Contents contents, int slot) {
        int millis = slot < contents.getOutlastMsCount() ? contents.getOutlastMs(slot) : 0;
        return millis == NEVER ? FOR_EVER_MILLIS : Integer.toUnsignedLong(millis);
    }

    /** Whether its agent saw the setpoint of a record with these counters end. */
    public static boolean sawItsEnd(Counted counted, long outlastMillis) {
        return !counted.has(Flag.UNRELEASED) && !(counted.isCutShort() && outlastMillis > 0);
    }

    /** Of a row that was not refused. It has no slot. */
    public static Optional<OpenLoad> of(Revisions revisions, Block block, int row, long outlastMillis) {
        int watts = block.setpointWatts()[row];
        boolean recorded = block.report()[row] != Block.NO_RECORD;
        if (watts == 0 || (recorded ? sawItsEnd(block.counters().get(row), outlastMillis) : outlastMillis == 0)) {
            return Optional.empty();
        }
        long proposedMillis = revisions.proposedMicros()[block.revision()[row]] / 1_000;
        long holdEndsMillis = proposedMillis + block.holdMillis()[row];
        return Optional.of(OpenLoad.newBuilder()
                .setStamp(revisions.stamps()[block.revision()[row]])
                .setLeastW(Math.min(0, watts))
                .setMostW(Math.max(0, watts))
                .setFromMs(Math.min(
                        holdEndsMillis, recorded ? proposedMillis + block.inForceMillis()[row] : holdEndsMillis))
                .setUntilMs(untilMillis(holdEndsMillis, outlastMillis))
                .build());
    }

    /**
     * Whether the seal after these revisions took it from the log's row. No command of theirs shows such a load, which a parent
     * or a lost log may have sent.
     */
    public static boolean isOfARow(OpenLoad load, Revisions sealed) {
        return sealed.size() > 0
                && load.getStamp() == sealed.stamps()[sealed.size() - 1]
                && load.getFromMs() <= sealed.proposedMicros()[0] / 1_000;
    }

    /** An inverter that was to need no timer, and was not released, has none. */
    public static long untilMillis(long holdEndsMillis, long outlastMillis) {
        return outlastMillis == 0 ? FOR_EVER_MILLIS : holdEndsMillis + outlastMillis + MARGIN_MILLIS;
    }

    /** Either may be the one in force. */
    public static OpenLoad both(OpenLoad earlier, OpenLoad later) {
        return later.toBuilder()
                .setLeastW(Math.min(earlier.getLeastW(), later.getLeastW()))
                .setMostW(Math.max(earlier.getMostW(), later.getMostW()))
                .setFromMs(Math.min(earlier.getFromMs(), later.getFromMs()))
                .setUntilMs(Math.max(earlier.getUntilMs(), later.getUntilMs()))
                .build();
    }
}
