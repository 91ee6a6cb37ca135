package tidewell.catalog;

import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidewell.catalog.wire.CatalogRequest;
import tidewell.catalog.wire.NodeEdits;
import tidewell.catalog.wire.NodeRow;
import tidewell.catalog.wire.PoolEdit;
import tidewell.catalog.wire.PoolEdits;
import tidewell.catalog.wire.UnitEdit;
import tidewell.catalog.wire.UnitEdits;
import tidewell.protocol.AreaLimits;
import tidewell.protocol.log.PoolSettings;

/** Requests for tests. */
public final class Edits {
    private Edits() {}

    /** Pools p0, p1, ... */
    public static CatalogRequest.Builder pools(long... soldKw) {
        var edits = PoolEdits.newBuilder();
        for (int i = 0; i < soldKw.length; i++) {
            edits.addEdits(pool("p" + i, soldKw[i]));
        }
        return CatalogRequest.newBuilder().setPools(edits);
    }

    static PoolEdit.Builder pool(String name, long soldKw) {
        return PoolEdit.newBuilder()
                .setSettings(PoolSettings.newBuilder().setName(name).setSoldW(soldKw * 1000))
                .addGiven(PoolSettings.SOLD_W_FIELD_NUMBER);
    }

    public static CatalogRequest.Builder replicas(String pool, int count) {
        var edit = PoolEdit.newBuilder()
                .setSettings(PoolSettings.newBuilder().setName(pool))
                .setReplicas(count);
        return CatalogRequest.newBuilder().setPools(PoolEdits.newBuilder().addEdits(edit));
    }

    public static CatalogRequest.Builder shards(String pool, int count) {
        var edit = PoolEdit.newBuilder()
                .setSettings(PoolSettings.newBuilder().setName(pool))
                .setShards(count);
        return CatalogRequest.newBuilder().setPools(PoolEdits.newBuilder().addEdits(edit));
    }

    public static CatalogRequest.Builder replace(int old, int node) {
        var request = add(node);
        request.getNodesBuilder().putStates(old, NodeRow.State.LEAVING);
        return request;
    }

    public static UnitEdit.Builder unit(String name, String pool) {
        return UnitEdit.newBuilder()
                .setName(name)
                .setPool(pool)
                .setMaker("m1")
                .setDirect(false)
                .setDischargeW(5000)
                .setChargeW(5000)
                .setCapacityWh(10_000);
    }

    public static CatalogRequest.Builder units(Stream<UnitEdit.Builder> edits) {
        var encoded = edits.map(edit -> edit.build().toByteString()).toList();
        return CatalogRequest.newBuilder()
                .setUnits(UnitEdits.newBuilder().addAllEdits(encoded).setAllowMoves(true));
    }

    /** Units u0, u1, ... dealt over the pools in turn. */
    public static CatalogRequest.Builder move(String unit, String pool) {
        return units(Stream.of(UnitEdit.newBuilder().setName(unit).setPool(pool)));
    }

    public static CatalogRequest.Builder fleet(int units, int pools) {
        return units(IntStream.range(0, units).mapToObj(i -> unit("u" + i, "p" + i % pools)));
    }

    /** On discharge, from second 0 and with no end. */
    static CatalogRequest.Builder limit(String area, long watts, String reference) {
        var request = CatalogRequest.newBuilder();
        request.getLimitsBuilder()
                .addEditsBuilder()
                .setArea(area)
                .setUntilS(AreaLimits.NO_END)
                .setUpW(watts)
                .setReference(reference);
        return request;
    }

    public static CatalogRequest.Builder state(int node, NodeRow.State state) {
        return CatalogRequest.newBuilder().setNodes(NodeEdits.newBuilder().putStates(node, state));
    }

    public static CatalogRequest.Builder add(int node) {
        var address = Cluster.address(node);
        var row = NodeRow.newBuilder()
                .setId(node)
                .setHost(address.host())
                .setPeerPort(address.peerPort())
                .setHttpPort(address.httpPort())
                .setMqttPort(address.mqttPort());
        return CatalogRequest.newBuilder().setNodes(NodeEdits.newBuilder().addAdditions(row));
    }
}
