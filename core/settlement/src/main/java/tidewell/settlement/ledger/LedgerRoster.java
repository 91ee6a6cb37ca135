package tidewell.settlement.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tidewell.protocol.Owners;
import tidewell.protocol.Reverts;
import tidewell.protocol.Slowness;
import tidewell.protocol.log.Enrolment;
import tidewell.protocol.log.FormerOwner;
import tidewell.protocol.log.KeptSetpoint;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Unit;
import tidewell.protocol.log.UnreadChanges;
import tidewell.protocol.log.UnreadUnit;
import tidewell.settlement.segment.Block;
import tidewell.settlement.segment.OpenLoads;
import tidewell.settlement.segment.RecordLimits;
import tidewell.settlement.wire.Handover;
import tidewell.settlement.wire.Names;
import tidewell.settlement.wire.Terms;

/**
 * A pool's settings, and each slot's unit and owner, at one point of the log. It shares with the roster before it every
 * page that an enrolment left alone, so a change costs the pool's thread no more in a large pool than in a small one.
 */
final class LedgerRoster {
    static final LedgerRoster EMPTY = new LedgerRoster(PoolSettings.getDefaultInstance(), List.of());

    /** The units of one block. Any thread may read it. */
    private static final class Page {
        final List<Unit> units;
        private volatile @Nullable ByteString encoded;
        private volatile int @Nullable [] spanWatts;
        private volatile int leastSpanWatts;

        Page(List<Unit> units) {
            this.units = units;
        }

        /** Side by side, since every record is checked against them on the pool's thread. */
        int[] spanWatts() {
            int[] spans = spanWatts;
            if (spans == null) {
                spans = units.stream().mapToInt(RecordLimits::spanWatts).toArray();
                spanWatts = spans;
            }
            return spans;
        }

        int leastSpanWatts() {
            if (leastSpanWatts == 0) {
                leastSpanWatts = Arrays.stream(spanWatts())
                        .map(watts -> (int) RecordLimits.ratedWatts(watts))
                        .min()
                        .orElse(1);
            }
            return leastSpanWatts;
        }

        ByteString encoded() {
            ByteString bytes = encoded;
            if (bytes == null) {
                bytes = Enrolment.newBuilder().addAllUnits(units).build().toByteString();
                encoded = bytes;
            }
            return bytes;
        }
    }

    private final PoolSettings settings;
    private final List<Page> pages;

    private LedgerRoster(PoolSettings settings, List<Page> pages) {
        this.settings = settings;
        this.pages = pages;
    }

    /** Protobuf parses an array several times as fast as joined pieces. */
    static LedgerRoster decode(ByteString encoded) throws InvalidProtocolBufferException {
        return EMPTY.with(Enrolment.parseFrom(encoded.toByteArray()));
    }

    LedgerRoster with(Enrolment enrolment) {
        var next = new ArrayList<>(pages);
        int size = size();
        for (Unit unit : enrolment.getUnitsList()) {
            for (; size < unit.getSlot(); size++) {
                put(next, Unit.newBuilder().setSlot(size).build());
            }
            // However late a sale comes, what was commanded before it stays its owner's.
            boolean dated = enrolment.hasTaking() && unit.getSlot() < size();
            Unit owned = dated
                    ? Owners.spliced(
                            unit(unit.getSlot()), unit, enrolment.getTaking().getAtUs())
                    : unit;
            boolean stated = unit.getSlot() < size() && unit(unit.getSlot()).hasStated();
            put(
                    next,
                    stated
                            ? owned.toBuilder()
                                    .setStated(unit(unit.getSlot()).getStated())
                                    .build()
                            : owned);
            size = Math.max(size, unit.getSlot() + 1);
        }
        return new LedgerRoster(enrolment.hasSettings() ? enrolment.getSettings() : settings, next);
    }

    /** With what agents have said of how long their setpoints outlive them, and what they may keep. The times outlast a row. */
    LedgerRoster withStated(UnreadChanges changes) {
        var next = new ArrayList<>(pages);
        changes.getEndedSlotsList().forEach(slot -> state(next, slot, null));
        for (UnreadUnit unread : changes.getUnitsList()) {
            state(next, unread.getSlot(), unread.hasKept() ? unread.getKept() : null);
        }
        return new LedgerRoster(settings, next);
    }

    private void state(List<Page> next, int slot, @Nullable KeptSetpoint row) {
        if (slot < size()) {
            Unit unit = unit(slot);
            KeptSetpoint stated = row == null
                    ? unit.getStated().toBuilder().clearLeastW().clearMostW().build()
                    : row.toBuilder().clearLoadable().build();
            if (!stated.equals(unit.getStated())) {
                put(next, unit.toBuilder().setStated(stated).build());
            }
        }
    }

    List<Integer> outlastMillis() {
        return bySlot(unit -> OpenLoads.stored(
                Reverts.outlastMillis(unit.hasStated() ? Reverts.withStated(unit, unit.getStated()) : unit)));
    }

    List<Integer> readWithinMillis() {
        return bySlot(Slowness::readWithinMillis);
    }

    /** As a segment has them: empty if all are zero. */
    private List<Integer> bySlot(Function<Unit, Integer> millisOf) {
        List<Integer> all = pages.stream()
                .flatMap(page -> page.units.stream())
                .map(millisOf)
                .toList();
        return all.stream().allMatch(millis -> millis == 0) ? List.of() : all;
    }

    /** A page is copied when it is first changed, since other threads may be reading this roster's. */
    private void put(List<Page> next, Unit unit) {
        int index = unit.getSlot() / Block.MAX_UNITS;
        if (index == next.size()) {
            next.add(new Page(new ArrayList<>()));
        } else if (index < pages.size() && next.get(index).equals(pages.get(index))) {
            next.set(index, new Page(new ArrayList<>(pages.get(index).units)));
        }
        List<Unit> units = next.get(index).units;
        int place = unit.getSlot() % Block.MAX_UNITS;
        if (place == units.size()) {
            units.add(unit);
        } else {
            units.set(place, unit);
        }
    }

    PoolSettings settings() {
        return settings;
    }

    Terms terms(long throughStamp) {
        return Terms.newBuilder()
                .setThroughStamp(throughStamp)
                .setSettings(settings)
                .setSlots(size())
                .build();
    }

    /** Those that the enrolment ends, if it changes any. */
    Optional<Terms> termsEndedBy(Enrolment enrolment, long throughStamp) {
        var ended = terms(throughStamp).toBuilder();
        boolean changed = enrolment.hasSettings() && !enrolment.getSettings().equals(settings);
        for (Unit next : enrolment.getUnitsList()) {
            if (next.getSlot() >= size()) {
                changed = true;
            } else if (RecordLimits.spanWatts(next) != spanWatts(next.getSlot())) {
                changed = true;
                ended.addReratedSlots(next.getSlot()).addFormerSpanW(spanWatts(next.getSlot()));
            }
        }
        return changed ? Optional.of(ended.build()) : Optional.empty();
    }

    List<Unit> units() {
        return pages.stream().flatMap(page -> page.units.stream()).toList();
    }

    int size() {
        return pages.isEmpty()
                ? 0
                : (pages.size() - 1) * Block.MAX_UNITS + pages.getLast().units.size();
    }

    /** As format 1 has them: the newest owner has all rows. */
    Names newestNames(int block) {
        return names(block, Long.MAX_VALUE, Long.MAX_VALUE);
    }

    /** With each owner that a unit had from the one time to the other. */
    Names names(int block, long firstMicros, long lastMicros) {
        var names = Names.newBuilder();
        for (Unit unit : pages.get(block).units) {
            List<FormerOwner> all = unit.getFormerOwnersList();
            List<FormerOwner> within = all.isEmpty()
                    ? all
                    : all.stream()
                            .filter(former -> former.getUntilUs() > firstMicros && former.getUntilUs() <= lastMicros)
                            .toList();
            if (!within.isEmpty()) {
                names.addHandovers(
                        Handover.newBuilder().setUnit(names.getUnitsCount()).addAllFormerOwners(within));
            }
            names.addUnits(unit.getName()).addOwners(Owners.at(unit.getOwner(), all, lastMicros));
        }
        return names.build();
    }

    boolean changesHands(long afterMicros, long throughMicros) {
        return pages.stream()
                .flatMap(page -> page.units.stream())
                .flatMap(unit -> unit.getFormerOwnersList().stream())
                .anyMatch(former -> former.getUntilUs() > afterMicros && former.getUntilUs() <= throughMicros);
    }

    int spanWatts(int slot) {
        return pages.get(slot / Block.MAX_UNITS).spanWatts()[slot % Block.MAX_UNITS];
    }

    /** Of any unit, with what stands in for one that is not known. */
    int leastSpanWatts() {
        int least = Integer.MAX_VALUE;
        for (Page page : pages) {
            least = Math.min(least, page.leastSpanWatts());
        }
        return least;
    }

    Unit unit(int slot) {
        return pages.get(slot / Block.MAX_UNITS).units.get(slot % Block.MAX_UNITS);
    }

    /** An enrolment that makes this roster from the empty one. Protobuf reads joined messages as one. */
    ByteString encoded() {
        ByteString units = ByteString.copyFrom(pages.stream().map(Page::encoded).toList());
        return Enrolment.newBuilder()
                .setSettings(settings)
                .build()
                .toByteString()
                .concat(units);
    }
}
