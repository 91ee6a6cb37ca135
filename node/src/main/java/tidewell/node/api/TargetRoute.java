package tidewell.node.api;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import tidewell.catalog.directory.Placement;
import tidewell.common.InputException;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.host.Offer;
import tidewell.web.Access;
import tidewell.web.Json;
import tidewell.web.Request;
import tidewell.web.Response;
import tidewell.web.Router;

/** {@code POST /v1/pools/{pool}/targets}. */
public final class TargetRoute {
    private static final long MAX_AGE_MILLIS = 86_400_000;

    /** In the operator's own sign convention. */
    private record Target(
            @Nullable Long seq,
            @Nullable Double targetKw,
            @Nullable Double ageMs) {}

    private final PoolFinder poolFinder;
    private final Targets targets;

    public TargetRoute(PoolFinder poolFinder, Targets targets) {
        this.poolFinder = poolFinder;
        this.targets = targets;
    }

    /** Takes the JSON library through a target and its answer, which is slow the first time. */
    public static void rehearse() {
        Json.parse("{\"seq\":1,\"target_kw\":1.5,\"age_ms\":0}".getBytes(StandardCharsets.UTF_8), Target.class);
        Reply.response(new Answer.Accepted(1));
    }

    public void mount(Router router) {
        router.post("/v1/pools/{pool}/targets", Access.OPERATE, this::post);
    }

    /** For a target that is turned away before this route sees it, and so has no effect. */
    public static Response unavailable(String reason) {
        return Reply.response(new Answer.Refused(Answer.Cause.UNAVAILABLE, reason));
    }

    private Response post(Request request) throws IOException, InterruptedException {
        Target target = request.json(Target.class);
        if (target.seq() == null || target.seq() < 0) {
            throw new InputException("field seq must be a whole number from 0 up, higher for each new target");
        }
        if (target.targetKw() == null || !Double.isFinite(target.targetKw())) {
            throw new InputException("field target_kw must be a number, in kilowatts");
        }
        double ageMillis = target.ageMs() == null ? 0 : target.ageMs();
        if (ageMillis < 0 || ageMillis > MAX_AGE_MILLIS) {
            throw new InputException(
                    "field age_ms must be from 0 to " + MAX_AGE_MILLIS + ": how long ago the target was due");
        }
        Placement placement = poolFinder.find(request).orElse(null);
        if (placement == null) {
            return unavailable(PoolFinder.UNINFORMED);
        }
        long watts = OperatorSign.of(placement.settings()).toWatts(target.targetKw());
        var offer = new Offer(target.seq(), watts, Math.round(ageMillis), Offer.OWN_SEQ)
                .readBy(placement.settings())
                .likelyLaterBy(request.presumedWaitMillis());
        return Reply.response(targets.offerAtAPace(placement, offer, request.waitedMillis()));
    }
}
