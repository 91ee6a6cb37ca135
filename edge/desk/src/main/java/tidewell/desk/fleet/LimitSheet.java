package tidewell.desk.fleet;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidewell.catalog.edit.LimitEditor;
import tidewell.catalog.wire.LimitEdit;
import tidewell.catalog.wire.LimitEdits;
import tidewell.common.Labels;
import tidewell.common.Moments;
import tidewell.common.Table;
import tidewell.protocol.AreaLimits;
import tidewell.protocol.log.AreaLimit;
import tidewell.protocol.log.PoolSettings;

/** A table of the grid's limits: read as edits, and listed from pools' settings. */
final class LimitSheet {
    static final String REFERENCE = "reference";
    static final List<String> COLUMNS =
            List.of(Labels.AREA, "from", "until", LimitEditor.UP, LimitEditor.DOWN, REFERENCE);

    /** {@code until} is null if it has no end, and a power if it sets no limit that way. */
    record Row(
            String area,
            String from,
            @Nullable String until,
            @Nullable Double maxUpKw,
            @Nullable Double maxDownKw,
            String reference) {
        List<String> cells() {
            return List.of(area, from, Columns.text(until), cell(maxUpKw), cell(maxDownKw), reference);
        }

        /** With a point, so that the reader cannot take the next cell for its decimals. */
        private static String cell(@Nullable Double kilowatts) {
            return Columns.text(kilowatts).replaceFirst("^[0-9]+$", "$0.0");
        }
    }

    /** How much of an area's limits one pool may use, from 0 to 1. */
    record Part(String area, String pool, double up, double down) {}

    record Listing(List<Row> limits, List<Part> parts) {}

    private record Stretch(long fromSecond, long untilSecond, String reference) {}

    private LimitSheet() {}

    static LimitEdits.Builder read(Sheet sheet) {
        var edits = LimitEdits.newBuilder();
        List<String> known = Stream.concat(COLUMNS.stream(), Stream.of("max_up_mw", "max_down_mw"))
                .toList();
        PowerRows.read(sheet, List.of(Labels.AREA), known, row -> {
            LimitEdit.Builder edit = edit(row, sheet);
            watts(row, "max_up").ifPresent(edit::setUpW);
            watts(row, "max_down").ifPresent(edit::setDownW);
            if (!edit.hasUpW() && !edit.hasDownW()) {
                throw row.error("it gives no power. Write 0 to allow none. The columns are: "
                        + String.join(", ", COLUMNS) + ".");
            }
            edits.addEdits(edit.hasReference() ? edit : edit.setReference(""));
        });
        return edits;
    }

    /** A row that names no reference withdraws them all. */
    static LimitEdits.Builder readWithdrawals(Sheet sheet) {
        var edits = LimitEdits.newBuilder();
        PowerRows.read(
                sheet,
                List.of(Labels.AREA),
                List.of(Labels.AREA, "from", "until", REFERENCE),
                row -> edits.addEdits(edit(row, sheet).setUpW(AreaLimits.NONE).setDownW(AreaLimits.NONE)));
        return edits;
    }

    private static LimitEdit.Builder edit(Table row, Sheet sheet) {
        var edit = LimitEdit.newBuilder()
                .setLine((int) row.line())
                .setArea(row.name(Labels.AREA))
                .setFromS(second(row, "from", sheet, 0))
                .setUntilS(second(row, "until", sheet, AreaLimits.NO_END));
        PowerRows.checkEnd(row, edit.getFromS(), edit.getUntilS());
        Sheets.given(row, REFERENCE, column -> Sheets.nameOrNone(row, column), edit::setReference);
        return edit;
    }

    private static long second(Table row, String column, Sheet sheet, long otherwise) {
        return row.has(column) ? Moments.read(row, column, sheet.zone()).getEpochSecond() : otherwise;
    }

    private static OptionalLong watts(Table row, String power) {
        return row.text(power + "_kw", "").concat(row.text(power + "_mw", "")).equals(Labels.NONE)
                ? OptionalLong.of(AreaLimits.NONE)
                : PowerRows.watts(row, power, 0);
    }

    /** What has not ended. Applied again, the rows change nothing. */
    static Listing list(List<PoolSettings> pools, long nowSecond) {
        Map<String, AreaLimit> byArea = pools.stream()
                .flatMap(pool -> pool.getLimitsList().stream())
                .collect(Collectors.toMap(AreaLimit::getArea, copy -> copy, (first, _) -> first));
        return new Listing(
                byArea.values().stream()
                        .sorted(Comparator.comparing(AreaLimit::getArea))
                        .flatMap(limit -> rows(limit, nowSecond))
                        .toList(),
                pools.stream().flatMap(LimitSheet::parts).toList());
    }

    private static Stream<Part> parts(PoolSettings pool) {
        return pool.getLimitsList().stream()
                .map(copy -> new Part(
                        copy.getArea(),
                        pool.getName(),
                        copy.getUp().getPart(),
                        copy.getDown().getPart()));
    }

    private static Stream<Row> rows(AreaLimit limit, long nowSecond) {
        Map<Stretch, Double> up = kilowatts(limit.getUp());
        Map<Stretch, Double> down = kilowatts(limit.getDown());
        return Stream.concat(up.keySet().stream(), down.keySet().stream())
                .distinct()
                .filter(stretch -> stretch.untilSecond() > nowSecond)
                .sorted(Comparator.comparingLong(Stretch::fromSecond)
                        .thenComparingLong(Stretch::untilSecond)
                        .thenComparing(Stretch::reference))
                .map(stretch -> new Row(
                        limit.getArea(),
                        Instant.ofEpochSecond(stretch.fromSecond()).toString(),
                        stretch.untilSecond() == AreaLimits.NO_END
                                ? null
                                : Instant.ofEpochSecond(stretch.untilSecond()).toString(),
                        up.get(stretch),
                        down.get(stretch),
                        stretch.reference()));
    }

    private static Map<Stretch, Double> kilowatts(AreaLimit.Side side) {
        return side.getRowsList().stream()
                .collect(Collectors.toMap(
                        row -> new Stretch(row.getFromS(), row.getUntilS(), row.getReference()),
                        row -> row.getWatts() / 1e3));
    }
}
