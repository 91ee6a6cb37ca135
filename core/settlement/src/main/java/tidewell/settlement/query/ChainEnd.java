package tidewell.settlement.query;

import java.io.IOException;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tidewell.protocol.Baselines;
import tidewell.protocol.Shards;
import tidewell.protocol.log.AlarmEvent;
import tidewell.protocol.log.Declarations;
import tidewell.protocol.log.LoggedAlarm;
import tidewell.protocol.log.Shard;
import tidewell.settlement.segment.Block;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.wire.Changes;
import tidewell.settlement.wire.Revision;

/** What still held at the end of a chain, and so holds for the log that carries it on. */
public final class ChainEnd {
    /** A request must not read years of a record that has no alarm. */
    private static final int MOST_SEGMENTS = 5_000;

    private ChainEnd() {}

    /** The baselines that it declares for its last second and after. */
    public static Declarations declarations(Chain chain) throws IOException {
        long lastSecond = chain.head().lastMicros() / 1_000_000;
        long fromSecond = lastSecond - Baselines.LONGEST_LEAD_SECONDS - Baselines.LOGGED_EARLY_SECONDS;
        var wattsBySecond = new TreeMap<Long, Long>();
        List<Declarations.Joined> joined = List.of();
        for (long number = chain.head().number();
                number > 0
                        && chain.link(number).lastMicros() / 1_000_000 >= fromSecond
                        && !chain.open(number).isStub();
                number--) {
            // Backward, so that the first for a second stands.
            for (Revision revision : chain.open(number).revisions().all().reversed()) {
                Declarations declared = revision.getAllocation().getDeclared();
                joined = joined.isEmpty() ? declared.getJoinedList() : joined;
                for (int i = 0; i < declared.getAtSCount(); i++) {
                    wattsBySecond.put(declared.getAtS(i), declared.getWatts(i));
                }
            }
        }
        return Declarations.newBuilder()
                .addAllAtS(wattsBySecond.tailMap(lastSecond).keySet())
                .addAllWatts(wattsBySecond.tailMap(lastSecond).values())
                .addAllJoined(joined)
                .build();
    }

    /** The pool's slots whose loads may have outlasted a chain's newest segment, if their setpoints outlive their agents. */
    public static BitSet possiblyLoaded(SegmentFile newest) throws IOException {
        var slots = new BitSet();
        if (newest.isStub() || newest.contents().getOutlastMsCount() == 0) {
            return slots;
        }
        Shard own = Shards.slotsOf(newest.contents().getSettings());
        newest.contents().getOpenLoadsList().forEach(load -> slots.set(Shards.poolSlot(own, load.getSlot())));
        for (int index = 0; index < newest.blocks(); index++) {
            Block block = newest.block(index);
            for (int unit = 0; unit < block.units(); unit++) {
                if (IntStream.range(block.starts()[unit], block.starts()[unit + 1])
                        .anyMatch(row -> block.setpointWatts()[row] != 0)) {
                    slots.set(Shards.poolSlot(own, index * Block.MAX_UNITS + unit));
                }
            }
        }
        return slots;
    }

    /** A pool has one alarm at a time, so only the last that was raised can stand. */
    public static Optional<LoggedAlarm> standingAlarm(Chain chain) throws IOException {
        Set<Long> ended = new HashSet<>();
        long head = chain.head().number();
        for (long number = head; number > Math.max(0, head - MOST_SEGMENTS); number--) {
            SegmentFile file = chain.open(number);
            if (file.isStub()) {
                break;
            }
            for (AlarmEvent event :
                    Changes.parseFrom(file.notes().getChanges()).getAlarmsList().reversed()) {
                if (event.getKind() == AlarmEvent.Kind.ENDED) {
                    ended.add(event.getAlarm().getId());
                } else if (event.getKind() != AlarmEvent.Kind.ACKNOWLEDGED) {
                    return Optional.of(event.getAlarm()).filter(alarm -> !ended.contains(alarm.getId()));
                }
            }
        }
        return Optional.empty();
    }
}
