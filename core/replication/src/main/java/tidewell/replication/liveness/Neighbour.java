package tidewell.replication.liveness;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import tidewell.protocol.Clock;
import tidewell.replication.format.Beat;
import tidewell.replication.format.Envelope;
import tidewell.replication.model.Formats;

/** Another node, as the {@link FailureDetector} knows it, and the ties of this node's replicas to its. Any thread may use it. */
public final class Neighbour {
    /**
     * A beat's arrival. Times are this node's, and leave out its pauses unless they are real.
     *
     * @param echoMillis when the last beat left here that the other node had by then
     * @param echoedMillis when that was first heard
     */
    public record Arrival(long heardMillis, long realMillis, long echoMillis, long echoedMillis, long roundTripMillis) {
        static final Arrival NONE = new Arrival(0, 0, 0, 0, 0);
    }

    public final int node;
    final Map<Long, PeerTie> tiesByBond = new ConcurrentHashMap<>();
    private final Clock clock;
    private final RoundTrip roundTrip;
    private volatile Arrival last = Arrival.NONE;
    private volatile int lateMillis;
    private long theirMillis;
    private long askedMillis;

    Neighbour(int node, Clock clock) {
        this.node = node;
        this.clock = clock;
        roundTrip = new RoundTrip(clock);
    }

    Arrival last() {
        return last;
    }

    int lateMillis() {
        return lateMillis;
    }

    boolean isSilent(long runMillis) {
        return runMillis - last.heardMillis > NodePresence.ALIVE_MILLIS;
    }

    synchronized void heard(Envelope envelope, long runMillis) {
        Beat beat = envelope.getBeat();
        roundTrip.heard(node, envelope);
        theirMillis = beat.getRunMs();
        lateMillis = beat.getLateMs();
        askedMillis = beat.getWantsBeats() ? runMillis : askedMillis;
        // One from the future is of an earlier process.
        long echoMillis = Math.max(last.echoMillis, beat.getHeardRunMs() > runMillis ? 0 : beat.getHeardRunMs());
        var arrival = new Arrival(
                runMillis,
                clock.nowMillis(),
                echoMillis,
                echoMillis > last.echoMillis ? runMillis : last.echoedMillis,
                roundTrip.millis());
        for (int i = 0; i + 1 < beat.getBondsAndStatesCount(); i += 2) {
            PeerTie tie = tiesByBond.get(beat.getBondsAndStates(i));
            if (tie != null) {
                tie.vouchedFor(arrival, beat.getBondsAndStates(i + 1));
            }
        }
        last = arrival;
    }

    /** None if neither node has a replica that cares. */
    synchronized Optional<Envelope> beat(long runMillis, long slownessMillis, int ownLateMillis) {
        if (tiesByBond.isEmpty() && runMillis - askedMillis > NodePresence.ALIVE_MILLIS) {
            return Optional.empty();
        }
        var beat = Beat.newBuilder()
                .setRunMs(runMillis)
                .setHeardRunMs(theirMillis)
                .setWantsBeats(!tiesByBond.isEmpty())
                .setLateMs(ownLateMillis);
        for (PeerTie tie : tiesByBond.values()) {
            if (tie.side != PeerTie.Side.AWAITS && tie.ticker.isWell(slownessMillis)) {
                beat.addBondsAndStates(tie.bond).addBondsAndStates(tie.state());
            }
        }
        var envelope = Envelope.newBuilder().setVersion(Formats.NEWEST).setBeat(beat);
        roundTrip.stamp(node, envelope);
        return Optional.of(envelope.build());
    }
}
