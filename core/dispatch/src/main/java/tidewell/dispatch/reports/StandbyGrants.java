package tidewell.dispatch.reports;

import java.util.LinkedHashSet;
import java.util.Set;
import tidewell.dispatch.host.UnitLink;
import tidewell.dispatch.peers.ReplicaPeers;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Standby;

/**
 * The units that this holder lets report to their first holder alone. It counts on that one's relays, so it calls them
 * all back as soon as any other holder falters. A unit cannot tell that a node has paused, and this one can.
 */
final class StandbyGrants {
    /** A tick and a half late. Sooner, and a busy peer would have its units called back and forth. */
    private static final int FALTERING_MILLIS = 250;
    /** With a longer round trip, a relayed report is too much older than one that came straight. */
    private static final int NEAR_MILLIS = 100;
    /** How long all holders must have been steady before any unit may go quiet. */
    private static final int STEADY_MILLIS = 10_000;

    private static final Downlink ALLOWED = message(true);
    private static final Downlink CALLED_BACK = message(false);

    private final Set<UnitLink> granted = new LinkedHashSet<>();
    private long steadySinceMillis = Long.MAX_VALUE;

    /** A unit that can go quiet has reported on this link. */
    void offered(UnitLink link, long nowMillis) {
        if (steadySinceMillis <= nowMillis - STEADY_MILLIS && !link.congested() && granted.add(link)) {
            link.sendSoon(ALLOWED);
        }
    }

    void closed(UnitLink link) {
        granted.remove(link);
    }

    void tick(ReplicaPeers peers, long nowMillis) {
        if (peers.allHeardWithin(FALTERING_MILLIS) && peers.roundTripMillis() <= NEAR_MILLIS) {
            steadySinceMillis = Math.min(steadySinceMillis, nowMillis);
        } else {
            steadySinceMillis = Long.MAX_VALUE;
            granted.forEach(link -> link.send(CALLED_BACK));
            granted.clear();
        }
    }

    private static Downlink message(boolean allowed) {
        return Downlink.newBuilder()
                .setStandby(Standby.newBuilder().setAllowed(allowed))
                .build();
    }
}
