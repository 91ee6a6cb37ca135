package tidewell.dispatch.reports;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.host.UnitLink;
import tidewell.dispatch.links.LinkedClients;
import tidewell.dispatch.links.ScannedReports;
import tidewell.dispatch.overload.ReadThrough;
import tidewell.dispatch.overload.ReportBacklog;
import tidewell.dispatch.overload.TickLength;
import tidewell.dispatch.peers.ReplicaPeers;
import tidewell.dispatch.state.PoolState;
import tidewell.dispatch.state.RowPrefetch;
import tidewell.dispatch.wire.FormerRecords;
import tidewell.dispatch.wire.Relayed;
import tidewell.dispatch.wire.Summary;
import tidewell.protocol.ReplicatedLog;
import tidewell.protocol.Shards;
import tidewell.protocol.unit.Spread;

/** The way of reports through a replica: from its own links and from its peers, to its planner and to those peers. */
public final class ReportReception {
    private final ReplicaEnvironment environment;
    private final PoolState state;
    private final ReplicaPeers peers;
    private final LinkedClients clients;
    private final ReportFeed feed;
    private final ReadThrough readThrough;
    private final PeerSummaries summaries;
    private final StandbyGrants standby = new StandbyGrants();
    private final ScannedReports scanned = new ScannedReports();
    private final ReportBacklog ownBacklog;
    private final Map<Integer, PendingRelays> relaysByPeer = new HashMap<>();
    private int batchesSinceExpected;

    public ReportReception(
            ReplicaEnvironment environment,
            ReplicatedLog log,
            PoolState state,
            ReplicaPeers peers,
            LinkedClients clients,
            ReportFeed feed,
            ReadThrough readThrough) {
        this.environment = environment;
        this.state = state;
        this.peers = peers;
        this.clients = clients;
        this.feed = feed;
        this.readThrough = readThrough;
        ownBacklog = new ReportBacklog(feed::thins);
        summaries = new PeerSummaries(environment, log, peers);
    }

    /** Before a host hands over those that it has held back. About as many are expected as the last tick had. */
    public void expectReports() {
        if (RowPrefetch.suitsAll(state.roster(), batchesSinceExpected)) {
            clients.fetchAll();
            feed.fetchAll();
        }
        batchesSinceExpected = 0;
    }

    public void reports(UnitLink link, ByteString sent, long readMillis, long nowMillis, boolean rosterComplete) {
        batchesSinceExpected++;
        readThrough.came(readMillis, 0);
        if (ownBacklog.isStale(readMillis, nowMillis)) {
            return;
        }
        if (!scanned.scan(sent, Shards.slotsOf(state.settings()))) {
            link.reject("the payload is not a Reports message");
        } else if (clients.take(link, scanned, rosterComplete, this::takeFormerRecords, readMillis)) {
            // What is left out was not vouched for, and a peer that knows those slots would believe it.
            summaries.relay(scanned, readMillis);
            if (scanned.spread() != Spread.SPREAD_UNSTATED_VALUE) {
                standby.offered(link, nowMillis);
            }
            feed.take(scanned, readMillis);
        }
    }

    private void takeFormerRecords(FormerRecords records) {
        summaries.relayRecords(records);
        feed.takeRecords(records);
    }

    public void closed(UnitLink link) {
        standby.closed(link);
        List<Integer> slots = clients.closed(link);
        summaries.relayClosed(slots);
        linksClosed(slots);
    }

    public void summarized(int peer, Summary summary) {
        summaries.heard(peer, summary);
        relaysByPeer
                .computeIfAbsent(
                        peer,
                        _ -> new PendingRelays(
                                environment,
                                new ReportBacklog(feed::thins),
                                (relays, cameMillis) -> readRelayed(peer, relays, cameMillis)))
                .add(summary);
    }

    /** @param leadersWord adds to each summary what only a leader has to say */
    public void tick(Consumer<Summary.Builder> leadersWord) {
        standby.tick(peers, environment.nowMillis());
        summaries.tick(leadersWord, feed::has);
    }

    private void readRelayed(int peer, Summary summary, long cameMillis) {
        // A batch may be offered with one tick, and asked for with another.
        int relayMillis = 2 * TickLength.USUAL_MILLIS + peers.stretchMillis(peer);
        readThrough.came(cameMillis, 0);
        if (RowPrefetch.suitsAll(state.roster(), summary.getRelayedCount())) {
            feed.fetchAll();
        }
        for (Relayed relayed : summary.getRelayedList()) {
            scanned.load(relayed.getReports());
            long heardMillis = cameMillis - relayed.getAgeMs();
            // A peer that wakes relays old copies, which nobody was waiting for.
            if (!feed.has(scanned.fingerprint())
                    && scanned.scan(Shards.slotsOf(state.settings()))
                    && feed.take(scanned, heardMillis)) {
                readThrough.came(heardMillis, relayMillis);
            }
        }
        summary.getFormerRecordsList().forEach(feed::takeRecords);
        linksClosed(summary.getClosedSlotsList());
    }

    private void linksClosed(List<Integer> slots) {
        slots.forEach(slot -> feed.linkClosed(
                slot,
                peers.holdersInReach(Shards.poolSlot(Shards.slotsOf(state.settings()), slot)),
                environment.nowMillis()));
    }
}
