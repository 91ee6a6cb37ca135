package tidewell.settlement.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tidewell.protocol.Counted;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Deliveries;
import tidewell.protocol.log.KeptSetpoint;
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

    /** No record may ever end the load of a retired slot, so that lasts while the log has a row of it, and no heir does. */
    static List<OpenLoad> after(Draft draft, LedgerRoster roster, Link link) {
        var left = new LoadsLeftOpen(draft, roster, link);
        var loads = new ArrayList<OpenLoad>();
        for (int slot = 0; slot < roster.size(); slot++) {
            Unit unit = roster.unit(slot);
            if (unit.getStanding() != Unit.Standing.RETIRED || (hasBounds(unit.getStated()) && !unit.getHandedOver())) {
                left.withItsRow(slot).ifPresent(loads::add);
            }
        }
        return loads;
    }

    private static boolean hasBounds(KeptSetpoint row) {
        return row.getLeastW() != row.getMostW();
    }

    /** The log's row also has a load that a parent or a lost log has sent. It adds nothing to a unit that gives records. */
    private Optional<OpenLoad> withItsRow(int slot) {
        long lastMillis = link.lastMicros() / 1_000;
        KeptSetpoint row = roster.unit(slot).getStated();
        Optional<OpenLoad> load = of(slot).filter(open -> open.getUntilMs() > lastMillis);
        if (load.isEmpty() && hasBounds(row) && !hasARecord(slot)) {
            load = Optional.of(OpenLoad.newBuilder()
                    .setStamp(link.throughStamp())
                    .setLeastW(row.getLeastW())
                    .setMostW(row.getMostW())
                    .setFromMs(link.firstMicros() / 1_000)
                    .setUntilMs(OpenLoads.untilMillis(lastMillis, OpenLoads.outlastMillis(draft.contents(), slot)))
                    .build());
        }
        return load.map(open -> open.toBuilder().setSlot(slot).build());
    }

    private boolean hasARecord(int slot) {
        Block block = draft.block(slot / Block.MAX_UNITS);
        int unit = slot % Block.MAX_UNITS;
        return IntStream.range(block.starts()[unit], block.starts()[unit + 1])
                .anyMatch(row -> block.report()[row] != Block.NO_RECORD);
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
