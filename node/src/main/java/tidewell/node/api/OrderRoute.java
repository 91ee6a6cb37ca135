package tidewell.node.api;

import java.io.IOException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.Objects;
import java.util.Optional;
import tidewell.common.InputException;
import tidewell.desk.fleet.OrderJson;
import tidewell.dispatch.host.Answer;
import tidewell.node.pool.HostedPool;
import tidewell.node.pool.HostedPools;
import tidewell.node.runtime.Machine;
import tidewell.protocol.log.Order;
import tidewell.web.Access;
import tidewell.web.HttpException;
import tidewell.web.Request;
import tidewell.web.Response;
import tidewell.web.Router;

/** {@code /v1/pools/{pool}/order}. It needs the pool's majority, and not the catalog's. */
public final class OrderRoute {
    private static final String PATH = "/v1/pools/{pool}/order";

    /** A little longer than a replica whose loop runs takes to answer. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private final PoolFinder poolFinder;
    private final HostedPools pools;
    private final Machine machine;

    public OrderRoute(PoolFinder poolFinder, HostedPools pools, Machine machine) {
        this.poolFinder = poolFinder;
        this.pools = pools;
        this.machine = machine;
    }

    public void mount(Router router) {
        router.get(PATH, Access.WATCH, this::get).post(PATH, Access.INTERVENE, this::post);
    }

    private Response get(Request request) {
        Order order = machine.within(PATIENCE, replica(request).lastOrder(), Optional.<Order>empty())
                .join()
                .orElseThrow(() -> HttpException.unavailable(
                        "this node cannot reach the pool's coordinator and majority now: try another"));
        return Response.json(OrderJson.of(order));
    }

    private Response post(Request request) throws IOException {
        Order order = read(request.json(OrderJson.Wanted.class))
                .setBy(request.identity().toString())
                .build();
        Answer answer = machine.within(
                        PATIENCE,
                        replica(request).order(order),
                        new Answer.Unknown("the pool's replica did not answer in time"))
                .join();
        if (answer instanceof Answer.Unknown(String reason)) {
            throw HttpException.unavailable("the order may have been taken, and sending it again is safe: " + reason);
        }
        if (answer instanceof Answer.Refused refused && refused.cause() == Answer.Cause.UNAVAILABLE) {
            throw HttpException.unavailable(refused.reason());
        }
        return Reply.response(answer);
    }

    private HostedPool replica(Request request) {
        return pools.find(poolFinder.require(request).pool())
                .filter(hosted -> hosted.sighting().isPresent())
                .orElseThrow(() -> poolFinder.elsewhere(request));
    }

    private static Order.Builder read(OrderJson.Wanted wanted) {
        Order.Kind kind = switch (Objects.requireNonNullElse(wanted.action(), "")) {
            case "stop" -> Order.Kind.STOP;
            case "manual" -> Order.Kind.MANUAL;
            case "resume" -> Order.Kind.RESUME;
            default -> throw new InputException("field action must be stop, manual or resume");
        };
        if (wanted.after() == null || wanted.after() < 0) {
            throw new InputException(
                    "field after must be the number of the pool's last order, which a GET of this path gives");
        }
        String reason = Remarks.oneLine("reason", wanted.reason());
        var order = Order.newBuilder().setKind(kind).setAfter(wanted.after()).setReason(reason);
        if (kind != Order.Kind.MANUAL) {
            if (wanted.kw() != null || wanted.until() != null) {
                throw new InputException(
                        "kw and until go only with the action manual. A stop lasts until the pool is resumed");
            }
            return order;
        }
        if (wanted.kw() == null || !Double.isFinite(wanted.kw()) || wanted.until() == null || reason.isEmpty()) {
            throw new InputException("a manual target needs a number of kw, an until and a reason");
        }
        return order.setWatts(OperatorSign.UPWARD_POSITIVE.toWatts(wanted.kw())).setUntilUs(micros(wanted.until()));
    }

    private static long micros(String until) {
        try {
            return Math.multiplyExact(OffsetDateTime.parse(until).toInstant().toEpochMilli(), 1_000);
        } catch (DateTimeException | ArithmeticException unreadable) {
            throw new InputException(
                    "field until must be a time with its offset, such as 2027-03-28T14:15+02:00", unreadable);
        }
    }
}
