package tidewell.catalog.sync;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tidewell.catalog.change.ChangeQueue;
import tidewell.catalog.directory.CatalogCodec;
import tidewell.catalog.wire.Envelope;
import tidewell.catalog.wire.Outcome;
import tidewell.catalog.wire.Progress;
import tidewell.catalog.wire.RequestPart;
import tidewell.protocol.Clock;
import tidewell.protocol.ReplicatedLog;

/** Takes this node's requests to the catalog's leader, whichever node that is, one part in flight for each. */
public final class RequestSender {
    static final long GIVE_UP_MILLIS = 8_000;

    private static final long RESEND_MILLIS = 500;

    private static final class Errand {
        final List<ByteString> parts;
        final Consumer<Outcome> done;
        final OptionalLong askedMillis;
        OptionalLong openedMillis = OptionalLong.empty();
        int leader = ReplicatedLog.NOBODY;
        int delivered;
        long sentMillis;
        long heardMillis;

        /** It waits here until this node's own directory shows the change. */
        @Nullable
        Outcome outcome;

        Errand(List<ByteString> parts, OptionalLong askedMillis, Consumer<Outcome> done) {
            this.askedMillis = askedMillis;
            this.parts = parts;
            this.done = done;
        }
    }

    private final Clock clock;
    private final CatalogSender sender;
    private final DirectoryFollower follower;
    private final RandomGenerator random;
    private final Map<Long, Errand> errands = new LinkedHashMap<>();

    public RequestSender(Clock clock, CatalogSender sender, DirectoryFollower follower, RandomGenerator random) {
        this.clock = clock;
        this.sender = sender;
        this.follower = follower;
        this.random = random;
    }

    public void submit(ByteString request, Consumer<Outcome> done) {
        submit(request, OptionalLong.empty(), done);
    }

    /** @param askedMillis of a client's change: the earliest that it can have been sent. See {@code LateChangeGuard} */
    public void submit(ByteString request, OptionalLong askedMillis, Consumer<Outcome> done) {
        var errand = new Errand(CatalogCodec.split(request), askedMillis, done);
        errand.heardMillis = clock.nowMillis();
        errands.put(random.nextLong(), errand);
        tick();
    }

    public void receive(int from, Progress progress) {
        var errand = errands.get(progress.getId());
        if (errand == null || errand.outcome != null || from != errand.leader) {
            return;
        }
        errand.heardMillis = clock.nowMillis();
        var opened = progress.hasOpenedMs() ? OptionalLong.of(progress.getOpenedMs()) : OptionalLong.empty();
        boolean newlyDated = errand.askedMillis.isPresent() && !opened.equals(errand.openedMillis);
        errand.openedMillis = opened;
        if (progress.hasOutcome()) {
            errand.outcome = progress.getOutcome();
            if (progress.getOutcome().getVersion() > follower.directory().version()) {
                follower.poll();
            }
            tick();
        } else if (progress.getParts() != errand.delivered || newlyDated) {
            errand.delivered = Math.min(progress.getParts(), errand.parts.size());
            send(progress.getId(), errand);
        }
    }

    public void tick() {
        errands.entrySet().removeIf(entry -> pursue(entry.getKey(), entry.getValue()));
    }

    /** Returns whether the errand is over. */
    private boolean pursue(long id, Errand errand) {
        boolean overdue = clock.nowMillis() - errand.heardMillis > GIVE_UP_MILLIS;
        var outcome = errand.outcome;
        if (outcome != null) {
            boolean over =
                    overdue || outcome.getVersion() <= follower.directory().version();
            if (over) {
                errand.done.accept(outcome);
            }
            return over;
        }
        if (overdue) {
            errand.done.accept(ChangeQueue.unavailable(
                    "the catalog has no leader that this node can reach. It needs most of nodes "
                            + follower.directory().seats()
                            + ". A pool that has a majority of its own goes on without it."));
        } else if (follower.leader() != errand.leader) {
            errand.leader = follower.leader();
            errand.delivered = 0;
            errand.openedMillis = OptionalLong.empty();
            send(id, errand);
        } else if (clock.nowMillis() - errand.sentMillis >= RESEND_MILLIS) {
            send(id, errand);
        }
        return overdue;
    }

    private void send(long id, Errand errand) {
        errand.sentMillis = clock.nowMillis();
        if (errand.leader != ReplicatedLog.NOBODY) {
            var part = RequestPart.newBuilder()
                    .setId(id)
                    .setIndex(errand.delivered)
                    .setCount(errand.parts.size());
            errand.askedMillis.ifPresent(asked -> part.setAgeMs(clock.nowMillis() - asked));
            errand.openedMillis.ifPresent(part::setOpenedMs);
            if (errand.delivered < errand.parts.size()) {
                part.setRequest(errand.parts.get(errand.delivered));
            }
            sender.send(errand.leader, Envelope.newBuilder().setRequestPart(part));
        }
    }
}
