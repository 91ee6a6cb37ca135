package tidewell.desk.record.cli;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import tidewell.catalog.wire.DatedChange;
import tidewell.protocol.Makers;
import tidewell.protocol.log.FormerOwner;
import tidewell.protocol.log.KeptSetpoint;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Unit;
import tidewell.protocol.saved.SavedPool;
import tidewell.protocol.saved.SavedPoolOrBuilder;
import tidewell.protocol.saved.SavedSlot;

/** Brings a saved pool up to date from its roster. All that a roster does not tell stays as the catalog last gave it. */
final class RosterOverlay {
    /** A roster gives the time of a sale in whole seconds. */
    private static final long SECOND_MICROS = 1_000_000;

    private RosterOverlay() {}

    /** Gives the roster alone if it has other units, which a backup then refuses. */
    static SavedPool of(SavedPool roster, SavedPool earlier) throws IOException {
        var pool = earlier.toBuilder().clearSettings().clearSlots().mergeFrom(roster);
        for (String column : earlier.getSinceUsMap().keySet()) {
            if (!value(earlier, column).equals(value(pool, column))) {
                pool.removeSinceUs(column);
            }
        }
        for (int number = 0; number < Math.min(roster.getSlotsCount(), earlier.getSlotsCount()); number++) {
            Unit listed = SavedSlot.parseFrom(roster.getSlots(number)).getUnit();
            SavedSlot saved = SavedSlot.parseFrom(earlier.getSlots(number));
            if (!listed.getName().equals(saved.getUnit().getName())) {
                return roster;
            }
            // Only a retired slot's maker can change, and its row says where the unit is going.
            SavedSlot handed = saved.toBuilder()
                    .setUnit(Makers.handOver(saved.getUnit(), listed.getMaker()))
                    .build();
            pool.setSlots(
                    number,
                    (saved.getUnit().getStanding() == Unit.Standing.RETIRED ? handed : updated(handed, listed))
                            .toByteString());
        }
        return pool.build();
    }

    /** @param moves the log's units that have moved, are moving, have had another maker or state longer times than are enrolled. Any that are newer than the roster are passed over */
    static SavedPool withMoves(SavedPool saved, InputStream moves) throws IOException {
        var pool = saved.toBuilder();
        for (Unit moved = Unit.parseDelimitedFrom(moves);
                moved != null && moved.getSlot() < saved.getSlotsCount();
                moved = Unit.parseDelimitedFrom(moves)) {
            var slot = SavedSlot.parseFrom(saved.getSlots(moved.getSlot())).toBuilder();
            slot.getUnitBuilder().setMoves(moved.getMoves());
            if (moved.hasStated()) {
                // A roster lists the longer of each time.
                slot.getUnitBuilder()
                        .setRevertMs(moved.getRevertMs())
                        .setCommandDelayMs(moved.getCommandDelayMs())
                        .setStated(KeptSetpoint.newBuilder()
                                .setRevertMs(moved.getStated().getRevertMs())
                                .setCommandDelayMs(moved.getStated().getCommandDelayMs()));
            }
            if (moved.getFormerMakersCount() > 0
                    && moved.getMaker().equals(slot.getUnit().getMaker())) {
                slot.getUnitBuilder().clearFormerMakers().addAllFormerMakers(moved.getFormerMakersList());
            }
            if (moved.hasTransfer() && slot.getUnit().getStanding() == Unit.Standing.RETIRED && !slot.getSuperseded()) {
                slot.setTransfer(moved.getTransfer());
            }
            pool.setSlots(moved.getSlot(), slot.build().toByteString());
        }
        return pool.build();
    }

    private static Object value(SavedPoolOrBuilder pool, String column) {
        return column.equals("common_address")
                ? pool.getCommonAddress()
                : pool.getSettings().getField(PoolSettings.getDescriptor().findFieldByName(column));
    }

    private static SavedSlot updated(SavedSlot saved, Unit listed) throws IOException {
        var slot = saved.toBuilder();
        Unit.Builder unit = slot.getUnitBuilder()
                .setDirect(listed.getDirect())
                .setDischargeW(listed.getDischargeW())
                .setChargeW(listed.getChargeW())
                .setCapacityWh(listed.getCapacityWh())
                .setOwner(listed.getOwner())
                .setArea(listed.getArea())
                .setStanding(listed.getStanding())
                .setMeterLagMs(listed.getMeterLagMs())
                .setCommandGapMs(listed.getCommandGapMs())
                .setRevertMs(listed.getRevertMs())
                .setCommandDelayMs(listed.getCommandDelayMs())
                .setReadingEveryMs(listed.getReadingEveryMs())
                .setWritesPerDay(listed.getWritesPerDay())
                .setMeterErrorPermille(listed.getMeterErrorPermille());
        if (wasSold(saved, listed)) {
            slot.clearSale();
            unit.clearFormerOwners();
            for (FormerOwner last : listed.getFormerOwnersList()) {
                unit.addAllFormerOwners(endingWith(last, saved.getUnit().getFormerOwnersList()));
            }
        }
        return slot.build();
    }

    /** The catalog lists a former owner until the time that it asked for. A roster has that, or the later one at which its log took the sale. */
    private static boolean wasSold(SavedSlot slot, Unit listed) throws IOException {
        Unit saved = slot.getUnit();
        if (!saved.getOwner().equals(listed.getOwner())) {
            return true;
        }
        if (listed.getFormerOwnersCount() == 0 || saved.getFormerOwnersCount() == 0) {
            return listed.getFormerOwnersCount() > 0;
        }
        FormerOwner asked = saved.getFormerOwnersList().getLast();
        FormerOwner taken = asked.toBuilder()
                .setUntilUs(DatedChange.parseFrom(slot.getSale()).getFromUs())
                .build();
        return !List.of(asListed(asked), asListed(taken)).containsAll(listed.getFormerOwnersList());
    }

    /** A roster has only the last former owner. A sale that was planned for later than that has been called off. */
    private static List<FormerOwner> endingWith(FormerOwner last, List<FormerOwner> saved) {
        var owners = new ArrayList<>(saved.stream()
                .takeWhile(former -> asListed(former).getUntilUs() <= last.getUntilUs())
                .toList());
        // Nobody follows themselves, so that is this sale by the time that was asked for.
        if (!owners.isEmpty() && owners.getLast().getOwner().equals(last.getOwner())) {
            owners.removeLast();
        }
        long afterMicros = owners.isEmpty() ? 0 : owners.getLast().getUntilUs() + 1;
        owners.add(last.toBuilder()
                .setUntilUs(Math.max(afterMicros, last.getUntilUs()))
                .build());
        return owners;
    }

    private static FormerOwner asListed(FormerOwner former) {
        return former.toBuilder()
                .setUntilUs(former.getUntilUs() / SECOND_MICROS * SECOND_MICROS)
                .build();
    }
}
