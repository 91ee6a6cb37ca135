package tidewell.dispatch.reports;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.links.ScannedReports;
import tidewell.dispatch.overload.TickCadence;
import tidewell.dispatch.peers.ReplicaPeers;
import tidewell.dispatch.wire.FormerRecords;
import tidewell.dispatch.wire.PeerMessage;
import tidewell.dispatch.wire.Summary;
import tidewell.protocol.ReplicatedLog;
import tidewell.protocol.log.ClockEcho;

/** What this replica tells the others at each tick: its clock, and the reports that they would not otherwise hear. */
final class PeerSummaries {
    /** Summaries leave early once this much has come, so that reading one never holds up the log for long. */
    private static final int MAX_WAITING_BYTES = 128 << 10;

    private final ReplicaEnvironment environment;
    private final ReplicatedLog log;
    private final ReplicaPeers peers;
    private final Map<Integer, RelayOffers> offersByPeer = new HashMap<>();
    private final List<Integer> closedSlots = new ArrayList<>();
    private final List<FormerRecords> formerRecords = new ArrayList<>();
    private final SpareBatches spares = new SpareBatches();
    private ReportBatches batches = new ReportBatches(0, 0);
    private int batchBytes;

    PeerSummaries(ReplicaEnvironment environment, ReplicatedLog log, ReplicaPeers peers) {
        this.environment = environment;
        this.log = log;
        this.peers = peers;
    }

    void relay(ScannedReports batch, long readMillis) {
        batches.add(batch, readMillis);
        count(batch.payload().size());
    }

    void relayRecords(FormerRecords records) {
        formerRecords.add(records);
        count(records.getSerializedSize());
    }

    private void count(int bytes) {
        batchBytes += bytes;
        if (batchBytes > MAX_WAITING_BYTES) {
            send((_, _) -> {});
        }
    }

    void relayClosed(List<Integer> slots) {
        closedSlots.addAll(slots);
    }

    void heard(int peer, Summary summary) {
        offersWith(peer).heard(summary, environment.nowMillis());
    }

    /** {@code had} says whether a batch with this fingerprint has come. */
    void tick(Consumer<Summary.Builder> leadersWord, LongPredicate had) {
        offersByPeer.keySet().retainAll(log.members());
        // A follower may be waiting for the coordinator's copy, and the coordinator ticks last.
        long offeredByMillis =
                environment.nowMillis() - (log.leader() == environment.node() ? 0 : TickCadence.SPREAD_MILLIS);
        send((offers, summary) -> {
            leadersWord.accept(summary);
            offers.ask(summary, had, offeredByMillis);
        });
    }

    private void send(BiConsumer<RelayOffers, Summary.Builder> complete) {
        ClockEcho clock = environment.readClock();
        for (int peer : log.members()) {
            if (peer == environment.node()) {
                continue;
            }
            var summary = Summary.newBuilder()
                    .setClock(clock)
                    .addAllClosedSlots(closedSlots)
                    .addAllFormerRecords(formerRecords)
                    .addAllServedBuckets(peers.bucketsServedWithout(peer));
            peers.echo(peer, summary);
            RelayOffers offers = offersWith(peer);
            relayOrKeep(peer, offers, summary, clock.getClockMs());
            offers.offer(summary, peers.sparseMillis(), clock.getClockMs());
            complete.accept(offers, summary);
            environment.send(peer, PeerMessage.newBuilder().setSummary(summary));
        }
        batches = spares.exchange(batches, this::isKept);
        closedSlots.clear();
        formerRecords.clear();
        batchBytes = 0;
    }

    private boolean isKept(ReportBatches sent) {
        for (RelayOffers offers : offersByPeer.values()) {
            if (offers.keeps(sent)) {
                return true;
            }
        }
        return false;
    }

    private void relayOrKeep(int peer, RelayOffers offers, Summary.Builder summary, long nowMillis) {
        if (peers.isStarved() && log.leader() != ReplicatedLog.NOBODY && peer != log.leader()) {
            // A follower would need them only for a takeover, and then hears each unit within seconds.
            return;
        }
        // A link's last reports must come before the news of its closing, or they would undo it.
        boolean mayKeep = closedSlots.isEmpty()
                && peers.inTouchMillis(peer) > nowMillis - RelayOffers.PROMPT_MILLIS - peers.stretchMillis(peer);
        boolean leads = peer == log.leader();
        int count = batches.count();
        int[] kept = new int[count];
        int[] relayed = new int[count];
        int firstKept = count;
        int firstRelayed = count;
        // From the newest back, since a heartbeat says nothing beside a later batch of its cloud.
        long cloudsHeard = 0;
        for (int batch = count - 1; batch >= 0; batch--) {
            // A fellow holder hears these units itself. The coordinator must, even if one of their links is down.
            boolean sole = batches.isSole(batch);
            if (!sole && !leads && peers.holds(peer, batches.bucket(batch))) {
                continue;
            }
            if (!sole && mayKeep && offers.mayKeep(batches, batch)) {
                kept[--firstKept] = batch;
            } else if (!batches.isHeartbeat(batch) || (cloudsHeard & batches.cloudBit(batch)) == 0) {
                relayed[--firstRelayed] = batch;
                cloudsHeard |= batches.cloudBit(batch);
            }
        }
        offers.keep(batches, Arrays.copyOfRange(kept, firstKept, count), nowMillis);
        for (int i = firstRelayed; i < count; i++) {
            summary.addRelayed(batches.relayed(relayed[i], nowMillis));
        }
    }

    private RelayOffers offersWith(int peer) {
        return offersByPeer.computeIfAbsent(peer, _ -> new RelayOffers());
    }
}
