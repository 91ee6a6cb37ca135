package tidewell.desk.fleet;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidewell.catalog.directory.UnitRows;
import tidewell.catalog.wire.FoundUnit;
import tidewell.common.FleetRow;
import tidewell.common.Labels;
import tidewell.common.RevertTimes;
import tidewell.common.SlowLimits;
import tidewell.common.Words;
import tidewell.protocol.Owners;
import tidewell.protocol.log.FormerOwner;

/**
 * One slot of a pool, over HTTP.
 *
 * @param owner left out for a grid operator, who has no business with it
 * @param revertMs a number, or the word {@code never}
 * @param formerOwner who is paid until {@code ownerFrom}. Both are left out unless a change of owner is still to come
 * @param pending the pool is not known to have taken its last change of owner, and until then pays by what it had
 * @param ownerSince from when the record names the owner, if a sale of this slot has come into force
 * @param movingTo the pool in which a retired unit is about to be enrolled
 * @param superseded the unit has since been enrolled in another slot
 * @param labels by column, and left out if there are none. A grid operator is shown no tags
 */
record UnitJson(
        String unit,
        String pool,
        String maker,
        String link,
        double dischargeKw,
        double chargeKw,
        double capacityKwh,
        @Nullable String owner,
        String standing,
        int slot,
        @Nullable String movingTo,
        boolean superseded,
        int meterLagMs,
        int commandGapMs,
        double meterErrorPct,
        Object revertMs,
        int commandDelayMs,
        int readingEveryMs,
        int writesPerDay,
        @Nullable String formerOwner,
        @Nullable String ownerFrom,
        boolean pending,
        @Nullable String ownerSince,
        @Nullable Map<String, String> labels) {
    static final List<String> COLUMNS = List.of(
            "unit",
            "pool",
            "maker",
            "link",
            "discharge_kw",
            "charge_kw",
            "capacity_kwh",
            "owner",
            "standing",
            "slot",
            "moving_to",
            "superseded",
            "meter_lag_ms",
            "command_gap_ms",
            "former_owner",
            "owner_from",
            FleetRow.METER_ERROR,
            RevertTimes.REVERT,
            RevertTimes.COMMAND_DELAY,
            SlowLimits.READING_EVERY,
            SlowLimits.WRITES_PER_DAY);
    static final List<String> EDITABLE = Stream.concat(COLUMNS.stream(), Labels.COLUMNS.stream())
            .filter(column ->
                    !List.of("unit", "slot", "moving_to", "superseded").contains(column))
            .toList();

    /** {@code nextSlot} is where the listing goes on, and is left out at its end. */
    record Listing(List<UnitJson> units, @Nullable Integer nextSlot) {}

    /** The labels that any unit has. */
    record LabelColumns(List<String> columns) {}

    Map<String, String> allLabels() {
        return labels == null ? Map.of() : labels;
    }

    static List<String> columnsWith(List<String> labelColumns) {
        return Stream.concat(COLUMNS.stream(), labelColumns.stream()).toList();
    }

    /** In the order of {@link #columnsWith}. */
    List<String> cellsWith(List<String> labelColumns) {
        return Stream.concat(
                        cells().stream(),
                        labelColumns.stream().map(column -> allLabels().getOrDefault(column, Labels.NONE)))
                .toList();
    }

    /** In the order of {@link #COLUMNS}. */
    List<String> cells() {
        return Stream.of(
                        unit,
                        pool,
                        maker,
                        link,
                        dischargeKw,
                        chargeKw,
                        capacityKwh,
                        cellOf(owner),
                        standing,
                        slot,
                        movingTo,
                        superseded,
                        meterLagMs,
                        commandGapMs,
                        cellOf(formerOwner),
                        ownerFrom,
                        meterErrorPct,
                        revertMs,
                        commandDelayMs,
                        readingEveryMs,
                        writesPerDay)
                .map(Columns::text)
                .toList();
    }

    /** An empty cell would leave the owner as it is. */
    private static @Nullable String cellOf(@Nullable String owner) {
        return "".equals(owner) ? Labels.NONE : owner;
    }

    static UnitJson of(FoundUnit found, boolean withOwner, long nowMicros) {
        var row = found.getRow();
        var slot = row.getUnit();
        var unit = UnitRows.latest(row);
        Optional<FormerOwner> seller = unit.getFormerOwnersList().stream()
                .filter(former -> withOwner && former.getUntilUs() > nowMicros)
                .findFirst();
        boolean pending = withOwner && row.getSale().getPendingVersion() > 0;
        boolean inForce = withOwner
                && !pending
                && seller.isEmpty()
                && row.getSale().getFromUs() > 0
                && Owners.areSame(slot, unit);
        var labels = new TreeMap<>(UnitRows.labels(row));
        labels.keySet().removeIf(column -> !isShown(column, withOwner));
        return new UnitJson(
                unit.getName(),
                found.getPool(),
                unit.getMaker(),
                Words.of(unit.getDirect() ? FleetRow.Link.DIRECT : FleetRow.Link.CLOUD),
                unit.getDischargeW() / 1e3,
                unit.getChargeW() / 1e3,
                unit.getCapacityWh() / 1e3,
                withOwner ? unit.getOwner() : null,
                Words.of(slot.getStanding()),
                slot.getSlot(),
                row.hasTransfer() ? row.getTransfer().getPool() : null,
                row.getSuperseded(),
                unit.getMeterLagMs(),
                unit.getCommandGapMs(),
                unit.getMeterErrorPermille() / 10.0,
                RevertTimes.shown(unit.getRevertMs()),
                unit.getCommandDelayMs(),
                unit.getReadingEveryMs(),
                unit.getWritesPerDay(),
                seller.map(FormerOwner::getOwner).orElse(null),
                seller.map(former -> Instant.ofEpochMilli(former.getUntilUs() / 1_000)
                                .toString())
                        .orElse(null),
                pending,
                inForce ? time(row.getSale().getFromUs()) : null,
                labels.isEmpty() ? null : labels);
    }

    /** A tag may say anything of an owner. */
    static boolean isShown(String labelColumn, boolean withOwner) {
        return withOwner || !labelColumn.startsWith(Labels.TAG);
    }

    /** As exact as the record's. */
    static String time(long micros) {
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS).toString();
    }
}
