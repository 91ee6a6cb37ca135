package tidewell.dispatch.state;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidewell.protocol.Owners;
import tidewell.protocol.Shards;
import tidewell.protocol.Slowness;
import tidewell.protocol.log.Enrolment;
import tidewell.protocol.log.KeepChange;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Shard;
import tidewell.protocol.log.Taking;
import tidewell.protocol.log.Unit;

/** A pool's settings and units, as the log has enrolled them. */
public final class Roster {
    /** Keeps an enrolment small enough not to hold up a target. */
    private static final int MAX_UNITS_PER_ENTRY = 10_000;

    /** Each segment of the record carries them. */
    private static final int MAX_KEEP_CHANGES = 16;

    /** Far more than a log takes between two polls of the catalog. */
    private static final int MAX_DATED = 64;

    private final List<Unit> units = new ArrayList<>();
    private final Map<String, Integer> slotByName = new HashMap<>();
    private final BitSet slow = new BitSet();
    private PoolSettings settings = PoolSettings.getDefaultInstance();
    private long version = -1;
    private long author;
    private List<Taking> dated = List.of();
    private List<ByteString> chunks = List.of();
    private @Nullable Gap gap;

    /**
     * The units of a wanted roster that this one lacks. A large enrolment takes hundreds of steps, so it is compared once.
     *
     * @param renames whether it wants a slot for a second unit
     */
    private record Gap(Enrolment wanted, Queue<Unit> lacking, boolean renames) {}

    public void apply(Enrolment enrolment) {
        if (enrolment.getDatedCount() > 0) {
            dated = enrolment.getDatedList();
        } else if (enrolment.hasTaking() && changesWhatIsDated(enrolment)) {
            dated = Stream.concat(
                            dated.stream().skip(dated.size() < MAX_DATED ? 0 : 1), Stream.of(enrolment.getTaking()))
                    .toList();
        }
        settings = enrolment.getSettings();
        version = enrolment.getVersion();
        author = enrolment.getAuthor();
        chunks = List.of();
        for (Unit unit : enrolment.getUnitsList()) {
            if (gap != null && !gap.renames && unit.equals(gap.lacking.peek())) {
                put(gap.lacking.remove());
            } else {
                gap = null;
                put(unit);
            }
        }
    }

    private void put(Unit unit) {
        if (unit.getSlot() < units.size()) {
            units.set(unit.getSlot(), unit);
        } else {
            units.add(unit.getSlot(), unit);
        }
        slotByName.merge(unit.getName(), unit.getSlot(), Math::max);
        slow.set(unit.getSlot(), Slowness.isSlow(unit));
    }

    public boolean hasSlowUnits() {
        return !slow.isEmpty();
    }

    /** Of equal units it keeps the wanted object, which saves a copy and makes the next comparison quick. */
    @SuppressWarnings("ReferenceEquality")
    private Gap gapTo(Enrolment wanted) {
        if (gap == null || gap.wanted != wanted) {
            var lacking = new ArrayDeque<Unit>();
            boolean renames = false;
            for (Unit unit : wanted.getUnitsList()) {
                if (has(unit.getSlot()) && unit(unit.getSlot()).equals(unit)) {
                    units.set(unit.getSlot(), unit);
                } else {
                    lacking.add(unit);
                    renames |= has(unit.getSlot())
                            && !unit(unit.getSlot()).getName().equals(unit.getName());
                }
            }
            gap = new Gap(wanted, lacking, renames);
        }
        return gap;
    }

    private boolean changesWhatIsDated(Enrolment step) {
        return defined()
                && (step.getSettings().getKeepTargetMs() != settings.getKeepTargetMs()
                        || step.getSettings().getReadingChanges() != settings.getReadingChanges()
                        || step.getUnitsList().stream()
                                .anyMatch(unit -> has(unit.getSlot()) && !Owners.areSame(unit(unit.getSlot()), unit)));
    }

    /** The latest steps that changed an owner, the keep, the sign or the address, oldest first. */
    public List<Taking> dated() {
        return dated;
    }

    /** The next step toward the wanted roster. Only the last step carries its version. */
    public Optional<Enrolment> stepToward(Enrolment wanted, long nowMicros) {
        if (!wanted.hasSettings() || !goesOnTo(wanted)) {
            return Optional.empty();
        }
        var step = Enrolment.newBuilder()
                .setVersion(wanted.getVersion())
                .setAuthor(wanted.getAuthor())
                .setSettings(withKeepChanges(wanted.getSettings(), nowMicros));
        step.getTakingBuilder()
                .setVersion(wanted.getVersion())
                .setThroughSlot(Integer.MAX_VALUE)
                .setAtUs(nowMicros);
        for (Unit unit : gapTo(wanted).lacking) {
            if (step.getUnitsCount() == MAX_UNITS_PER_ENTRY) {
                step.getTakingBuilder().setThroughSlot(unit.getSlot() - 1);
                // Within a version, only a lower one shows that more steps are to come.
                boolean within = wanted.getVersion() == version;
                return Optional.of(step.setVersion(within ? version - 1 : version)
                        .setAuthor(within ? 0 : author)
                        .build());
            }
            step.addUnits(unit);
        }
        wanted.getSettings().getChangesList().stream()
                .filter(change -> change.getVersion() > version)
                .forEach(change -> step.addChanges(change.toBuilder().setTakenUs(nowMicros)));
        return Optional.of(step.build());
    }

    /**
     * A shard's handover can go on without the catalog, and so within a version. No version takes it back, and none closes
     * an heir again at another epoch.
     */
    private boolean goesOnTo(Enrolment wanted) {
        if (wanted.getVersion() < version
                || (wanted.getVersion() == version && !Shards.knownTo(settings).anyMatch(Roster::isTakingOver))) {
            return false;
        }
        boolean further = wanted.getVersion() > version;
        for (Shard logged : Shards.knownTo(settings).toList()) {
            Shard next = Shards.entryOf(logged, wanted.getSettings()).orElse(logged);
            boolean closedAgain = logged.getStage() == Shard.Stage.CLOSED
                    && next.getStage() == Shard.Stage.CLOSED
                    && logged.getParent() == Shards.numberOf(settings.getName())
                    && logged.getAfterEpoch() != next.getAfterEpoch();
            if (closedAgain || Shards.isFurther(logged, next)) {
                return false;
            }
            further |= Shards.isFurther(next, logged);
        }
        return further;
    }

    private static boolean isTakingOver(Shard shard) {
        return shard.getStage() != Shard.Stage.OWNING;
    }

    private PoolSettings withKeepChanges(PoolSettings wanted, long nowMicros) {
        var next =
                wanted.toBuilder().clearChanges().clearKeepChanges().addAllKeepChanges(settings.getKeepChangesList());
        if (defined() && wanted.getKeepTargetMs() != settings.getKeepTargetMs()) {
            next.addKeepChanges(KeepChange.newBuilder().setFromUs(nowMicros).setKeepTargetMs(wanted.getKeepTargetMs()));
        }
        return (next.getKeepChangesCount() > MAX_KEEP_CHANGES ? next.removeKeepChanges(0) : next).build();
    }

    /**
     * The wanted roster does not follow on from this one, so the catalog has lost changes. Where authors are not known, a
     * slot that is wanted for a second unit still shows it.
     *
     * @param authors of the versions up to the wanted one
     */
    public boolean disputes(Enrolment wanted, LongUnaryOperator authors) {
        if (!defined() || wanted.getVersion() < version) {
            return false;
        }
        long theirs = authors.applyAsLong(version);
        return (author != 0 && theirs != 0 && author != theirs)
                || (wanted.getVersion() > version && gapTo(wanted).renames);
    }

    /** Enrolments that rebuild this roster. They are kept, since rosters change far less often than snapshots. */
    public List<ByteString> chunks() {
        if (chunks.isEmpty() && defined()) {
            chunks = IntStream.rangeClosed(0, units.size() / MAX_UNITS_PER_ENTRY)
                    .mapToObj(this::chunk)
                    .toList();
        }
        return chunks;
    }

    private ByteString chunk(int number) {
        int from = number * MAX_UNITS_PER_ENTRY;
        return Enrolment.newBuilder()
                .setVersion(version)
                .setAuthor(author)
                .setSettings(settings)
                .addAllDated(dated)
                .addAllUnits(units.subList(from, Math.min(units.size(), from + MAX_UNITS_PER_ENTRY)))
                .build()
                .toByteString();
    }

    public boolean defined() {
        return !settings.getName().isEmpty();
    }

    public PoolSettings settings() {
        return settings;
    }

    public long version() {
        return version;
    }

    public int size() {
        return units.size();
    }

    public boolean has(int slot) {
        return slot >= 0 && slot < units.size();
    }

    public Unit unit(int slot) {
        return units.get(slot);
    }

    public Optional<Unit> named(String name) {
        return Optional.ofNullable(slotByName.get(name)).map(units::get);
    }
}
