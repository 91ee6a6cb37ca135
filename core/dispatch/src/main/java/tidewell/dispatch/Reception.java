package tidewell.dispatch;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidewell.dispatch.wire.Relayed;
import tidewell.dispatch.wire.Summary;
import tidewell.dispatch.wire.Verdicts;
import tidewell.protocol.unit.Reports;

/** The way of reports through a replica: from its own links and from its peers, to its planner and to those peers. */
final class Reception {
    private final Surroundings world;
    private final Peers peers;
    private final Shards shards;
    private final ReportFeed feed;
    private final Summaries summaries;
    private final Backlog ownBacklog = new Backlog();
    private final Map<Integer, Relays> relaysByPeer = new HashMap<>();

    Reception(Parts parts, Shards shards, ReportFeed feed) {
        this.world = parts.world();
        this.peers = parts.peers();
        this.shards = shards;
        this.feed = feed;
        summaries = new Summaries(world, parts.log(), peers);
    }

    void reports(UnitLink link, ByteString payload, long readMillis, boolean rosterComplete) {
        if (ownBacklog.isStale(readMillis, world.nowMillis())) {
            return;
        }
        Optional<Reports> claimed = Messages.parse(Reports.parser(), payload);
        if (claimed.isEmpty()) {
            link.reject("the payload is not a Reports message");
            return;
        }
        shards.take(link, claimed.get(), rosterComplete, readMillis).ifPresent(sure -> {
            // What was left out was not vouched for, and a peer that knows those slots would believe it.
            boolean whole = sure.getReportsCount() == claimed.get().getReportsCount();
            var batch = Batch.of(sure, whole ? payload : sure.toByteString(), readMillis);
            summaries.relay(batch);
            feed.take(batch.fingerprint(), sure, readMillis);
        });
    }

    void closed(UnitLink link) {
        List<Integer> slots = shards.closed(link);
        summaries.relayClosed(slots);
        linksClosed(slots);
    }

    void summarized(int peer, Summary summary) {
        summaries.heard(peer, summary);
        relaysByPeer
                .computeIfAbsent(peer, _ -> new Relays(world, this::readRelayed))
                .add(summary);
    }

    void tick(Optional<Verdicts> verdicts) {
        summaries.tick(verdicts, feed::has);
    }

    private void readRelayed(Summary summary, long cameMillis) {
        for (Relayed relayed : summary.getRelayedList()) {
            feed.takeRelayed(relayed.getReports(), cameMillis - relayed.getAgeMs());
        }
        linksClosed(summary.getClosedSlotsList());
    }

    private void linksClosed(List<Integer> slots) {
        slots.forEach(slot -> feed.linkClosed(slot, peers.holdersInReach(slot), world.nowMillis()));
    }
}
