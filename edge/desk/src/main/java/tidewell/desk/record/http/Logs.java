package tidewell.desk.record.http;

import java.net.URI;
import java.net.http.HttpClient;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import tidewell.catalog.wire.UnitRow;
import tidewell.settlement.ledger.PoolLedger;
import tidewell.web.HttpException;
import tidewell.web.Request;

/** Where a cluster keeps the record of each log: a pool's own, or a shard's. */
public interface Logs {
    /** Empty unless this node has a running replica. */
    Optional<PoolLedger> here(String log);

    /** This node should have a replica, running or not. */
    boolean belongsHere(String log);

    /** The HTTP addresses of its replicas on other nodes, with those last that could not be reached lately. */
    List<URI> others(String log);

    /** The redirect, or the refusal, for a request about a pool that is not here. */
    HttpException elsewhere(Request request);

    /** Has this node's identity. */
    HttpClient client();

    /** Gives each of the pool's slots in turn, and then the present slots of units that have left. */
    void labels(String pool, Consumer<UnitRow> eachSlot);
}
