package tidewell.dispatch;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidewell.dispatch.wire.Relayed;
import tidewell.dispatch.wire.Summary;
import tidewell.dispatch.wire.Verdicts;
import tidewell.protocol.Shards;
import tidewell.protocol.unit.Reports;
import tidewell.protocol.unit.Spread;

/** The way of reports through a replica: from its own links and from its peers, to its planner and to those peers. */
final class Reception {
    private final Surroundings world;
    private final PoolState state;
    private final Peers peers;
    private final Clients clients;
    private final ReportFeed feed;
    private final Summaries summaries;
    private final StandbyGrants standby = new StandbyGrants();
    private final Backlog ownBacklog = new Backlog();
    private final Map<Integer, Relays> relaysByPeer = new HashMap<>();

    Reception(Parts parts, Clients clients, ReportFeed feed) {
        this.world = parts.world();
        this.state = parts.state();
        this.peers = parts.peers();
        this.clients = clients;
        this.feed = feed;
        summaries = new Summaries(world, parts.log(), peers);
    }

    void reports(UnitLink link, ByteString sent, long readMillis, boolean rosterComplete) {
        if (ownBacklog.isStale(readMillis, world.nowMillis())) {
            return;
        }
        // A malformed one stays as it is, to be refused below.
        ByteString payload = state.settings().hasShard()
                ? LocalSlots.in(sent, state.settings().getShard()).orElse(sent)
                : sent;
        Optional<Reports> claimed = Messages.parse(Reports.parser(), payload);
        if (claimed.isEmpty()) {
            link.reject("the payload is not a Reports message");
            return;
        }
        clients.take(link, claimed.get(), rosterComplete, readMillis).ifPresent(sure -> {
            // What was left out was not vouched for, and a peer that knows those slots would believe it.
            boolean whole = sure.getReportsCount() == claimed.get().getReportsCount();
            var batch = Batch.of(sure, whole ? payload : sure.toByteString(), readMillis);
            summaries.relay(batch);
            if (sure.getSpread() != Spread.SPREAD_UNSTATED) {
                standby.offered(link, world.nowMillis());
            }
            feed.take(batch.fingerprint(), sure, readMillis);
        });
    }

    void closed(UnitLink link) {
        standby.closed(link);
        List<Integer> slots = clients.closed(link);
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
        standby.tick(peers, world.nowMillis());
        summaries.tick(verdicts, feed::has);
    }

    private void readRelayed(Summary summary, long cameMillis) {
        for (Relayed relayed : summary.getRelayedList()) {
            feed.takeRelayed(relayed.getReports(), cameMillis - relayed.getAgeMs());
        }
        linksClosed(summary.getClosedSlotsList());
    }

    private void linksClosed(List<Integer> slots) {
        slots.forEach(slot -> feed.linkClosed(
                slot,
                peers.holdersInReach(Shards.poolSlot(Shards.slotsOf(state.settings()), slot)),
                world.nowMillis()));
    }
}
