package tidewell.catalog.sync;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tidewell.catalog.change.ChangeQueue;
import tidewell.catalog.wire.CatalogRequest;
import tidewell.catalog.wire.Envelope;
import tidewell.catalog.wire.Outcome;
import tidewell.catalog.wire.Progress;
import tidewell.catalog.wire.RequestPart;
import tidewell.protocol.Clock;

/** Puts together the requests that reach the leader, and keeps the outcome of each change for a sender that asks again. */
public final class RequestReceiver {
    private static final int MAX_REQUESTS = 4_096;
    private static final int MAX_QUERY_BYTES = 64 << 10;
    private static final long MAX_BYTES =
            Math.min(512L << 20, Runtime.getRuntime().maxMemory() / 8);

    /** Longer than a sender waits, so that a request is not run again while it still asks. */
    private static final long KEEP_MILLIS = RequestSender.GIVE_UP_MILLIS + 2_000;

    public interface Handler {
        /** @param askedMillis the earliest that the client can have sent it */
        void serve(ByteString request, long askedMillis, Consumer<Outcome> done);
    }

    private static final class Arrival {
        final List<ByteString> parts = new ArrayList<>();
        final Progress.Builder progress = Progress.newBuilder();
        long heardMillis;
        long askedMillis;
    }

    private final Clock clock;
    private final CatalogSender sender;
    private final Handler handler;
    private final Map<Long, Arrival> arrivals = new HashMap<>();
    private long bytesHeld;

    public RequestReceiver(Clock clock, CatalogSender sender, Handler handler) {
        this.clock = clock;
        this.sender = sender;
        this.handler = handler;
    }

    public void receive(int from, RequestPart part) {
        if (!arrivals.containsKey(part.getId()) && arrivals.size() >= MAX_REQUESTS) {
            answer(from, Progress.newBuilder().setId(part.getId()).setOutcome(busy()));
            return;
        }
        var arrival = arrivals.computeIfAbsent(part.getId(), _ -> new Arrival());
        var progress = arrival.progress.setId(part.getId());
        arrival.heardMillis = clock.nowMillis();
        if (!progress.hasOpenedMs()) {
            progress.setOpenedMs(arrival.heardMillis);
        }
        // An age counts only if it was read after the request was opened here.
        boolean dated = !part.hasAgeMs() || (part.hasOpenedMs() && part.getOpenedMs() == progress.getOpenedMs());
        if (dated
                && !progress.hasOutcome()
                && part.getIndex() == progress.getParts()
                && part.getIndex() < part.getCount()) {
            take(from, arrival, part);
        }
        answer(from, progress);
    }

    public void tick() {
        arrivals.values().removeIf(arrival -> {
            boolean abandoned = clock.nowMillis() - arrival.heardMillis > KEEP_MILLIS;
            if (abandoned) {
                release(arrival);
            }
            return abandoned;
        });
    }

    private void take(int from, Arrival arrival, RequestPart part) {
        if (arrival.parts.isEmpty()) {
            arrival.askedMillis = arrival.progress.getOpenedMs() - part.getAgeMs();
        }
        arrival.parts.add(part.getRequest());
        arrival.progress.setParts(arrival.parts.size());
        bytesHeld += part.getRequest().size();
        boolean query = isQuery(part);
        Consumer<Outcome> conclude = outcome -> {
            release(arrival);
            answer(from, arrival.progress.setOutcome(outcome));
            if (query) {
                arrivals.remove(part.getId(), arrival);
            }
        };
        if (bytesHeld > MAX_BYTES) {
            conclude.accept(busy());
        } else if (arrival.parts.size() == part.getCount()) {
            handler.serve(ByteString.copyFrom(arrival.parts), arrival.askedMillis, conclude);
        }
    }

    /** It changes nothing, so it can be run again if its answer is lost. */
    private static boolean isQuery(RequestPart part) {
        if (part.getCount() > 1 || part.getRequest().size() > MAX_QUERY_BYTES) {
            return false;
        }
        try {
            var request = CatalogRequest.parseFrom(part.getRequest());
            return request.hasListUnits() || request.hasListLabels() || request.hasFindUnit() || request.hasSurvey();
        } catch (InvalidProtocolBufferException unreadable) {
            return false;
        }
    }

    private void release(Arrival arrival) {
        bytesHeld -= arrival.parts.stream().mapToLong(ByteString::size).sum();
        arrival.parts.clear();
    }

    private void answer(int node, Progress.Builder progress) {
        sender.send(node, Envelope.newBuilder().setProgress(progress));
    }

    private static Outcome busy() {
        return ChangeQueue.unavailable("the catalog holds too many requests at once. Try again.");
    }
}
