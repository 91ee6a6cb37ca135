package tidewell.dispatch.links;

import java.util.Optional;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.overload.LoadShedder;
import tidewell.dispatch.overload.TargetReplacement;
import tidewell.dispatch.peers.ReplicaPeers;
import tidewell.dispatch.planning.TargetInForce;
import tidewell.dispatch.shares.PoolPlanner;
import tidewell.dispatch.state.PoolState;
import tidewell.protocol.Ledger;
import tidewell.protocol.ReplicatedLog;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.ClockEcho;
import tidewell.protocol.log.Entry;

/** The effects of a committed revision on the world: its commands leave, and the planner is told whether they could. */
public final class CommandSender {
    /**
     * A command leaves no later than this after the last proof of a majority. A starved node could otherwise begin a
     * revision long after the pool had lost it.
     */
    private static final int SEND_WITHIN_MILLIS = 850;
    /** A proof is a round trip old when it comes. Past this one, it would leave a holder no time at all. */
    private static final int AFFORDABLE_ROUND_TRIP_MILLIS = 550;

    /** With less time than this to reach the socket, a starved node's commands may be dropped there. A second copy does no harm. */
    private static final int STARVED_WAY_OUT_MILLIS = 150;

    private record Committed(long token, Allocation allocation, long echoMillis, long closesMillis) {}

    private final ReplicaEnvironment environment;
    private final ReplicatedLog log;
    private final PoolState state;
    private final PoolPlanner planner;
    private final Ledger ledger;
    private final ReplicaPeers peers;
    private final TargetInForce target;
    private final LoadShedder shedder;
    private final LastZeros lastZeros;
    private final LinkedClients clients;

    public CommandSender(
            ReplicaEnvironment environment,
            ReplicatedLog log,
            PoolState state,
            PoolPlanner planner,
            Ledger ledger,
            ReplicaPeers peers,
            TargetInForce target,
            LoadShedder shedder,
            LastZeros lastZeros,
            LinkedClients clients) {
        this.environment = environment;
        this.log = log;
        this.state = state;
        this.planner = planner;
        this.ledger = ledger;
        this.peers = peers;
        this.target = target;
        this.shedder = shedder;
        this.lastZeros = lastZeros;
        this.clients = clients;
    }

    /** Says whether its commands could still be applied. */
    public boolean committed(Entry entry) {
        Allocation allocation = entry.getAllocation();
        lastZeros.committed(allocation, state.settings().getFenceMs());
        long nowMillis = environment.nowMillis();
        TargetReplacement replacement = shedder.replacement();
        replacement.follow(allocation, target.dueMillis().orElse(nowMillis), state.settings());
        // An echo that is older than the fence window gives only dead commands.
        Optional<ClockEcho> echo =
                ownEcho(allocation).filter(reading -> nowMillis < reading.getClockMs() + allocation.getFenceMs());
        if (echo.isEmpty()) {
            return false;
        }
        long echoMillis = echo.get().getClockMs();
        // What was added to the window for a slow commit is no part of a command's way to its unit.
        int unitsWindowMillis = allocation.getFenceMs() - allocation.getCommitAllowanceMs();
        long closesMillis = Math.min(echoMillis + allocation.getFenceMs(), nowMillis + unitsWindowMillis);
        var revision = new Committed(ledger.tokenBase() + entry.getToken(), allocation, echoMillis, closesMillis);
        // The commit is itself a proof of a majority, at some time after the echo.
        boolean sent = send(revision, echoMillis);
        // The other holders of the one bucket learn of the commit later still, so no plan may count on them.
        if (!sent && peers.leaderHoldsAll()) {
            return false;
        }
        // Another holder may have sent what this one did not.
        planner.commanded(state.lastStamp(), Leases.planned(allocation.getSetpoints()), nowMillis);
        return true;
    }

    /** An echo of another process is on another clock. */
    private Optional<ClockEcho> ownEcho(Allocation allocation) {
        return allocation.getEchoesList().stream()
                .filter(reading -> reading.getProcessId() == environment.processId())
                .findAny();
    }

    /**
     * Says whether its commands have left, or still may. The echoes of starved nodes are too old to prove a majority, so
     * such a holder asks the log for a fresh proof.
     *
     * @param provedMillis a time since which a majority has been in touch
     */
    private boolean send(Committed revision, long provedMillis) {
        long nowMillis = environment.nowMillis();
        if (nowMillis >= revision.closesMillis || shedder.replacement().isKnown(revision.allocation, nowMillis)) {
            return false;
        }
        long sendByMillis = Math.max(provedMillis, peers.majorityInTouchMillis())
                + SEND_WITHIN_MILLIS
                + Math.max(0, peers.roundTripMillis() - AFFORDABLE_ROUND_TRIP_MILLIS);
        boolean starved = shedder.isPoolStarved(nowMillis);
        if (nowMillis < sendByMillis) {
            int windowMillis = (int) (revision.closesMillis - revision.echoMillis);
            clients.command(revision.token, revision.allocation, revision.echoMillis, windowMillis, sendByMillis);
        }
        if (starved && nowMillis + STARVED_WAY_OUT_MILLIS >= sendByMillis) {
            log.whenCurrent(current -> {
                if (current) {
                    send(revision, nowMillis);
                }
            });
        }
        return nowMillis < sendByMillis || starved;
    }
}
