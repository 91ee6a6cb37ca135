package tidewell.settlement.query;

import java.util.Optional;
import tidewell.protocol.Stamp;
import tidewell.web.HttpException;

/**
 * The commands that a query is about. Time is that of a revision's proposal; {@code toMicros} is left out.
 *
 * @param heedsLeaps a record from after a leap says nothing of the commands before that, whose own records may be lost
 */
public record Selection(
        long fromEpoch,
        long throughEpoch,
        long fromMicros,
        long toMicros,
        Optional<String> unit,
        Optional<String> owner,
        Optional<UnitKeys> among,
        boolean withOwners,
        boolean heedsLeaps) {
    public static final long MAX_EPOCH = Stamp.epoch(Long.MAX_VALUE);
    public static final Selection ALL = period(Long.MIN_VALUE, Long.MAX_VALUE);

    public static Selection period(long fromMicros, long toMicros) {
        return new Selection(
                0, MAX_EPOCH, fromMicros, toMicros, Optional.empty(), Optional.empty(), Optional.empty(), true, true);
    }

    public Selection inEpoch(long epoch) {
        return new Selection(epoch, epoch, fromMicros, toMicros, unit, owner, among, withOwners, heedsLeaps);
    }

    public Selection ofUnit(String name) {
        return new Selection(
                fromEpoch, throughEpoch, fromMicros, toMicros, Optional.of(name), owner, among, withOwners, heedsLeaps);
    }

    /** Only the commands that this owner is paid for. */
    public Selection ofOwner(String name) {
        return new Selection(
                fromEpoch, throughEpoch, fromMicros, toMicros, unit, Optional.of(name), among, withOwners, heedsLeaps);
    }

    /** Only the rows of units that have a key at the row's time. */
    public Selection ofUnits(UnitKeys keys) {
        return new Selection(
                fromEpoch, throughEpoch, fromMicros, toMicros, unit, owner, Optional.of(keys), withOwners, heedsLeaps);
    }

    boolean containsUnit(String name, long micros) {
        return unit.map(name::equals).orElse(true)
                && (among.isEmpty() || among.get().at(name, micros).isPresent());
    }

    /** For a reader who may not know who is paid. */
    public Selection withoutOwners() {
        if (owner.isPresent()) {
            throw new HttpException(403, "this identity may not know owners, so it cannot ask for one's rows");
        }
        return new Selection(fromEpoch, throughEpoch, fromMicros, toMicros, unit, owner, among, false, heedsLeaps);
    }

    /** As exports before the fifth edition judged commands. */
    public Selection ignoringLeaps() {
        return new Selection(fromEpoch, throughEpoch, fromMicros, toMicros, unit, owner, among, withOwners, false);
    }

    public boolean contains(long stamp, long micros) {
        return containsStamp(stamp) && containsTime(micros);
    }

    boolean containsStamp(long stamp) {
        return stamp >= fromStamp() && stamp <= throughStamp();
    }

    boolean containsTime(long micros) {
        return micros >= fromMicros && micros < toMicros;
    }

    long fromStamp() {
        return Stamp.of(fromEpoch, 0);
    }

    long throughStamp() {
        return Stamp.of(throughEpoch, Stamp.MAX_REVISION);
    }
}
