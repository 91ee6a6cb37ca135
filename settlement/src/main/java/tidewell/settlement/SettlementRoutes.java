package tidewell.settlement;

import java.io.IOException;
import java.io.OutputStream;
import java.util.EnumSet;
import java.util.Optional;
import java.util.function.Function;
import tidewell.input.InputException;
import tidewell.settlement.export.CsvExport;
import tidewell.settlement.export.EpochRecord;
import tidewell.settlement.ledger.LedgerView;
import tidewell.settlement.ledger.PoolLedger;
import tidewell.settlement.query.Outcome;
import tidewell.settlement.query.Scan;
import tidewell.settlement.query.Selection;
import tidewell.settlement.query.Times;
import tidewell.web.Access;
import tidewell.web.HttpException;
import tidewell.web.Request;
import tidewell.web.Response;
import tidewell.web.Router;

/** The record over HTTP. An answer holds all that was committed before its request, or it is a 503. */
public final class SettlementRoutes {
    private static final String POOL = "/v1/pools/{pool}/";

    private interface Export {
        void write(Scan scan, OutputStream out) throws IOException;
    }

    private final Function<Request, PoolLedger> ledgers;
    private final Readers readers = new Readers();

    private SettlementRoutes(Function<Request, PoolLedger> ledgers) {
        this.ledgers = ledgers;
    }

    /** {@code ledgers} throws the redirect or the refusal for a pool that this node does not replicate. */
    public static void mount(Router router, Function<Request, PoolLedger> ledgers) {
        var routes = new SettlementRoutes(ledgers);
        router.get(POOL + "epochs/{epoch}", Access.READ, routes::epoch);
        router.get(POOL + "revisions.csv", Access.READ, routes.csv(CsvExport::revisions));
        router.get(POOL + "notices.csv", Access.READ, routes.csv(CsvExport::notices));
        router.get(
                POOL + "settlement.csv",
                Access.READ,
                routes.csv((scan, out) -> CsvExport.commands(scan, EnumSet.allOf(Outcome.class), out)));
        router.get(
                POOL + "unreported.csv",
                Access.READ,
                routes.csv((scan, out) -> CsvExport.commands(scan, EnumSet.of(Outcome.UNHEARD), out)));
    }

    private Response epoch(Request request) throws IOException, InterruptedException {
        long epoch = request.pathLong("epoch");
        if (epoch < 1 || epoch > Selection.MAX_EPOCH) {
            throw new InputException("epoch " + epoch + " is out of range: epochs count from 1");
        }
        return readers.run(
                ledgers.apply(request),
                view -> Response.json(EpochRecord.read(scan(view, Selection.ALL.inEpoch(epoch)))
                        .orElseThrow(() ->
                                HttpException.notFound("pool " + request.path("pool") + " has no epoch " + epoch))));
    }

    private Router.Handler csv(Export export) {
        return request -> {
            PoolLedger ledger = ledgers.apply(request);
            Selection period = Selection.period(
                    request.query("from").map(text -> Times.parse("from", text)).orElse(Long.MIN_VALUE),
                    request.query("to").map(text -> Times.parse("to", text)).orElse(Long.MAX_VALUE));
            Selection selection = request.query("unit").map(period::ofUnit).orElse(period);
            return Response.stream(
                    Response.CSV,
                    out -> readers.run(ledger, view -> {
                        export.write(scan(view, selection), out);
                        return view;
                    }));
        };
    }

    private static Scan scan(LedgerView view, Selection selection) throws IOException {
        return new Scan(view, Optional.of(view.tail()), selection);
    }
}
