package tidewell.desk.record.cli;

import com.google.protobuf.Descriptors.FieldDescriptor;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import tidewell.common.FleetRow;
import tidewell.common.Labels;
import tidewell.common.Numbers;
import tidewell.common.RevertTimes;
import tidewell.common.SlowLimits;
import tidewell.common.Table;
import tidewell.common.TableWriter;
import tidewell.protocol.Pools;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Unit;
import tidewell.protocol.saved.SavedPool;
import tidewell.protocol.saved.SavedSlot;
import tidewell.settlement.export.CsvExport;
import tidewell.settlement.proof.AuditFailure;
import tidewell.settlement.query.Times;
import tidewell.settlement.segment.SegmentFolder;
import tools.jackson.databind.JsonNode;

/** A pool's settings and units as tables. They are all that earlier releases saved, and all there is without the catalog. */
final class FleetTables {
    static final String SETTINGS = "pool.csv";
    static final String UNITS = "units.csv";

    private static final String UNFENCED = "unfenced_kw";
    private static final double KILO = 1_000;

    /** Those that have a column of their own name. */
    private static final List<FieldDescriptor> PLAIN_SETTINGS = PoolSettings.getDescriptor().getFields().stream()
            .filter(field -> !field.isRepeated()
                    && List.of(
                                    FieldDescriptor.JavaType.INT,
                                    FieldDescriptor.JavaType.DOUBLE,
                                    FieldDescriptor.JavaType.BOOLEAN)
                            .contains(field.getJavaType()))
            .toList();

    private FleetTables() {}

    static boolean areIn(Path pool) {
        return Files.isRegularFile(pool.resolve(SETTINGS)) && Files.isRegularFile(pool.resolve(UNITS));
    }

    /** {@code logged} gives what the tables lack: the schedule, the limits, the shards and the leap. */
    static SavedPool read(Path pool, PoolSettings logged) throws IOException {
        if (!areIn(pool)) {
            throw new AuditFailure(SETTINGS + " or " + UNITS + " is missing");
        }
        var saved = SavedPool.newBuilder().setSettings(logged);
        Table.read(pool.resolve(SETTINGS), List.of("sold_kw"), row -> settings(row, saved));
        if (saved.getSettings().getSoldW() == 0) {
            throw new AuditFailure(SETTINGS + " has lost its row");
        }
        Table.read(pool.resolve(UNITS), List.of("unit"), row -> unit(row, saved));
        return saved.build();
    }

    /** From a row of a node's list of pools, and the pool's roster. */
    static SavedPool read(JsonNode listed, Reader roster, PoolSettings logged) {
        var saved = SavedPool.newBuilder().setSettings(logged);
        List<String> columns = listed.propertyNames().stream()
                .filter(name -> listed.path(name).isValueNode())
                .toList();
        var text = new StringWriter();
        var table = new TableWriter(text, columns);
        columns.forEach(column -> table.text(listed.path(column).asString()));
        table.endRow();
        table.flush();
        Table.read(
                "the list of pools", new StringReader(text.toString()), List.of("pool"), row -> settings(row, saved));
        Table.read("the roster", roster, List.of("unit"), row -> unit(row, saved));
        return saved.build();
    }

    /** What the pool's newest segment says, of so many. */
    static PoolSettings logged(SegmentFolder folder, long segments) throws IOException {
        return segments == 0 || folder.open(segments).isStub()
                ? Pools.defaults(folder.path().getFileName().toString(), 0)
                : folder.open(segments).contents().getSettings();
    }

    /** Whatever any release stored is taken, so no range of today's applies. */
    private static void settings(Table row, SavedPool.Builder saved) {
        PoolSettings.Builder settings = saved.getSettingsBuilder();
        if (row.has("sold_kw")) {
            settings.setSoldW(Math.round(row.number("sold_kw") * KILO));
        }
        if (row.has(UNFENCED)) {
            settings.setUnfencedW(Math.round(row.number(UNFENCED) * KILO));
        }
        for (FieldDescriptor field : PLAIN_SETTINGS) {
            if (row.has(field.getName())) {
                Object value = switch (field.getJavaType()) {
                    case BOOLEAN -> row.flag(field.getName());
                    case INT -> whole(row, field.getName());
                    default -> row.number(field.getName());
                };
                settings.setField(field, value);
            }
        }
        saved.setReplicas(whole(row, "replicas"))
                .setCommonAddress(whole(row, "common_address"))
                .setWantedShards(whole(row, "shards"));
    }

    /** A roster calls every retired slot superseded, so that column says nothing. */
    private static void unit(Table row, SavedPool.Builder saved) {
        var unit = Unit.newBuilder()
                .setSlot(saved.getSlotsCount())
                .setName(row.text("unit"))
                .setMaker(row.text("maker", ""))
                .setDirect(row.choice("link", FleetRow.Link.class) == FleetRow.Link.DIRECT)
                .setDischargeW(thousandths(row, "discharge_kw"))
                .setChargeW(thousandths(row, "charge_kw"))
                .setCapacityWh(thousandths(row, "capacity_kwh"))
                .setOwner(row.text("owner", ""))
                .setArea(row.text(Labels.AREA, ""))
                .setStanding(row.choice("standing", Unit.Standing.class))
                .setMeterLagMs(whole(row, "meter_lag_ms"))
                .setCommandGapMs(whole(row, "command_gap_ms"))
                .setRevertMs(RevertTimes.revertMillis(row))
                .setCommandDelayMs(RevertTimes.commandDelayMillis(row))
                .setReadingEveryMs(SlowLimits.readingEveryMillis(row))
                .setWritesPerDay(SlowLimits.writesPerDay(row))
                .setMeterErrorPermille(FleetRow.meterErrorPermille(row));
        if (row.has("owner_from")) {
            unit.addFormerOwnersBuilder()
                    .setOwner(row.text("former_owner", ""))
                    .setUntilUs(Times.parse("owner_from", row.text("owner_from")));
        }
        saved.addSlots(SavedSlot.newBuilder().setUnit(unit).build().toByteString());
    }

    private static int whole(Table row, String column) {
        return row.has(column) ? (int) row.whole(column, 0, Integer.MAX_VALUE) : 0;
    }

    private static int thousandths(Table row, String column) {
        return (int) Math.round(row.number(column) * KILO);
    }

    /** By file name. */
    static Map<String, byte[]> of(SavedPool pool) throws IOException {
        PoolSettings settings = pool.getSettings();
        var row = new LinkedHashMap<String, Object>();
        row.put("pool", settings.getName());
        row.put("sold_kw", Numbers.plain(settings.getSoldW() / KILO));
        PLAIN_SETTINGS.stream()
                .filter(field -> !field.hasPresence() || settings.hasField(field))
                .forEach(field -> row.put(field.getName(), settings.getField(field)));
        row.put("replicas", pool.getReplicas() == 0 ? "" : pool.getReplicas());
        row.put("common_address", pool.getCommonAddress() == 0 ? "" : pool.getCommonAddress());
        row.put(UNFENCED, Numbers.plain(settings.getUnfencedW() / KILO));
        var settingsTable = new ByteArrayOutputStream();
        var table = TableWriter.to(settingsTable, String.join(",", row.keySet()));
        row.values().forEach(cell -> table.text(cell.toString()));
        table.endRow();
        table.flush();
        List<Boolean> superseded = eachSlot(pool, SavedSlot::getSuperseded);
        var unitsTable = new ByteArrayOutputStream();
        CsvExport.units(
                settings.getName(),
                eachSlot(pool, SavedSlot::getUnit),
                unit -> superseded.get(unit.getSlot()),
                unitsTable);
        return Map.of(SETTINGS, settingsTable.toByteArray(), UNITS, unitsTable.toByteArray());
    }

    /** Each is decoded as it is read. All of a large pool at once would take a gigabyte. */
    private static <T> List<T> eachSlot(SavedPool pool, Function<SavedSlot, T> part) {
        return new AbstractList<>() {
            @Override
            public T get(int slot) {
                try {
                    return part.apply(SavedSlot.parseFrom(pool.getSlots(slot)));
                } catch (IOException unreadable) {
                    throw new UncheckedIOException(unreadable);
                }
            }

            @Override
            public int size() {
                return pool.getSlotsCount();
            }
        };
    }

    /** By slot. */
    static List<String> names(SavedPool pool) {
        return eachSlot(pool, slot -> slot.getUnit().getName());
    }
}
