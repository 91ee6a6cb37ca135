package tidewell.dispatch;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import tidewell.dispatch.shares.PoolPlanner;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.ClockEcho;
import tidewell.protocol.log.Entry;

/** The effects of a committed revision on the world: its commands leave, and the planner is told whether they could. */
final class Commander {
    /**
     * A command leaves no later than this after the last proof of a majority. A starved node could otherwise begin a
     * revision long after the pool had lost it.
     */
    private static final int SEND_WITHIN_MILLIS = 850;
    /** A proof is a round trip old when it comes. Past this one, it would leave a holder no time at all. */
    private static final int AFFORDABLE_ROUND_TRIP_MILLIS = 550;

    /** Commands are sent again this long before their first window closes, so that the two join. */
    private static final int OVERLAP_MILLIS = 50;
    /** More than are committed within one window. */
    private static final int MAX_CUT_SHORT = 32;

    /** A revision that was sent with only the first part of its window. */
    private record CutShort(Entry entry, long echoMillis) {
        long closesMillis() {
            return echoMillis + entry.getAllocation().getFenceMs();
        }

        long wholeClosesMillis() {
            return closesMillis() + entry.getAllocation().getWithheldFenceMs();
        }
    }

    private final Deque<CutShort> cutShort = new ArrayDeque<>();
    private final Parts parts;
    private final Clients clients;
    /** When the window of the newest entry with commands closes. */
    private long openUntilMillis;

    private long lastTokens;

    Commander(Parts parts, Clients clients) {
        this.parts = parts;
        this.clients = clients;
    }

    /** Says whether its commands could still be applied. */
    boolean committed(Entry entry) {
        Allocation allocation = entry.getAllocation();
        long nowMillis = parts.world().nowMillis();
        // An echo that is older than the fence window gives only dead commands.
        Optional<ClockEcho> echo =
                ownEcho(allocation).filter(reading -> nowMillis < reading.getClockMs() + allocation.getFenceMs());
        PoolPlanner planner = parts.planner();
        // Neither token ever falls, so their sum rises whenever one does.
        long tokens = entry.getToken() + allocation.getPoolToken();
        if (lastTokens != 0 && tokens != lastTokens) {
            // Nobody waits for their windows any more.
            cutShort.clear();
        }
        lastTokens = tokens;
        if (echo.isEmpty()) {
            planner.commandsMissed(nowMillis);
            return false;
        }
        long echoMillis = echo.get().getClockMs();
        // What was added to the window for a slow commit is no part of a command's way to its unit.
        int unitsWindowMillis = allocation.getFenceMs() - allocation.getCommitAllowanceMs();
        send(entry, echoMillis, Math.min(echoMillis + allocation.getFenceMs(), nowMillis + unitsWindowMillis));
        if (allocation.getSetpoints().getSlotsCount() > 0) {
            opened(entry, echoMillis);
        }
        planner.commanded(parts.state().lastStamp(), Leases.planned(allocation.getSetpoints()), nowMillis);
        return true;
    }

    /** An echo of another process is on another clock. */
    private Optional<ClockEcho> ownEcho(Allocation allocation) {
        return allocation.getEchoesList().stream()
                .filter(reading -> reading.getProcessId() == parts.world().processId())
                .findAny();
    }

    /** Every successor will wait out this entry's window, so earlier commands of its term may use it too. */
    private void opened(Entry entry, long echoMillis) {
        Allocation allocation = entry.getAllocation();
        openUntilMillis = echoMillis + allocation.getFenceMs();
        extend();
        if (allocation.getWithheldFenceMs() > 0 && cutShort.size() < MAX_CUT_SHORT) {
            cutShort.addLast(new CutShort(entry, echoMillis));
            long untilMillis = openUntilMillis - OVERLAP_MILLIS - parts.world().nowMillis();
            parts.world().loop().schedule(this::extend, Math.max(0, untilMillis));
        }
    }

    /** Gives the rest of their window to the commands that their units have not confirmed by the end of the first part. */
    private void extend() {
        long nowMillis = parts.world().nowMillis();
        cutShort.removeIf(revision -> {
            boolean due = nowMillis >= revision.closesMillis() - OVERLAP_MILLIS
                    && openUntilMillis > Math.max(nowMillis, revision.closesMillis()) + 2 * OVERLAP_MILLIS;
            boolean over = nowMillis >= revision.wholeClosesMillis();
            if (due && !over) {
                send(revision.entry(), revision.echoMillis(), Math.min(openUntilMillis, revision.wholeClosesMillis()));
            }
            return due || over;
        });
    }

    /** The commit is itself a proof of a majority, at some time after the echo. */
    private void send(Entry entry, long echoMillis, long closesMillis) {
        Peers peers = parts.peers();
        long sendByMillis = Math.max(echoMillis, peers.majorityInTouchMillis())
                + SEND_WITHIN_MILLIS
                + Math.max(0, peers.roundTripMillis() - AFFORDABLE_ROUND_TRIP_MILLIS);
        if (parts.world().nowMillis() < sendByMillis) {
            long token = parts.ledger().tokenBase() + entry.getToken();
            clients.command(token, entry.getAllocation(), echoMillis, (int) (closesMillis - echoMillis), sendByMillis);
        }
    }
}
