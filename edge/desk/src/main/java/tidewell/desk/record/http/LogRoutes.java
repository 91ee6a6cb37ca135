package tidewell.desk.record.http;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import tidewell.settlement.ledger.LedgerTail;
import tidewell.settlement.ledger.PoolLedger;
import tidewell.web.Access;
import tidewell.web.HttpException;
import tidewell.web.Request;
import tidewell.web.Response;
import tidewell.web.Router;
import tidewell.web.identity.Role;

/** What a node gives another of one log, so that the other can answer for a pool with shards. See {@link RemoteLog}. */
final class LogRoutes {
    static final String LOG = "/v1/logs/{log}/";
    static final int LINKS_PER_PAGE = 4_096;

    private static final String BINARY = "application/octet-stream";

    private interface Answer {
        void write(PoolLedger ledger, Request request, OutputStream out) throws IOException, InterruptedException;
    }

    private final Router router;
    private final Logs logs;

    LogRoutes(Router router, Logs logs) {
        this.router = router;
        this.logs = logs;
    }

    /** These wait for no turn: the query that needs them holds one, and two nodes could wait for each other. */
    void mount() {
        get(
                "head",
                List.of("seal"),
                (ledger, request, out) ->
                        LedgerCalls.head(ledger, request.flag("seal")).writeTo(out));
        get("tail", List.of("epoch"), (ledger, request, out) -> {
            LedgerTail tail = LedgerCalls.view(ledger).tail();
            // A slow reader keeps a tail alive after it is sealed. Nodes, which look local without TLS, never wait.
            Role role = request.identity().role();
            request.reserveForAnswer(role == Role.NODE || role == Role.LOCAL ? 0 : tail.bytes());
            long epoch = request.queryLong("epoch", -1);
            (epoch < 0 ? tail : tail.aboutEpoch(epoch)).copy().writeTo(out);
        });
        get(
                "links/{page}",
                List.of(),
                (ledger, request, out) -> Readers.read(LedgerCalls.view(ledger), view -> {
                    long first = Math.clamp(request.pathLong("page"), 0, Integer.MAX_VALUE) * (long) LINKS_PER_PAGE + 1;
                    for (long number = first;
                            number < first + LINKS_PER_PAGE
                                    && number <= view.head().number();
                            number++) {
                        out.write(view.link(number).packed());
                    }
                }));
        get(
                "segments/{number}",
                List.of(),
                (ledger, request, out) -> Readers.read(LedgerCalls.view(ledger), view -> {
                    long number = request.pathLong("number");
                    if (number < 1 || number > view.head().number()) {
                        throw HttpException.notFound("the log has no segment " + number);
                    }
                    view.open(number).copyTo(out);
                }));
    }

    private void get(String path, List<String> keys, Answer answer) {
        router.get(LOG + path, Access.COPY, keys, request -> {
            PoolLedger ledger = logs.here(request.path("log"))
                    .orElseThrow(() -> HttpException.notFound("this node has no running replica of that log"));
            return Response.stream(BINARY, out -> answer.write(ledger, request, out));
        });
    }
}
