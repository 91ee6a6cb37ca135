package tidewell.node.oncall;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import tidewell.catalog.Catalog;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.wire.PoolRow;
import tidewell.common.InputException;
import tidewell.desk.fleet.DeskTime;
import tidewell.desk.fleet.Proposals;
import tidewell.planner.figures.Proposal;
import tidewell.protocol.StepFunction;
import tidewell.protocol.log.PoolSettings;
import tidewell.web.Request;
import tidewell.web.Response;

/** Proposes each pool's next trade, from the cluster's view of its charge. */
record ProposalRoute(Catalog catalog, Supplier<Overview> overview, DeskTime time) {

    Response propose(Request request) throws InterruptedException {

        long minutes = request.queryLong("notice_minutes", Proposals.DEFAULT_NOTICE_MINUTES);
        if (minutes < 0 || minutes > Proposal.MAX_NOTICE_MINUTES) {
            throw new InputException("the notice must be from 0 to " + Proposal.MAX_NOTICE_MINUTES + " minutes.");
        }
        long nowSecond = time.seconds();
        List<PoolView> views = overview.get().pools();
        var rows = new ArrayList<Proposals.Row>();
        var unknown = new ArrayList<String>();
        for (PoolRow row : catalog.directory().poolRows()) {
            PoolSettings pool = row.getSettings();
            if (Directory.isPool(row) && request.identity().mayRead(pool.getName())) {
                stockOf(pool, views)
                        .map(stock -> Proposal.next(pool, stock, nowSecond, Duration.ofMinutes(minutes)))
                        .ifPresentOrElse(next -> rows.add(row(pool, next)), () -> unknown.add(pool.getName()));
            }
        }
        var proposals = new Proposals(rows, unknown);
        return request.flag("csv") ? Response.text(Response.CSV, proposals.csv()) : Response.json(proposals);
    }

    /**
     * With most units unheard, as just after a restart, their charge is a guess that nobody should trade on. Under an order
     * nobody knows whether the pool will follow a schedule.
     */
    private static Optional<Proposal.Stock> stockOf(PoolSettings pool, List<PoolView> views) {
        return views.stream()
                .filter(view -> view.pool().equals(pool.getName()) && view.isMostlyHeard() && view.order() == null)
                .findAny()
                .map(view -> new Proposal.Stock(
                        whole(view.up().energyKwh()),
                        whole(view.down().energyKwh()),
                        whole(view.up().usableKw() + view.scheduledKw()),
                        whole(view.down().usableKw() - view.scheduledKw()),
                        whole(view.baselineKw() - view.scheduledKw() + view.meanTargetKw())));
    }

    private static Proposals.Row row(PoolSettings pool, Proposal next) {
        return new Proposals.Row(
                pool.getName(),
                Instant.ofEpochSecond(next.fromSecond()).toString(),
                Instant.ofEpochSecond(next.untilSecond()).toString(),
                next.watts() / 1e3,
                (next.watts() - StepFunction.wattsAt(pool.getSchedule().getEnergy(), next.fromSecond())) / 1e3);
    }

    private static long whole(double kilo) {
        return Math.round(kilo * 1_000);
    }
}
