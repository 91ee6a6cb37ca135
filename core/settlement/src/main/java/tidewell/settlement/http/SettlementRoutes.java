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
import tidewell.settlement.proof.WithoutOwners;
import tidewell.settlement.query.Scan;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.wire.SigningKey;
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
        void write(LedgerView view, Question question, boolean withOwners, OutputStream out) throws IOException;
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
                    (view, question, withOwners, out) -> write(document, view, question, withOwners, out));
        }
        routes.get(
                Checkpoint.FILE,
                "text/plain",
                (view, question, _, out) ->
                        out.write(checkpoint(view, question.cut(view)).text().getBytes(US_ASCII)));
        routes.get("proof.json", Response.JSON, SettlementRoutes::proof);
        routes.get("segments.zip", "application/zip", SettlementRoutes::segments);
        routes.get("roster.csv", Response.CSV, (view, _, withOwners, out) -> {
            needOwners(withOwners, "the roster");
            CsvExport.units(view.head().pool(), view.tail().units(), out);
        });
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
                    contentType,
                    out -> readers.run(
                            ledger,
                            view -> answer.write(
                                    view,
                                    new Question(parameters),
                                    request.identity().readsAllPools(),
                                    out)));
        });
    }

    private static void write(
            Document document, LedgerView view, Question question, boolean withOwners, OutputStream out)
            throws IOException {
        if (document == Document.OWNERS) {
            needOwners(withOwners, "the owners' statement");
        }
        Chain chain = question.cut(view);
        Optional<Tail> tail = question.text("as_of").isPresent() ? Optional.empty() : Optional.of(view.tail());
        document.write(
                selection -> new Scan(chain, tail, withOwners ? selection : selection.withoutOwners()), question, out);
    }

    private static void needOwners(boolean withOwners, String what) {
        if (!withOwners) {
            throw new HttpException(
                    403,
                    what
                            + " names owners, and needs a viewer or admin identity. An operator's evidence is `tidewell export`");
        }
    }

    private static SigningKey key(LedgerView view) {
        return view.key().orElseThrow(() -> HttpException.unavailable("the pool has no key yet: try again"));
    }

    private static Checkpoint checkpoint(LedgerView view, Chain chain) throws IOException {
        return Checkpoint.sign(chain, key(view));
    }

    private static void proof(LedgerView view, Question question, boolean withOwners, OutputStream out)
            throws IOException {
        needOwners(withOwners, "a unit's proof");
        String unit = question.text("unit").orElseThrow(() -> new InputException("a proof is of one unit: name it"));
        Chain chain = question.cut(view);
        var scan = new Scan(chain, Optional.empty(), question.selection());
        out.write(Json.MAPPER.writeValueAsBytes(UnitProof.of(unit, chain, scan, checkpoint(view, chain))));
    }

    /** Every segment after a number, for a backup; or else the evidence for a selection. */
    private static void segments(LedgerView view, Question question, boolean withOwners, OutputStream out)
            throws IOException {
        SegmentBundle.Copier copier =
                withOwners ? SegmentFile::copyTo : (file, zip) -> WithoutOwners.copy(file, key(view), zip);
        Chain chain = question.cut(view);
        Optional<Long> after = question.number("after", 0, chain.head().number());
        if (after.isPresent()) {
            needOwners(withOwners, "a backup");
            SegmentBundle.write(chain, after.get() + 1, _ -> true, copier, out);
        } else {
            var scan = new Scan(chain, Optional.empty(), question.selection());
            NavigableSet<Long> needed = scan.segments();
            SegmentBundle.write(chain, scan.lowestConsulted(), needed::contains, copier, out);
        }
    }
}
