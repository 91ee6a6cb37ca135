package tidewell.web;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.common.InputException;
import tidewell.web.identity.Identity;

/**
 * Answers the requests of one connection in turn.
 *
 * @param otherRequests shared by all requests but targets and notices
 * @param systemThreads for all requests but targets, which take too little time to hold up another
 */
record Conversation(
        Connection connection,
        Client client,
        boolean tls,
        Router router,
        Places otherRequests,
        MemoryBudget memory,
        ReadingRoom largeAnswers,
        Executor systemThreads)
        implements Runnable {
    private static final Duration MAX_IDLE_TIME = Duration.ofSeconds(40);
    private static final Logger LOG = LoggerFactory.getLogger(Conversation.class);

    @Override
    public void run() {
        try {
            boolean open = true;
            while (open) {
                open = answerNext();
            }
        } catch (IOException gone) {
            LOG.debug("a connection has ended", gone);
        } finally {
            connection.close();
        }
    }

    private boolean answerNext() throws IOException {
        connection.forgetWaits();
        Connection.Input input = connection.read(System.nanoTime() + MAX_IDLE_TIME.toNanos());
        connection.forgetWaits();
        if (input instanceof Connection.Head head) {
            var exchange = new Exchange(connection, head);
            answer(exchange);
            return exchange.finish();
        }
        if (input instanceof Connection.Malformed malformed) {
            Exchange.refuse(connection, malformed);
        }
        return false;
    }

    private void answer(Exchange exchange) throws IOException {
        try {
            Identity identity = identify(exchange);
            exchange.guardBody(() -> identify(exchange));
            BrowserGuard.check(exchange.method(), exchange.headers(), tls);
            Router.Match match = router.match(exchange.method(), exchange.uri().getRawPath());
            match.route().access().check(identity, match.parameters().get("pool"));
            try (var share = memory.new Share();
                    var answer = new AnswerMemory(largeAnswers, identity)) {
                var request = new Request(exchange, identity, match.parameters(), share, answer);
                if (match.route().access() == Access.OPERATE) {
                    handle(match.route(), exchange, request, answer);
                } else {
                    handleOnSystemThread(match.route(), exchange, request, answer);
                }
            }
        } catch (IOException | InterruptedException | RuntimeException problem) {
            Response error = explain(exchange, problem);
            if (exchange.begun()) {
                throw new IOException("the response was cut short", problem);
            }
            exchange.sendWhole(error);
        }
    }

    private void handleOnSystemThread(Router.Route route, Exchange exchange, Request request, AnswerMemory answer)
            throws IOException, InterruptedException {
        var handling = new FutureTask<>(() -> {
            handle(route, exchange, request, answer);
            return true;
        });
        systemThreads.execute(handling);
        try {
            handling.get();
        } catch (ExecutionException failed) {
            switch (failed.getCause()) {
                case IOException problem -> throw problem;
                case InterruptedException stopping -> throw stopping;
                case RuntimeException problem -> throw problem;
                case Error fatal -> throw fatal;
                case null, default -> throw new IllegalStateException(failed);
            }
        }
    }

    private void handle(Router.Route route, Exchange exchange, Request request, AnswerMemory answer)
            throws IOException, InterruptedException {
        // The operator's targets and notices have limits of their own, so readers cannot crowd them out.
        boolean operating = route.access() == Access.OPERATE || route.access() == Access.LISTEN;
        if (!operating && !otherRequests.enter(connection, request.identity().toString())) {
            throw HttpException.unavailable(
                    "this node has no place left for a request of " + request.identity() + ": try again");
        }
        try {
            request.checkAgainst(route);
            Response response = route.handler().handle(request);
            if (operating) {
                connection.markOperating();
            }
            if (response.body() instanceof Response.Streamed streamed) {
                if (route.access() == Access.LISTEN) {
                    connection.putAhead();
                }
                exchange.stream(response, streamed, () -> identify(exchange));
            } else {
                // The answer to a change is never refused, since it has been made.
                if (response.body() instanceof Response.Whole whole
                        && exchange.method().equals("GET")) {
                    answer.built(whole.bytes().length);
                }
                exchange.sendWhole(response);
            }
        } finally {
            if (!operating) {
                otherRequests.leave(connection);
            }
        }
    }

    private Identity identify(Exchange exchange) {
        return client.identity().get().orElseThrow(() -> {
            exchange.hangUpAfterwards();
            return new HttpException(403, client.refusal().get());
        });
    }

    private static Response explain(Exchange exchange, Exception problem) {
        String message = Objects.requireNonNullElse(problem.getMessage(), problem.toString());
        return switch (problem) {
            case HttpException refusal -> refusal.response();
            case InputException _ -> Response.error(400, message);
            case InterruptedException _ -> Response.error(503, "this node is stopping: try another");
            case IOException _, UncheckedIOException _ -> Response.error(503, "reading or writing failed: " + message);
            default -> {
                LOG.error("{} {} failed", exchange.method(), exchange.uri(), problem);
                yield Response.error(500, "the node failed on this request: its log says why");
            }
        };
    }
}
