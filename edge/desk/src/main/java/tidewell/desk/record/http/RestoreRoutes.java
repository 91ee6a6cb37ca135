package tidewell.desk.record.http;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import tidewell.common.DraftFile;
import tidewell.common.InputException;
import tidewell.protocol.Orders;
import tidewell.protocol.Shards;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Change;
import tidewell.protocol.log.Order;
import tidewell.settlement.Leap;
import tidewell.settlement.ledger.LedgerView;
import tidewell.settlement.ledger.PoolLedger;
import tidewell.settlement.query.ChainEnd;
import tidewell.settlement.query.PoolRecord;
import tidewell.settlement.query.SealedChanges;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.DamageException;
import tidewell.settlement.segment.Link;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.settlement.wire.Contents;
import tidewell.settlement.wire.Restoration;
import tidewell.web.Access;
import tidewell.web.HttpException;
import tidewell.web.Request;
import tidewell.web.Response;
import tidewell.web.Router;

/** Takes a backup's segments into a pool that has no record yet, and then has the pool carry their chain on. */
final class RestoreRoutes {
    private static final int MAX_SEGMENT_BYTES = 256 << 20;

    private final Logs logs;

    RestoreRoutes(Logs logs) {
        this.logs = logs;
    }

    /** The path may name a shard in the place of a pool. */
    private PoolLedger ledger(Request request) {
        String log = request.path("pool");
        return logs.here(log).orElseThrow(() -> {
            if (Shards.poolOf(log).equals(log)) {
                return logs.elsewhere(request);
            }
            return logs.others(log).stream()
                    .findFirst()
                    .filter(_ -> !logs.belongsHere(log))
                    .map(node -> HttpException.redirect(request.at(node)))
                    .orElseGet(() -> HttpException.unavailable("shard " + log + " has not started yet: try again"));
        });
    }

    void mount(Router router) {
        router.get(SettlementRoutes.POOL + "restoration", Access.ADMINISTER, this::state);
        router.put(SettlementRoutes.POOL + "segments/{number}", Access.ADMINISTER, this::upload);
        router.action(
                SettlementRoutes.POOL + "segments/{number}/restore", Access.ADMINISTER, List.of("leap"), this::restore);
    }

    private Response state(Request request) throws InterruptedException {
        PoolLedger ledger = ledger(request);
        LedgerView view = LedgerCalls.defined(ledger);
        String link = view.restoration().getLink();
        return Response.json(new LogState(
                view.isBlank(),
                view.isLost(),
                link.isEmpty() ? "" : Link.parse(link).hash().toString(),
                ledger.whole(),
                view.head().number()));
    }

    private Response upload(Request request) throws IOException, InterruptedException {
        long number = request.pathLong("number");
        LedgerView view = LedgerCalls.defined(ledger(request));
        byte[] bytes = request.body("application/octet-stream", MAX_SEGMENT_BYTES);
        if (!view.isBlank() && !isRestored(view, number)) {
            throw hasRecord(view);
        }
        if (view.isBlank() || lacks(view.folder(), number)) {
            store(view.folder(), request.path("pool"), number, bytes);
        }
        return Response.json(Map.of("stored", number));
    }

    /** The ledger checks what takes its place against the chain, as it does any file that it finds. */
    private static boolean lacks(SegmentFolder folder, long number) throws IOException {
        try {
            folder.open(number).checkSums();
            return false;
        } catch (DamageException damage) {
            return true;
        }
    }

    /** One at a time, since a repeated upload may overtake the first. */
    private synchronized void store(SegmentFolder folder, String pool, long number, byte[] bytes) throws IOException {
        try (DraftFile draft = folder.draft("uploading")) {
            draft.out().write(bytes);
            var file = new SegmentFile(draft.path(), number);
            if (file.link().number() != number || !file.link().pool().equals(pool)) {
                throw new DamageException(number, "is of another pool or number");
            }
            if (file.withholdsOwners()) {
                throw new DamageException(number, "lacks its owners");
            }
            file.checkSums();
            draft.install(folder.file(number));
        } catch (DamageException damage) {
            throw new InputException(damage.getMessage() + ": check the backup with `tidewell verify`", damage);
        }
    }

    /** Segment 0 stands for an empty record, since a pool may have begun its work after the backup. Safe to repeat. */
    private Response restore(Request request) throws IOException, InterruptedException {
        PoolLedger ledger = ledger(request);
        long number = request.pathLong("number");
        LedgerView before = LedgerCalls.defined(ledger);
        if (before.isBlank()) {
            Restoration wanted;
            try {
                wanted = restoration(
                        (number == 0 ? before : Chain.in(before.folder())).asOf(number),
                        request.queryLong("leap", 0),
                        before.tail().changes(Long.MAX_VALUE));
            } catch (DamageException damage) {
                throw new InputException(damage.getMessage() + " on this node: upload the segments first", damage);
            }
            LedgerCalls.insist(ledger, () -> ledger.carryOn(wanted), view -> !view.isBlank());
        }
        LedgerView view = LedgerCalls.defined(ledger);
        Restoration logged = view.restoration();
        if (logged.getLink().isEmpty() || Link.parse(logged.getLink()).number() != number) {
            throw hasRecord(view);
        }
        return Response.json(Map.of("token_base", view.tokenBase(), "epoch_base", view.epochBase()));
    }

    /** {@code asked} is the leap of all the pool's logs, or 0 to have one worked out for this log alone. */
    private static Restoration restoration(Chain chain, long asked, List<Change> taken) throws IOException {
        var reached = Leap.Reached.in(chain);
        long leap = asked == 0 ? Leap.after(reached, Instant.now()) : asked;
        if (leap <= reached.count() || leap > Stamp.epoch(Long.MAX_VALUE) / 2) {
            throw new InputException("leap is out of range: leave it out");
        }
        Contents head = PoolRecord.headContents(chain);
        var restoration = Restoration.newBuilder();
        Order order = chain.lastRevision().getAllocation().getOrder();
        if (Orders.overrides(order)) {
            restoration.setOrder(order);
        }
        ChainEnd.standingAlarm(chain).ifPresent(restoration::setAlarm);
        return restoration
                .setDeclared(ChainEnd.declarations(chain))
                .setLink(chain.head().text())
                .addAllShards(head.getShardsList())
                .addAllPagePlaces(head.getPagePlacesList())
                .addAllSealedChanges(SealedChanges.among(taken, chain))
                .setTokenBase(leap)
                .setEpochBase(leap)
                .build();
    }

    /** A restore that is run again comes past the shards that it has finished. */
    private static boolean isRestored(LedgerView view, long number) {
        String link = view.restoration().getLink();
        return !link.isEmpty() && number <= Link.parse(link).number();
    }

    private static HttpException hasRecord(LedgerView view) {
        return new HttpException(
                409,
                "pool " + view.head().pool()
                        + " has a record already: restore into a new cluster, before the operator sends it a target");
    }
}
