package tidewell.node;

import java.net.URI;
import java.net.http.HttpClient;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidewell.catalog.Catalog;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.wire.CatalogRequest;
import tidewell.catalog.wire.Outcome;
import tidewell.catalog.wire.PoolRow;
import tidewell.catalog.wire.UnitQuery;
import tidewell.catalog.wire.UnitRow;
import tidewell.desk.record.http.Logs;
import tidewell.node.api.PoolFinder;
import tidewell.node.peer.Calls;
import tidewell.settlement.Archive;
import tidewell.settlement.ledger.PoolLedger;
import tidewell.web.HttpException;
import tidewell.web.NodeClient;
import tidewell.web.Request;
import tidewell.web.identity.Credentials;

/** Tells the record's routes where each log is, from the catalog. */
final class ClusterLogs implements Logs, AutoCloseable {
    private final NodeConfig config;
    private final Archive archive;
    private final Catalog catalog;
    private final Calls calls;
    private final Optional<Credentials> credentials;
    private @Nullable HttpClient client;

    ClusterLogs(NodeConfig config, Archive archive, Catalog catalog, Calls calls, Optional<Credentials> credentials) {
        this.config = config;
        this.archive = archive;
        this.catalog = catalog;
        this.calls = calls;
        this.credentials = credentials;
    }

    @Override
    public Optional<PoolLedger> here(String log) {
        return archive.find(log);
    }

    @Override
    public boolean belongsHere(String log) {
        return replicas(catalog.directory(), log).contains(calls.self());
    }

    @Override
    public List<URI> others(String log) {
        Directory directory = catalog.directory();
        return calls.nearestFirst(replicas(directory, log)).stream()
                .filter(node -> node != calls.self())
                .flatMap(node -> directory.node(node).stream())
                .map(config::httpAddress)
                .toList();
    }

    private static List<Integer> replicas(Directory directory, String log) {
        return directory.poolRow(log).map(row -> row.getReplicasList()).orElse(List.of());
    }

    @Override
    public HttpException elsewhere(Request request) {
        return new PoolFinder(catalog, calls, config::httpAddress).elsewhere(request);
    }

    @Override
    public void labels(String pool, Consumer<UnitRow> eachSlot) {
        var left = new HashSet<String>();
        slots(pool, row -> {
            String unit = row.getUnit().getName();
            eachSlot.accept(row);
            if (row.getSuperseded()) {
                left.add(unit);
            } else {
                left.remove(unit);
            }
        });
        for (PoolRow other : catalog.directory().poolRows().stream()
                .filter(Directory::isPool)
                .toList()) {
            if (!left.isEmpty() && !other.getSettings().getName().equals(pool)) {
                slots(other.getSettings().getName(), row -> {
                    if (!row.getSuperseded() && left.remove(row.getUnit().getName())) {
                        eachSlot.accept(row);
                    }
                });
            }
        }
    }

    private void slots(String pool, Consumer<UnitRow> reader) {
        var query = UnitQuery.newBuilder().setPool(pool);
        Outcome page;
        do {
            page = catalog.submit(
                            CatalogRequest.newBuilder().setListUnits(query).build())
                    .join();
            if (page.getStatus() != Outcome.Status.DONE) {
                throw HttpException.unavailable(page.getProblem());
            }
            page.getUnitsList().forEach(found -> reader.accept(found.getRow()));
            query.setFromSlot(page.getNextSlot());
        } while (page.hasNextSlot());
    }

    /** Made when first needed, which a cluster without shards never does. */
    @Override
    public synchronized HttpClient client() {
        if (client == null) {
            client = NodeClient.httpClient(credentials.orElse(null));
        }
        return client;
    }

    @Override
    public synchronized void close() {
        if (client != null) {
            client.shutdownNow();
        }
    }
}
