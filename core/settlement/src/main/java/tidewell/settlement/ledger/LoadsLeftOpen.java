package tidewell.settlement.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import tidewell.protocol.Counted;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Deliveries;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Counters.Flag;
import tidewell.settlement.segment.Block;
import tidewell.settlement.segment.Draft;
import tidewell.settlement.segment.Link;
import tidewell.settlement.segment.OpenLoads;
import tidewell.settlement.segment.UnitRecords;
import tidewell.settlement.wire.OpenLoad;

/** The loads that a seal carries on to the next segment, so that no statement has to look further back than its period. */
final class LoadsLeftOpen {
    private final Draft draft;
    private final LedgerRoster roster;
    private final Link link;
    private final Map<Integer, OpenLoad> carried;

    private LoadsLeftOpen(Draft draft, LedgerRoster roster, Link link) {
        this.draft = draft;
        this.roster = roster;
        this.link = link;
        carried = draft.contents().getOpenLoadsList().stream()
                .collect(Collectors.toMap(OpenLoad::getSlot, Function.identity()));
    }

    /** A log hears no more of a retired slot's unit, and so could never end its load. */
    static List<OpenLoad> after(Draft draft, LedgerRoster roster, Link link) {
        var left = new LoadsLeftOpen(draft, roster, link);
        var loads = new ArrayList<OpenLoad>();
        for (int slot = 0; slot < roster.size(); slot++) {
            Optional<OpenLoad> load = left.of(slot).filter(open -> open.getUntilMs() > link.lastMicros() / 1_000);
            if (load.isPresent() && roster.unit(slot).getStanding() != Unit.Standing.RETIRED) {
                loads.add(load.get().toBuilder().setSlot(slot).build());
            }
        }
        return loads;
    }

    /** A record shows that all loads before its own have ended. */
    private Optional<OpenLoad> of(int slot) {
        long outlastMillis = OpenLoads.outlastMillis(draft.contents(), slot);
        Deliveries late = draft.evidence().getRecords();
        var records = UnitRecords.of(late, slot);
        long lateStamp = Stamp.NONE;
        Counted lateCounted = Counted.NONE;
        for (int i = records.from(); i < records.to(); i++) {
            if (late.getStamps(i) >= lateStamp) {
                lateStamp = late.getStamps(i);
                lateCounted = Counted.of(late, i);
            }
        }
        long endedStamp = OpenLoads.sawItsEnd(lateCounted, outlastMillis) ? lateStamp : lateStamp - 1;
        Optional<OpenLoad> load = Optional.ofNullable(carried.get(slot)).filter(open -> open.getStamp() > endedStamp);
        Block block = draft.block(slot / Block.MAX_UNITS);
        int unit = slot % Block.MAX_UNITS;
        boolean unreleased = lateCounted.has(Flag.UNRELEASED);
        if (unreleased && load.isEmpty() && lateStamp <= link.afterStamp()) {
            load = Optional.of(anyLoad(slot, lateStamp, outlastMillis));
        }
        for (int row = block.starts()[unit]; row < block.starts()[unit + 1]; row++) {
            long stamp = draft.revisions().stamps()[block.revision()[row]];
            load = block.report()[row] == Block.NO_RECORD ? load : Optional.empty();
            // A late record is not in its row, which passes for one with none.
            long millis =
                    unreleased && stamp == lateStamp && outlastMillis == 0 ? OpenLoads.FOR_EVER_MILLIS : outlastMillis;
            Optional<OpenLoad> own =
                    stamp > endedStamp ? OpenLoads.of(draft.revisions(), block, row, millis) : Optional.empty();
            if (own.isPresent()) {
                load = Optional.of(OpenLoads.both(load.orElse(own.get()), own.get()));
            }
        }
        return load;
    }

    /** Its setpoint is in an earlier segment. */
    private OpenLoad anyLoad(int slot, long stamp, long outlastMillis) {
        return OpenLoad.newBuilder()
                .setStamp(stamp)
                .setLeastW(-roster.spanWatts(slot))
                .setMostW(roster.spanWatts(slot))
                .setFromMs(link.firstMicros() / 1_000)
                .setUntilMs(OpenLoads.untilMillis(link.firstMicros() / 1_000, outlastMillis))
                .build();
    }
}
