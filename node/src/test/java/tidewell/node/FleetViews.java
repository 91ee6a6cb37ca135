package tidewell.node;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import tidewell.catalog.wire.Transfer;
import tidewell.catalog.wire.UnitRow;
import tidewell.protocol.log.Shard;
import tidewell.protocol.log.Unit;
import tidewell.protocol.saved.SavedFleet;
import tidewell.protocol.saved.SavedPool;
import tidewell.web.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What must be the same in a fleet and in its restored copy. */
record FleetViews(BackupFixture desk) {
    /** Those whose listings stand still, since no split or move is under way. */
    Set<String> calmPools() throws IOException {
        SavedFleet fleet = desk.fleet();
        var calm = new HashSet<String>();
        var busy = new HashSet<String>();
        for (SavedPool pool : fleet.getPoolsList()) {
            List<Shard> shards = pool.getSettings().getShardsList();
            boolean split = pool.getWantedShards()
                            <= (shards.isEmpty() ? 1 : shards.getLast().getModulus())
                    && shards.stream().allMatch(shard -> shard.getStage() == Shard.Stage.OWNING);
            (split ? calm : busy).add(pool.getSettings().getName());
            for (ByteString slot : pool.getSlotsList()) {
                var row = UnitRow.parseFrom(slot);
                if (row.hasTransfer()) {
                    busy.addAll(List.of(
                            pool.getSettings().getName(), row.getTransfer().getPool()));
                }
            }
        }
        calm.removeAll(busy);
        return calm;
    }

    /** But for which nodes have what. */
    Map<String, String> listings(Set<String> pools) throws IOException {
        var listings = new TreeMap<String, String>();
        for (JsonNode pool : Json.MAPPER.readTree(desk.read("/v1/pools")).path("pools")) {
            String name = pool.path("pool").asString();
            if (pools.contains(name)) {
                listings.put(name, ((ObjectNode) pool).without("nodes") + desk.read("/v1/pools/" + name + "/units"));
            }
        }
        return listings;
    }

    /** Each in the pool that it is in or on its way to. */
    SortedMap<String, Transfer> unitsByName(Predicate<Unit> wanted) throws IOException {
        var units = new TreeMap<String, Transfer>();
        for (SavedPool pool : desk.fleet().getPoolsList()) {
            for (ByteString slot : pool.getSlotsList()) {
                var row = UnitRow.parseFrom(slot);
                Unit unit = row.hasTransfer() ? row.getTransfer().getUnit() : row.getUnit();
                if (!row.getSuperseded() && wanted.test(unit)) {
                    units.put(
                            unit.getName(),
                            Transfer.newBuilder()
                                    .setPool(
                                            row.hasTransfer()
                                                    ? row.getTransfer().getPool()
                                                    : pool.getSettings().getName())
                                    .setUnit(unit.toBuilder()
                                            .clearSlot()
                                            .clearFormerSlot()
                                            .clearFormerMakers())
                                    .build());
                }
            }
        }
        return units;
    }

    /** Without what a move or a split changes as it goes on. */
    List<String> onceSettled() throws IOException {
        var all = new ArrayList<>(
                List.of(desk.read("/v1/schedule"), unitsByName(_ -> true).toString()));
        for (SavedPool pool : desk.fleet().getPoolsList()) {
            var bare = pool.toBuilder().clearSlots();
            bare.getSettingsBuilder()
                    .clearShards()
                    .clearLeap()
                    .clearRecordedLogs()
                    .clearLogIds();
            all.add(bare.build().toString());
        }
        return all;
    }
}
