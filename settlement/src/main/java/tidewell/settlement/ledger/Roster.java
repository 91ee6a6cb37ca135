package tidewell.settlement.ledger;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidewell.protocol.log.Enrolment;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Unit;
import tidewell.settlement.wire.Names;

/** A pool's settings, and each slot's unit and owner, at one point of the log. */
final class Roster {
    static final Roster EMPTY = new Roster(PoolSettings.getDefaultInstance(), List.of());

    private final PoolSettings settings;
    private final List<Unit> bySlot;
    private volatile @Nullable ByteString encoded;

    private Roster(PoolSettings settings, List<Unit> bySlot) {
        this.settings = settings;
        this.bySlot = bySlot;
    }

    Roster with(Enrolment enrolment) {
        var units = new ArrayList<>(bySlot);
        for (Unit unit : enrolment.getUnitsList()) {
            while (units.size() <= unit.getSlot()) {
                units.add(Unit.newBuilder().setSlot(units.size()).build());
            }
            units.set(unit.getSlot(), unit);
        }
        return new Roster(enrolment.hasSettings() ? enrolment.getSettings() : settings, units);
    }

    PoolSettings settings() {
        return settings;
    }

    List<Unit> units() {
        return Collections.unmodifiableList(bySlot);
    }

    int size() {
        return bySlot.size();
    }

    Names names(int fromSlot, int toSlot) {
        var names = Names.newBuilder();
        bySlot.subList(fromSlot, toSlot)
                .forEach(unit -> names.addUnits(unit.getName()).addOwners(unit.getOwner()));
        return names.build();
    }

    /** An enrolment that makes this roster from the empty one. */
    ByteString encoded() {
        ByteString bytes = encoded;
        if (bytes == null) {
            bytes = Enrolment.newBuilder()
                    .setSettings(settings)
                    .addAllUnits(bySlot)
                    .build()
                    .toByteString();
            encoded = bytes;
        }
        return bytes;
    }
}
