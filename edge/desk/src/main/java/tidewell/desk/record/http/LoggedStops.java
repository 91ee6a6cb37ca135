package tidewell.desk.record.http;

import java.io.IOException;
import java.util.Optional;
import java.util.OptionalLong;
import tidewell.desk.fleet.CatalogApi;
import tidewell.protocol.log.Order;
import tidewell.settlement.ledger.LedgerView;
import tidewell.settlement.ledger.PoolLedger;
import tidewell.settlement.query.LogRecord;
import tidewell.settlement.query.RevisionFinder;

/** Reads a stop off a pool's last revision, on any node. A change cannot be redirected, since its ticket is this node's. */
public record LoggedStops(Logs logs) implements CatalogApi.Stops {
    @Override
    public boolean isStopped(String pool) throws IOException, InterruptedException {
        return new RevisionFinder(current(pool))
                .lastBefore(Long.MAX_VALUE)
                .filter(last -> last.getOrder().getKind() == Order.Kind.STOP)
                .isPresent();
    }

    private LogRecord current(String pool) throws IOException, InterruptedException {
        Optional<PoolLedger> here = logs.here(pool);
        if (here.isEmpty()) {
            return new RemoteLog(logs, pool).current(OptionalLong.empty());
        }
        LedgerView view = LedgerCalls.view(here.get());
        return new LogRecord(view, Optional.of(view.tail()));
    }
}
