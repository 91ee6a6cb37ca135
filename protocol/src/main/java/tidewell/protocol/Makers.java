package tidewell.protocol;

import java.util.ArrayList;
import tidewell.protocol.log.Unit;

/** A unit remembers the makers that it had, since their clouds may still hold its records. */
public final class Makers {
    public static final int MAX_FORMER = 8;

    private Makers() {}

    public static Unit.Builder handOver(Unit unit, String maker) {
        var former = new ArrayList<>(unit.getFormerMakersList());
        if (!unit.getMaker().isEmpty() && !unit.getMaker().equals(maker)) {
            former.remove(unit.getMaker());
            former.add(unit.getMaker());
        }
        return unit.toBuilder()
                .setMaker(maker)
                .clearFormerMakers()
                .addAllFormerMakers(former.subList(Math.max(0, former.size() - MAX_FORMER), former.size()));
    }
}
