package tidewell.desk.fleet;

import static tidewell.common.FleetRow.millis;
import static tidewell.common.FleetRow.thousandths;

import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import tidewell.catalog.directory.PoolSetting;
import tidewell.catalog.wire.PoolEdit;
import tidewell.catalog.wire.PoolEdits;
import tidewell.catalog.wire.UnitEdit;
import tidewell.catalog.wire.UnitEdits;
import tidewell.common.FleetRow;
import tidewell.common.InputException;
import tidewell.common.Labels;
import tidewell.common.Moments;
import tidewell.common.PoolRow;
import tidewell.common.Replicas;
import tidewell.common.RevertTimes;
import tidewell.common.SlowLimits;
import tidewell.common.Table;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Unit.Standing;

/** Reads tables of pools and units as edits. An empty cell or a missing column leaves that value as it is. */
final class Sheets {
    private static final int MAX_UNIT_ROWS = 2_500_000;

    /** What a row of pools may give, besides the name. */
    static final List<String> POOL_COLUMNS = Stream.concat(
                    Arrays.stream(PoolSetting.values()).map(PoolSetting::column),
                    Stream.of("replicas", "common_address", "shards"))
            .toList();

    /** The last two are not kept: they only choose other values. */
    static final List<String> POOL_KEYS = Stream.concat(POOL_COLUMNS.stream(), Stream.of("expected_units", "market"))
            .toList();

    private static final int MAX_COMMON_ADDRESS = 65_534;

    /** The standings that a person may write. */
    enum Word {
        ACTIVE,
        SUSPENDED,
        RETIRED
    }

    private Sheets() {}

    static PoolEdits.Builder pools(Sheet sheet) {
        var edits = PoolEdits.newBuilder();
        Table.read(sheet.source(), sheet.text(), List.of("pool"), row -> {
            row.refuseUnreadParts();
            if (edits.getEditsCount() == 0) {
                sheet.checkColumns(
                        row,
                        Stream.concat(Stream.of("pool"), POOL_KEYS.stream()).toList());
            }
            if (edits.getEditsCount() == PoolRow.MAX_POOLS) {
                throw row.error("there are more than " + edits.getEditsCount() + " pools. Use fewer.");
            }
            edits.addEdits(pool(row));
        });
        refuseEmpty(sheet.source(), edits.getEditsCount());
        return edits;
    }

    /** {@code eachRow} is told how many bytes each row has become, and may throw. */
    static UnitEdits.Builder units(Sheet sheet, IntConsumer eachRow) {
        var edits = UnitEdits.newBuilder();
        var labels = new ArrayList<String>();
        Table.read(sheet.source(), sheet.text(), List.of("unit"), row -> {
            row.refuseUnreadParts();
            if (edits.getEditsCount() == 0) {
                row.columns().stream().filter(Labels::isColumn).forEach(labels::add);
                checkUnitColumns(sheet, row, labels);
            }
            if (edits.getEditsCount() == MAX_UNIT_ROWS) {
                throw row.error("there are more than " + MAX_UNIT_ROWS + " units. Split the table.");
            }
            var edit = unit(row, labels, sheet.zone()).build().toByteString();
            eachRow.accept(edit.size());
            edits.addEdits(edit);
        });
        refuseEmpty(sheet.source(), edits.getEditsCount());
        return edits;
    }

    static void refuseEmpty(String source, int rows) {
        if (rows == 0) {
            throw new InputException(source + ": it has a header and no rows. Add one.");
        }
    }

    private static void checkUnitColumns(Sheet sheet, Table row, List<String> labels) {
        for (String column : row.columns()) {
            if (column.startsWith(Labels.TAG) && !labels.contains(column)) {
                throw row.error(column, "a tag's name has 1 to 32 letters, digits or '_'. Change the heading.");
            }
        }
        sheet.checkColumns(
                row,
                Stream.of(UnitJson.COLUMNS, Labels.COLUMNS, labels)
                        .flatMap(List::stream)
                        .distinct()
                        .toList());
        if (labels.isEmpty() && Collections.disjoint(row.columns(), UnitJson.EDITABLE)) {
            throw row.error("no column says what to change. The columns are: unit, "
                    + String.join(", ", UnitJson.EDITABLE) + ".");
        }
    }

    private static PoolEdit.Builder pool(Table row) {
        var edit = PoolEdit.newBuilder().setLine((int) row.line());
        edit.getSettingsBuilder().setName(PoolRow.nameIn(row));
        given(row, "market", column -> Market.in(row, column), market -> market.setIn(edit));
        for (var setting : PoolSetting.values()) {
            setting.read(row, edit);
        }
        if (row.has("replicas")) {
            edit.setReplicas((int) row.whole("replicas", 1, Replicas.MOST));
        }
        given(row, "common_address", column -> (int) row.whole(column, 1, MAX_COMMON_ADDRESS), edit::setCommonAddress);
        given(
                row,
                "expected_units",
                column -> Shards.countFor((int) row.whole(column, 0, FleetRow.MAX_UNITS)),
                edit::setShards);
        given(row, "shards", column -> (int) row.whole(column, 1, Shards.MAX_AT_ONCE), edit::setShards);
        return edit;
    }

    private static UnitEdit.Builder unit(Table row, List<String> labels, Optional<ZoneId> zone) {
        var edit = UnitEdit.newBuilder().setLine((int) row.line()).setName(row.name("unit"));
        given(row, "pool", row::name, edit::setPool);
        given(row, "maker", row::name, edit::setMaker);
        given(row, "link", column -> row.choice(column, FleetRow.Link.class) == FleetRow.Link.DIRECT, edit::setDirect);
        given(row, "discharge_kw", column -> thousandths(row, column, FleetRow.MAX_RATING_KW), edit::setDischargeW);
        given(row, "charge_kw", column -> thousandths(row, column, FleetRow.MAX_RATING_KW), edit::setChargeW);
        given(row, "capacity_kwh", column -> thousandths(row, column, FleetRow.MAX_CAPACITY_KWH), edit::setCapacityWh);
        given(row, "meter_lag_ms", column -> millis(row, column, FleetRow.MAX_METER_LAG_MILLIS), edit::setMeterLagMs);
        given(
                row,
                "command_gap_ms",
                column -> millis(row, column, FleetRow.MAX_COMMAND_GAP_MILLIS),
                edit::setCommandGapMs);
        given(row, FleetRow.METER_ERROR, _ -> FleetRow.meterErrorPermille(row), edit::setMeterErrorPermille);
        given(row, RevertTimes.REVERT, _ -> RevertTimes.revertMillis(row), edit::setRevertMs);
        given(row, RevertTimes.COMMAND_DELAY, _ -> RevertTimes.commandDelayMillis(row), edit::setCommandDelayMs);
        given(row, SlowLimits.READING_EVERY, _ -> SlowLimits.readingEveryMillis(row), edit::setReadingEveryMs);
        given(row, SlowLimits.WRITES_PER_DAY, _ -> SlowLimits.writesPerDay(row), edit::setWritesPerDay);
        given(row, "owner", column -> nameOrNone(row, column), edit::setOwner);
        given(row, "former_owner", column -> nameOrNone(row, column), edit::setFormerOwner);
        labels.forEach(
                label -> given(row, label, column -> nameOrNone(row, column), value -> edit.putLabels(label, value)));
        given(
                row,
                "owner_from",
                column -> Moments.read(row, column, zone).toEpochMilli() * 1_000,
                edit::setOwnerFromUs);
        given(
                row,
                "standing",
                column -> Standing.valueOf(row.choice(column, Word.class).name()),
                edit::setStanding);
        edit.setTellsTimes(row.columns().contains("owner_from"));
        given(row, "moving_to", row::name, edit::setMovingTo);
        given(row, "superseded", row::flag, edit::setSuperseded);
        return edit;
    }

    static String nameOrNone(Table row, String column) {
        return row.text(column).equals(Labels.NONE) ? "" : row.name(column);
    }

    static <T> void given(Table row, String column, Function<String, T> read, Consumer<T> set) {
        if (row.has(column)) {
            set.accept(read.apply(column));
        }
    }
}
