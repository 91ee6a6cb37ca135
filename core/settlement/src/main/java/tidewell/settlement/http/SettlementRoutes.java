package tidewell.settlement.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import tidewell.input.InputException;
import tidewell.settlement.Document;
import tidewell.settlement.Question;
import tidewell.settlement.export.CsvExport;
import tidewell.settlement.export.SegmentBundle;
import tidewell.settlement.ledger.LedgerView;
import tidewell.settlement.ledger.PoolLedger;
import tidewell.settlement.ledger.Tail;
import tidewell.settlement.proof.Checkpoint;
import tidewell.settlement.proof.UnitProof;
import tidewell.settlement.query.Scan;
import tidewell.settlement.segment.Chain;
import tidewell.web.Access;
import tidewell.web.HttpException;
import tidewell.web.Json;
import tidewell.web.Request;
import tidewell.web.Response;
import tidewell.web.Router;

/** The record over HTTP. An answer holds all that was committed before its request, or it is a 503. */
public final class SettlementRoutes {
    static final String POOL = "/v1/pools/{pool}/";

    /** A misspelt {@code zone} or {@code from} would give the figures of another period. */
    private static final List<String> KEYS =
            Stream.concat(Question.NAMES.stream(), Stream.of("seal")).sorted().toList();

    private interface Answer {
        void write(LedgerView view, Question question, OutputStream out) throws IOException;
    }

    private final Router router;
    private final Function<Request, PoolLedger> ledgers;
    private final Readers readers = new Readers();

    private SettlementRoutes(Router router, Function<Request, PoolLedger> ledgers) {
        this.router = router;
        this.ledgers = ledgers;
    }

    /** {@code ledgers} throws the redirect or the refusal for a pool that this node does not replicate. */
    public static void mount(Router router, Function<Request, PoolLedger> ledgers) {
        var routes = new SettlementRoutes(router, ledgers);
        for (Document document : Document.values()) {
            routes.get(
                    document.path(),
                    document.contentType(),
                    (view, question, out) -> write(document, view, question, out));
        }
        routes.get(
                Checkpoint.FILE,
                "text/plain",
                (view, question, out) ->
                        out.write(checkpoint(view, question.cut(view)).text().getBytes(US_ASCII)));
        routes.get("proof.json", Response.JSON, SettlementRoutes::proof);
        routes.get("segments.zip", "application/zip", SettlementRoutes::segments);
        routes.get(
                "roster.csv",
                Response.CSV,
                (view, _, out) ->
                        CsvExport.units(view.head().pool(), view.tail().units(), out));
        new RestoreRoutes(ledgers).mount(router);
    }

    private void get(String path, String contentType, Answer answer) {
        router.get(POOL + path, Access.READ, request -> {
            request.allowQueryKeys(KEYS);
            PoolLedger ledger = ledgers.apply(request);
            var parameters = new TreeMap<String, String>();
            Question.NAMES.forEach(name -> request.query(name).ifPresent(value -> parameters.put(name, value)));
            if (path.equals(Document.EPOCH.path())) {
                parameters.put("epoch", request.path("epoch"));
            }
            if (request.flag("seal")) {
                LedgerCalls.sealAll(ledger);
            }
            return Response.stream(
                    contentType, out -> readers.run(ledger, view -> answer.write(view, new Question(parameters), out)));
        });
    }

    private static void write(Document document, LedgerView view, Question question, OutputStream out)
            throws IOException {
        Chain chain = question.cut(view);
        Optional<Tail> tail = question.text("as_of").isPresent() ? Optional.empty() : Optional.of(view.tail());
        document.write(selection -> new Scan(chain, tail, selection), question, out);
    }

    private static Checkpoint checkpoint(LedgerView view, Chain chain) throws IOException {
        return Checkpoint.sign(
                chain, view.key().orElseThrow(() -> HttpException.unavailable("the pool has no key yet: try again")));
    }

    private static void proof(LedgerView view, Question question, OutputStream out) throws IOException {
        String unit = question.text("unit").orElseThrow(() -> new InputException("a proof is of one unit: name it"));
        Chain chain = question.cut(view);
        var scan = new Scan(chain, Optional.empty(), question.selection());
        out.write(Json.MAPPER.writeValueAsBytes(UnitProof.of(unit, chain, scan, checkpoint(view, chain))));
    }

    /** Every segment after a number, for a backup; or else the evidence for a selection. */
    private static void segments(LedgerView view, Question question, OutputStream out) throws IOException {
        Chain chain = question.cut(view);
        Optional<Long> after = question.number("after", 0, chain.head().number());
        if (after.isPresent()) {
            SegmentBundle.write(chain, after.get() + 1, _ -> true, out);
        } else {
            var scan = new Scan(chain, Optional.empty(), question.selection());
            NavigableSet<Long> needed = scan.segments();
            SegmentBundle.write(chain, scan.lowestConsulted(), needed::contains, out);
        }
    }
}
