package tidewell.desk.record.http;

import java.io.IOException;
import java.util.Optional;
import java.util.OptionalLong;
import tidewell.desk.fleet.CatalogApi;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Order;
import tidewell.settlement.ledger.LedgerView;
import tidewell.settlement.ledger.PoolLedger;
import tidewell.settlement.query.LogRecord;
import tidewell.settlement.query.RevisionFinder;

/** Reads them off a pool's last revisions, on any node. A change cannot be redirected, since its ticket is this node's. */
public record LoggedDuties(Logs logs) implements CatalogApi.Duties {
    @Override
    public Duty of(String pool, long sinceMicros) throws IOException, InterruptedException {
        var finder = new RevisionFinder(current(pool));
        Optional<Allocation> revision = finder.lastBefore(Long.MAX_VALUE);
        boolean stopped = revision.filter(last -> last.getOrder().getKind() == Order.Kind.STOP)
                .isPresent();
        while (revision.isPresent() && !asksAfter(revision.get(), sinceMicros)) {
            long proposedMicros = revision.get().getProposedUs();
            revision = proposedMicros > sinceMicros ? finder.lastBefore(proposedMicros) : Optional.empty();
        }
        return new Duty(stopped, revision.isPresent());
    }

    private static boolean asksAfter(Allocation revision, long micros) {
        return revision.getTargetW() != 0 && revision.getPhase().getUntilUs() > micros;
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
