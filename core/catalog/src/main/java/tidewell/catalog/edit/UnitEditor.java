package tidewell.catalog.edit;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidewell.catalog.change.CatalogDraft;
import tidewell.catalog.change.RequestTally;
import tidewell.catalog.change.RowDifferences;
import tidewell.catalog.directory.CatalogCodec;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.UnitRows;
import tidewell.catalog.placement.NodeLoads;
import tidewell.catalog.wire.FoundUnit;
import tidewell.catalog.wire.Transfer;
import tidewell.catalog.wire.UnitEdit;
import tidewell.catalog.wire.UnitEdits;
import tidewell.catalog.wire.UnitRow;
import tidewell.common.FleetRow;
import tidewell.common.InputException;
import tidewell.common.Labels;
import tidewell.common.RevertTimes;
import tidewell.common.SlowLimits;
import tidewell.common.TextFiles;
import tidewell.common.Words;
import tidewell.protocol.AddedRatings;
import tidewell.protocol.Commanding;
import tidewell.protocol.Makers;
import tidewell.protocol.Owners;
import tidewell.protocol.log.Unit;
import tidewell.protocol.log.Unit.Standing;

/** Enrols, changes, suspends, retires and moves units. A name is in service in one slot of one pool at most. */
final class UnitEditor {
    private static final int MAX_POOL_SLOTS = 2_000_000;
    /** A person who writes the present minute means now. */
    private static final long JUST_PAST_MICROS = 60_000_000;

    /** Where the unit that a line of the request names is now. */
    private static final class Whereabouts {
        final int line;
        final boolean givesMaker;
        final boolean givesOwner;
        final boolean givesGroup;
        final boolean givesArea;

        @Nullable
        String pool;

        int slot;

        /** Those that it has left for another, if the line gives a maker. */
        final List<FoundUnit> leftSlots = new ArrayList<>();

        Whereabouts(UnitEdit edit) {
            line = edit.getLine();
            givesMaker = edit.hasMaker();
            givesOwner = edit.hasOwner();
            givesGroup = edit.containsLabels(Labels.GROUP);
            givesArea = edit.containsLabels(Labels.AREA);
        }

        boolean gives(String label) {
            return label.equals(Labels.AREA) ? givesArea : givesGroup;
        }
    }

    private final CatalogDraft draft;
    private final RequestTally tally;
    private final UnitEdits request;
    private final Map<String, Whereabouts> named = new HashMap<>();
    private final Set<String> arrived = new HashSet<>();
    private final SpellingCheck units = new SpellingCheck();
    private final SpellingCheck makers = new SpellingCheck();
    private final SpellingCheck owners = new SpellingCheck();
    private final LabelEditor labels = new LabelEditor();

    UnitEditor(CatalogDraft draft, RequestTally tally, UnitEdits request) {
        this.draft = draft;
        this.tally = tally;
        this.request = request;
    }

    void apply() {
        noteArrivals();
        edits().filter(edit -> !edit.getSuperseded()).forEach(this::note);
        // One pass over the fleet for each request, so that no index of names has to be kept.
        draft.base().units().forEach(this::locate);
        checkSpellings();
        labels.check();
        edits().forEach(this::apply);
        warnOfSockets();
    }

    /** A listing is read in pages, so it can have a unit on its way and also in its new slot. */
    private void noteArrivals() {
        Set<String> moving =
                edits().filter(UnitEditor::isMoving).map(UnitEdit::getName).collect(Collectors.toSet());
        if (!moving.isEmpty()) {
            arrived.addAll(edits().filter(edit -> moving.contains(edit.getName())
                            && !isMoving(edit)
                            && !edit.getSuperseded()
                            && edit.hasSuperseded())
                    .map(UnitEdit::getName)
                    .toList());
        }
    }

    private static boolean isMoving(UnitEdit edit) {
        return edit.hasMovingTo() && edit.getStanding() == Standing.RETIRED;
    }

    private Stream<UnitEdit> edits() {
        return request.getEditsList().stream()
                .map(bytes -> CatalogCodec.decode(UnitEdit.parser(), bytes))
                .map(edit -> isMoving(edit) && arrived.contains(edit.getName())
                        ? edit.toBuilder().setSuperseded(true).build()
                        : edit);
    }

    private void note(UnitEdit edit) {
        var earlier = named.put(edit.getName(), new Whereabouts(edit));
        if (earlier != null) {
            throw refusal(
                    edit, "is a duplicate of line " + earlier.line + ". Give each unit one row and a name of its own.");
        }
        units.requested(edit.getName(), edit.getLine());
        labels.requested(edit, restores(edit));
        if (!restores(edit)) {
            makers.requested(edit.getMaker(), edit.getLine());
            owners.requested(edit.getOwner(), edit.getLine());
            owners.requested(edit.getFormerOwner(), edit.getLine());
        }
    }

    /** A row of an export, on its way into an empty pool, must come back as it was. */
    private boolean restores(UnitEdit edit) {
        return edit.hasSuperseded()
                && draft.base()
                        .directory()
                        .poolRow(edit.getPool())
                        .filter(pool -> pool.getSlots() == 0)
                        .isPresent();
    }

    private void locate(FoundUnit found) {
        var whereabouts = named.get(found.getRow().getUnit().getName());
        if (found.getRow().getSuperseded()) {
            if (whereabouts != null && whereabouts.givesMaker) {
                whereabouts.leftSlots.add(found);
            }
            return;
        }
        if (whereabouts != null) {
            whereabouts.pool = found.getPool();
            whereabouts.slot = found.getRow().getUnit().getSlot();
        }
        var unit = UnitRows.latest(found.getRow());
        boolean serves = unit.getStanding() != Standing.RETIRED;
        units.enrolled(unit.getName(), serves);
        labels.enrolled(found.getRow(), label -> serves && (whereabouts == null || !whereabouts.gives(label)));
        makers.enrolled(unit.getMaker(), serves && (whereabouts == null || !whereabouts.givesMaker));
        owners.enrolled(ownerNow(unit), serves && Owners.isChanging(unit, request.getAskedUs()));
        owners.enrolled(unit.getOwner(), serves && (whereabouts == null || !whereabouts.givesOwner));
    }

    /** A second spelling would split a failure domain or an owner's pay. Serial numbers may differ so little. */
    private void checkSpellings() {
        if (request.getFromFile()) {
            Stream.of(units, makers, owners).forEach(SpellingCheck::refuseNumbers);
            labels.refuseNumbers();
        }
        makers.forEachClash((problem, line) -> {
            throw RequestTally.refusal(line, "maker " + problem);
        });
        owners.forEachClash((problem, line) -> {
            throw RequestTally.refusal(line, "owner " + problem);
        });
        units.forEachClash((problem, line) -> tally.warn("line " + line + ": unit " + problem));
    }

    private void apply(UnitEdit edit) {
        checkPool(edit);
        if (edit.getSuperseded()) {
            restoreSlot(edit);
            return;
        }
        var whereabouts = Objects.requireNonNull(named.get(edit.getName()));
        boolean moving = isMoving(edit);
        if (whereabouts.pool == null) {
            enrol(edit);
            if (moving) {
                goOnMoving(edit);
            }
            return;
        }
        var row = draft.unit(whereabouts.pool, whereabouts.slot);
        if (request.getFromFile()) {
            SpellingCheck.refuseNumbers(row, edit);
        }
        var edited = edited(whereabouts.pool, row, moving ? arrival(edit) : edit).toBuilder()
                .clearLabels()
                .putAllLabels(LabelEditor.merged(row.getLabelsMap(), edit))
                .build();
        edited = LabelHistory.noted(row, edited, request.getAskedUs());
        if (edited.getUnit().getStanding() == Standing.ACTIVE) {
            edited = edited.toBuilder().clearYetToServe().build();
        }
        String maker = UnitRows.latest(edited).getMaker();
        if (!maker.equals(UnitRows.latest(row).getMaker())) {
            edited = UnitRows.handedOver(edited, maker);
            whereabouts.leftSlots.forEach(
                    left -> draft.rewrite(left.getPool(), UnitRows.handedOver(left.getRow(), maker)));
        }
        // A mere move shows in the listings until its old pool has logged it. That pool steers the unit until then.
        if (!edited.hasTransfer() || describesUnit(edit)) {
            draft.concerns(whereabouts.pool);
        }
        if (edited.equals(row)) {
            tally.unchanged();
        } else {
            draft.rewrite(whereabouts.pool, edited);
            describe(whereabouts.pool, row, edited);
        }
    }

    /** Any such value may be one that the old pool has missed, though its slot here has it. */
    private static boolean describesUnit(UnitEdit edit) {
        return edit.hasStanding()
                || edit.containsLabels(Labels.AREA)
                || edit.hasOwner()
                || edit.hasMaker()
                || edit.hasDirect()
                || edit.hasDischargeW()
                || edit.hasChargeW()
                || edit.hasCapacityWh()
                || edit.hasMeterLagMs()
                || edit.hasMeterErrorPermille()
                || edit.hasCommandGapMs()
                || edit.hasRevertMs()
                || edit.hasCommandDelayMs()
                || edit.hasReadingEveryMs()
                || edit.hasWritesPerDay();
    }

    private void checkPool(UnitEdit edit) {
        if (edit.hasPool()
                && draft.base()
                        .directory()
                        .poolRow(edit.getPool())
                        .filter(Directory::isPool)
                        .isEmpty()) {
            throw refusal(edit, unknownPool(edit.getPool()));
        }
    }

    /** What the row of a unit on its way says of the unit itself. */
    private UnitEdit arrival(UnitEdit moving) {
        var edit =
                moving.toBuilder().setPool(moving.getMovingTo()).clearStanding().build();
        checkPool(edit);
        return edit;
    }

    /** The unit has just been given the slot that it was leaving. */
    private void goOnMoving(UnitEdit edit) {
        var row = draft.unit(edit.getPool(), draft.pool(edit.getPool()).getSlots() - 1);
        draft.rewrite(
                edit.getPool(),
                transferred(
                        row,
                        arrival(edit).getPool(),
                        row.getUnit().toBuilder()
                                .setStanding(Standing.SUSPENDED)
                                .build()));
        tally.warn(String.valueOf(refusal(
                        edit,
                        "was listed on its way to " + edit.getMovingTo()
                                + ", with no word of its standing. It arrives suspended: resume it if it served.")
                .getMessage()));
    }

    private String unknownPool(String name) {
        String fix = draft.base().directory().poolRows().stream()
                .filter(Directory::isPool)
                .map(pool -> pool.getSettings().getName())
                .filter(name::equalsIgnoreCase)
                .findFirst()
                .map(other -> "Letter case counts: write " + other + ".")
                .orElse("Correct the name, or add the pool first.");
        return "has the unknown pool " + TextFiles.quote(name) + ". " + fix;
    }

    private void restoreSlot(UnitEdit edit) {
        if (!restores(edit)) {
            tally.unchanged();
            return;
        }
        enrol(edit);
        var row = draft.unit(edit.getPool(), draft.pool(edit.getPool()).getSlots() - 1);
        draft.rewrite(edit.getPool(), retired(row).setSuperseded(true).build());
    }

    private void enrol(UnitEdit edit) {
        if (!(edit.hasPool()
                && edit.hasMaker()
                && edit.hasDirect()
                && edit.hasDischargeW()
                && edit.hasChargeW()
                && edit.hasCapacityWh())) {
            throw refusal(
                    edit,
                    "is not enrolled. Correct the name, or enrol it with all of: " + String.join(", ", FleetRow.COLUMNS)
                            + ".");
        }
        if (draft.pool(edit.getPool()).getSlots() >= MAX_POOL_SLOTS) {
            throw refusal(edit, "does not fit: a pool has at most " + MAX_POOL_SLOTS + " slots. Use another pool.");
        }
        var unit = merged(Unit.newBuilder().setName(edit.getName()).build(), edit);
        unit = edit.getOwnerFromUs() > request.getAskedUs()
                ? owned(unit.toBuilder().setOwner(edit.getFormerOwner()).build(), edit)
                : unit.toBuilder().setOwner(edit.getOwner()).build();
        checkLag(unit, edit, restores(edit));
        if (!restores(edit)) {
            checkRatings(unit, edit);
        }
        var row = UnitRow.newBuilder()
                .setUnit(unit)
                .putAllLabels(LabelEditor.merged(Map.of(), edit))
                .build();
        draft.enrol(edit.getPool(), unit, row);
        tally.recorded()
                .enrolled(
                        edit.getPool(),
                        edit.getName(),
                        () -> differences(UnitRow.getDefaultInstance(), row)
                                .note("pool", "", edit.getPool())
                                .fromNothing());
        tally.recorded().added(edit.getPool(), AddedRatings.Kind.JOINED, AddedRatings.by(unit));
        tally.changed("enrolled", () -> "enrol " + edit.getName() + " in " + edit.getPool());
    }

    /** {@code stored}: the lag is one that an earlier release took, which must not bar a restore or another change. */
    private void checkLag(Unit unit, UnitEdit edit, boolean stored) {
        if (unit.getMeterLagMs() > Commanding.LONGEST_METER_LAG_MILLIS && unit.getStanding() != Standing.RETIRED) {
            var problem = refusal(
                    edit,
                    "has a meter_lag_ms of %d, and gets no load with one over %d. Give it a quicker meter, or leave it out."
                            .formatted(unit.getMeterLagMs(), Commanding.LONGEST_METER_LAG_MILLIS));
            if (!stored) {
                throw problem;
            }
            tally.warn(String.valueOf(problem.getMessage()));
        }
    }

    private void checkRatings(Unit unit, UnitEdit edit) {
        var mistake = RatingCheck.mistake(unit);
        if (mistake.isPresent() && !request.getAllowOddRatings()) {
            throw refusal(
                    edit,
                    mistake.get() + " Correct it, or if it is true, allow it (--odd-ratings, ?odd_ratings=true).");
        }
        mistake.or(() -> RatingCheck.doubt(unit))
                .ifPresent(
                        doubt -> tally.warn(String.valueOf(refusal(edit, doubt).getMessage())));
    }

    private UnitRow edited(String home, UnitRow row, UnitEdit edit) {
        String pool = poolOf(home, row);
        var unit = owned(merged(UnitRows.latest(row), edit), edit);
        checkLag(unit, edit, unit.getMeterLagMs() == UnitRows.latest(row).getMeterLagMs());
        if (RatingCheck.differ(UnitRows.latest(row), unit)) {
            checkRatings(unit, edit);
        }
        String wanted = edit.hasPool() ? edit.getPool() : pool;
        boolean wasRetired = UnitRows.latest(row).getStanding() == Standing.RETIRED;
        if (!wanted.equals(pool) && !wasRetired && !request.getAllowMoves()) {
            throw refusal(
                    edit,
                    "is already in pool " + pool + ". Give it a name of its own, or allow moves (--move, ?move=true).");
        }
        if (unit.getStanding() == Standing.RETIRED) {
            if (wasRetired && !edit.hasStanding()) {
                throw refusal(edit, "is retired. Leave it out, or give it the standing active to enrol it again.");
            }
            var left = retired(row).clearTransfer().clearLatest();
            left.getUnitBuilder().clearMoving();
            return (unit.equals(left.getUnit()) ? left : left.setLatest(unit)).build();
        }
        if (!CatalogDraft.retired(row) && wanted.equals(home)) {
            return row.toBuilder().setUnit(unit).build();
        }
        return transferred(row, wanted, unit);
    }

    private UnitRow transferred(UnitRow row, String wanted, Unit unit) {
        long version = row.hasTransfer() ? row.getTransfer().getVersion() : draft.version();
        return retired(row)
                .clearLatest()
                .setTransfer(Transfer.newBuilder()
                        .setVersion(version)
                        .setPool(wanted)
                        .setUnit(unit.toBuilder().setMoves(row.getUnit().getMoves() + 1)))
                .build();
    }

    private static UnitRow.Builder retired(UnitRow row) {
        return row.toBuilder().setUnit(row.getUnit().toBuilder().setStanding(Standing.RETIRED));
    }

    private static Unit merged(Unit old, UnitEdit edit) {
        return Makers.handOver(old, edit.hasMaker() ? edit.getMaker() : old.getMaker())
                .setDirect(edit.hasDirect() ? edit.getDirect() : old.getDirect())
                .setDischargeW(edit.hasDischargeW() ? edit.getDischargeW() : old.getDischargeW())
                .setChargeW(edit.hasChargeW() ? edit.getChargeW() : old.getChargeW())
                .setCapacityWh(edit.hasCapacityWh() ? edit.getCapacityWh() : old.getCapacityWh())
                .setMeterLagMs(edit.hasMeterLagMs() ? edit.getMeterLagMs() : old.getMeterLagMs())
                .setMeterErrorPermille(
                        edit.hasMeterErrorPermille() ? edit.getMeterErrorPermille() : old.getMeterErrorPermille())
                .setCommandGapMs(edit.hasCommandGapMs() ? edit.getCommandGapMs() : old.getCommandGapMs())
                .setRevertMs(edit.hasRevertMs() ? edit.getRevertMs() : old.getRevertMs())
                .setCommandDelayMs(edit.hasCommandDelayMs() ? edit.getCommandDelayMs() : old.getCommandDelayMs())
                .setReadingEveryMs(edit.hasReadingEveryMs() ? edit.getReadingEveryMs() : old.getReadingEveryMs())
                .setWritesPerDay(edit.hasWritesPerDay() ? edit.getWritesPerDay() : old.getWritesPerDay())
                .setArea(edit.getLabelsOrDefault(Labels.AREA, old.getArea()))
                .setStanding(edit.hasStanding() ? edit.getStanding() : old.getStanding())
                .build();
    }

    /** What a unit has earned stays with the owner that it had then. */
    private Unit owned(Unit stored, UnitEdit edit) {
        long nowMicros = request.getAskedUs();
        // A table with times knows what has become of a sale that the backup only planned.
        boolean replansSale = request.getOverBackup()
                && edit.hasOwner()
                && edit.getTellsTimes()
                && Owners.isChanging(stored, nowMicros);
        Unit unit = replansSale ? Owners.handOver(stored, ownerNow(stored), nowMicros, nowMicros) : stored;
        boolean planned = edit.getOwnerFromUs() > nowMicros;
        boolean pending = Owners.isChanging(unit, nowMicros);
        if ((planned || (pending && edit.hasOwnerFromUs())) && !edit.hasOwner() && !restores(edit)) {
            throw refusal(edit, "has owner_from and no owner. Name the new owner too.");
        }
        if (edit.hasFormerOwner() && !edit.hasOwnerFromUs()) {
            tally.warn(String.valueOf(
                    refusal(edit, "has a former_owner, which was passed over. Give owner and owner_from too.")
                            .getMessage()));
        }
        // A row that states what is true now changes no plan. Only one with a time of its own does.
        boolean mayReplan = planned || (pending && edit.hasOwnerFromUs());
        if (!mayReplan && (!edit.hasOwner() || edit.getOwner().equals(ownerNow(unit)))) {
            return unit;
        }
        if (pending && !edit.hasOwnerFromUs()) {
            // An export of 0.4.0 names the owner to come, and no time.
            if (edit.getOwner().equals(unit.getOwner()) && edit.hasSuperseded() && !edit.getTellsTimes()) {
                return unit;
            }
            if (edit.getOwner().equals(unit.getOwner()) || !request.getOverBackup()) {
                throw refusal(
                        edit,
                        "goes to " + TextFiles.quote(unit.getOwner()) + " at " + ownerFrom(unit)
                                + ". Give that time as owner_from to change the owner then, or the present minute to change it now.");
            }
        }
        boolean passed = edit.hasOwnerFromUs() && edit.getOwnerFromUs() < nowMicros - JUST_PAST_MICROS;
        if (passed && request.getOverBackup()) {
            tally.warn(String.valueOf(refusal(edit, "was sold since the backup. In the record that counts from now.")
                    .getMessage()));
        } else if (passed && pending) {
            throw refusal(
                    edit,
                    "has an owner_from that has passed. Give the present time to replace the sale that is planned for "
                            + ownerFrom(unit) + ", or leave the owner out to keep it.");
        } else if (passed) {
            throw refusal(
                    edit,
                    "has an owner_from that has passed, and the record is never rewritten. Leave it out to change the owner now, and settle the time between from the statements.");
        }
        boolean otherSeller =
                planned && edit.hasFormerOwner() && !edit.getFormerOwner().equals(ownerNow(unit));
        Unit sellers = otherSeller ? Owners.handOver(unit, edit.getFormerOwner(), nowMicros, nowMicros) : unit;
        Unit sold = Owners.handOver(sellers, edit.getOwner(), edit.getOwnerFromUs(), nowMicros);
        if (sold.getFormerOwnersList().stream()
                        .filter(former -> former.getUntilUs() > nowMicros)
                        .count()
                > 1) {
            throw refusal(
                    edit,
                    "has a change of owner still to come. Wait for that, or replace it with one at the same time or earlier.");
        }
        return sold;
    }

    private String ownerNow(Unit unit) {
        return Owners.at(unit.getOwner(), unit.getFormerOwnersList(), request.getAskedUs());
    }

    private static String ownerFrom(Unit unit) {
        return unit.getFormerOwnersCount() == 0
                ? ""
                : Instant.ofEpochSecond(unit.getFormerOwnersList().getLast().getUntilUs() / 1_000_000)
                        .toString();
    }

    private void describe(String home, UnitRow before, UnitRow after) {
        var old = UnitRows.latest(before);
        var unit = UnitRows.latest(after);
        String destination = after.getTransfer().getPool();
        Supplier<RowDifferences> all =
                () -> differences(before, after).note("pool", poolOf(home, before), poolOf(home, after));
        tally.recorded().changed(home, unit.getName(), all);
        tally.recorded()
                .added(
                        poolOf(home, before),
                        AddedRatings.Kind.CHANGED,
                        AddedRatings.by(old).negated());
        boolean hasServed = poolOf(home, after).equals(poolOf(home, before)) && !before.getYetToServe();
        tally.recorded()
                .added(
                        poolOf(home, after),
                        hasServed ? AddedRatings.Kind.CHANGED : AddedRatings.Kind.JOINED,
                        AddedRatings.by(unit));
        if (!poolOf(home, after).equals(home)) {
            tally.recorded().changed(destination, unit.getName(), all);
        }
        if (after.hasTransfer() && !destination.equals(before.getTransfer().getPool())) {
            tally.changed(
                    "moved", () -> "move " + unit.getName() + " from " + home + " to a new slot in " + destination);
            return;
        }
        String fate = unit.getStanding() == old.getStanding()
                ? "changed"
                : switch (unit.getStanding()) {
                    case SUSPENDED -> "suspended";
                    case RETIRED -> "retired";
                    case ACTIVE, UNRECOGNIZED -> "resumed";
                };
        tally.changed(fate, () -> "change " + unit.getName() + ": " + differences(before, after));
    }

    private static String poolOf(String home, UnitRow row) {
        return row.hasTransfer() ? row.getTransfer().getPool() : home;
    }

    private RowDifferences differences(UnitRow before, UnitRow after) {
        return LabelEditor.note(differences(UnitRows.latest(before), UnitRows.latest(after)), before, after);
    }

    private RowDifferences differences(Unit old, Unit unit) {
        return new RowDifferences()
                .note("standing", Words.of(old.getStanding()), Words.of(unit.getStanding()))
                .note("maker", old.getMaker(), unit.getMaker())
                .note("link", old.getDirect() ? "direct" : "cloud", unit.getDirect() ? "direct" : "cloud")
                .note("discharge_kw", old.getDischargeW() / 1e3, unit.getDischargeW() / 1e3)
                .note("charge_kw", old.getChargeW() / 1e3, unit.getChargeW() / 1e3)
                .note("capacity_kwh", old.getCapacityWh() / 1e3, unit.getCapacityWh() / 1e3)
                .note("meter_lag_ms", old.getMeterLagMs(), unit.getMeterLagMs())
                .note("command_gap_ms", old.getCommandGapMs(), unit.getCommandGapMs())
                .note(FleetRow.METER_ERROR, old.getMeterErrorPermille() / 10.0, unit.getMeterErrorPermille() / 10.0)
                .note(RevertTimes.REVERT, RevertTimes.shown(old.getRevertMs()), RevertTimes.shown(unit.getRevertMs()))
                .note(RevertTimes.COMMAND_DELAY, old.getCommandDelayMs(), unit.getCommandDelayMs())
                .note(SlowLimits.READING_EVERY, old.getReadingEveryMs(), unit.getReadingEveryMs())
                .note(SlowLimits.WRITES_PER_DAY, old.getWritesPerDay(), unit.getWritesPerDay())
                .note(Labels.AREA, old.getArea(), unit.getArea())
                .note("owner", old.getOwner(), unit.getOwner())
                .note(
                        "former_owner",
                        ownerNow(old),
                        ownerNow(Owners.isChanging(unit, request.getAskedUs()) ? unit : old))
                .note("owner_from", ownerFrom(old), ownerFrom(unit));
    }

    private void warnOfSockets() {
        var directory = draft.directory();
        var loads = new NodeLoads(directory);
        for (var node : directory.nodes()) {
            long sockets = loads.socketsOn(node.id());
            if (sockets > NodeLoads.MAX_DIRECT_SOCKETS) {
                tally.warn(("node %d needs %d sockets for direct units, and is planned for %d: "
                                + "raise its limit on open files, add nodes, or run `tidewell nodes rebalance`")
                        .formatted(node.id(), sockets, NodeLoads.MAX_DIRECT_SOCKETS));
            }
        }
    }

    private static InputException refusal(UnitEdit edit, String cause) {
        return RequestTally.refusal(edit.getLine(), "unit " + TextFiles.quote(edit.getName()) + " " + cause);
    }
}
