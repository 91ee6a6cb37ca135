package tidewell.dispatch.peers;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.overload.TickLength;
import tidewell.dispatch.wire.Summary;
import tidewell.protocol.Layout;
import tidewell.protocol.ReplicatedLog;
import tidewell.protocol.log.ClockEcho;

/** The pool's other replicas: which buckets they hold, whether they are in reach, and what they said of their clocks. */
public final class ReplicaPeers {
    private static final int FAR_ROUND_TRIP_MILLIS = 200;

    /** With no summary for this long, a replica counts as out of reach. */
    private static final int SILENCE_MILLIS = 800;

    private static final int STARVED_SILENCE_MILLIS = 2_400;
    /** With none for this long, another holder is asked to relay its buckets. */
    private static final int FALTERING_MILLIS = 180;

    private static final long NEVER = Long.MIN_VALUE;

    /** @param inTouchMillis a reading of our clock that the peer has heard, and told us of */
    private record Heard(ClockEcho clock, long atMillis, long inTouchMillis, int stretchMillis) {
        /** Without its age, the reading of a peer that has long been cut off would date an entry as much too early. */
        ClockEcho heldUntil(long nowMillis) {
            return clock.toBuilder()
                    .setHeldS(Math.clamp((nowMillis - atMillis) / 1_000, 0, Integer.MAX_VALUE))
                    .build();
        }
    }

    private final ReplicaEnvironment environment;
    private final ReplicatedLog log;
    private final Map<Integer, Heard> heard = new TreeMap<>();
    private final Map<Integer, RoundTrips> roundTrips = new TreeMap<>();
    private List<List<Integer>> holdersByBucket = List.of();
    private List<Integer> holders = List.of();
    private int stretchMillis;
    private boolean starved;
    private boolean catchingUp;
    private boolean setAside;

    public ReplicaPeers(ReplicaEnvironment environment, ReplicatedLog log) {
        this.environment = environment;
        this.log = log;
    }

    /** Buckets of the pool's other logs have no holder here. */
    public void layout(Layout layout, int shard) {
        holdersByBucket = IntStream.range(0, layout.buckets().size())
                .mapToObj(bucket -> layout.holdersOf(bucket).stream()
                        .filter(_ -> layout.buckets().get(bucket).shard() == shard)
                        .map(Layout.Holder::node)
                        .toList())
                .toList();
        holders = holdersByBucket.stream().flatMap(List::stream).distinct().toList();
    }

    /** This replica's next tick is so much longer than usual. */
    public void stretch(int millis) {
        stretchMillis = millis;
    }

    /** A starved replica may only have failed to read its peers, and must not refuse targets for that. */
    public void starved(boolean starved, boolean setAside) {
        this.setAside = setAside;
        this.starved = starved;
    }

    /** A node that has just come back is starved for a while. It does not ask pools that got on without it to shed work for its sake. */
    public void catchingUp(boolean isCatchingUp) {
        catchingUp = isCatchingUp;
    }

    public boolean ticksSparsely() {
        return stretchMillis > TickLength.LONGEST_MILLIS;
    }

    /** Its commands then rest on no follower's echo. */
    public boolean leaderHoldsAll() {
        return holdersByBucket.size() == 1 && holds(log.leader(), 0);
    }

    public boolean isStarved() {
        return starved;
    }

    /** What the ticks of starved small pools add to the age of an echo, at both ends. */
    public int sparseMillis() {
        int longestMillis = stretchMillis;
        for (Heard last : heard.values()) {
            longestMillis = Math.max(longestMillis, last.stretchMillis());
        }
        return 2 * Math.max(0, longestMillis + TickLength.USUAL_MILLIS - TickLength.LONGEST_MILLIS);
    }

    /** That, and what this replica may have failed to read. */
    public int echoAllowanceMillis() {
        return sparseMillis() + silenceMillis() - SILENCE_MILLIS;
    }

    private int silenceMillis() {
        return starved ? STARVED_SILENCE_MILLIS : SILENCE_MILLIS;
    }

    /** What its ticks and the peer's add to a question and its answer. */
    public int stretchMillis(int peer) {
        Heard last = heard.get(peer);
        return stretchMillis + (last == null ? 0 : last.stretchMillis());
    }

    public void heard(int peer, Summary summary) {
        ClockEcho clock = summary.getClock();
        Heard before = heard.get(peer);
        if (before == null
                || before.clock().getProcessId() != clock.getProcessId()
                || before.clock().getClockMs() <= clock.getClockMs()) {
            ClockEcho echo = summary.getEcho();
            long inTouchMillis = echo.getProcessId() == environment.processId() ? echo.getClockMs() : NEVER;
            heard.put(peer, new Heard(clock, environment.nowMillis(), inTouchMillis, summary.getStretchMs()));
            if (inTouchMillis != NEVER) {
                roundTrips
                        .computeIfAbsent(peer, _ -> new RoundTrips())
                        .add(environment.nowMillis() - inTouchMillis - summary.getEchoHeldMs());
            }
        }
    }

    /** The newest reading of each replica's clock. All were made before any entry that is proposed after this call. */
    public List<ClockEcho> echoes() {
        heard.keySet().retainAll(log.members());
        roundTrips.keySet().retainAll(log.members());
        ClockEcho own = environment.readClock();
        return Stream.concat(Stream.of(own), heard.values().stream().map(last -> last.heldUntil(own.getClockMs())))
                .toList();
    }

    public Optional<ClockEcho> echoOf(int node) {
        return Optional.ofNullable(heard.get(node)).map(Heard::clock);
    }

    /** Gives a peer its clock back, with how long ago that reading came, and says when to expect the next. */
    public void echo(int peer, Summary.Builder summary) {
        summary.setStretchMs(stretchMillis).setStarved(starved && !catchingUp).setSetAside(setAside);
        Heard last = heard.get(peer);
        if (last != null) {
            long heldMillis = summary.getClock().getClockMs() - last.atMillis();
            summary.setEcho(last.clock()).setEchoHeldMs(Math.clamp(heldMillis, 0, Integer.MAX_VALUE));
        }
    }

    /** Each round trip is a good part of a target's time. */
    public boolean areFar() {
        return roundTripMillis() > FAR_ROUND_TRIP_MILLIS;
    }

    /** How long it takes to hear back from a majority of the replicas, this one among them. 0 while there is none. */
    public int roundTripMillis() {
        int[] millis = new int[roundTrips.size()];
        int count = 0;
        for (var peer : roundTrips.entrySet()) {
            if (inReach(peer.getKey())) {
                millis[count++] = peer.getValue().leastMillis();
            }
        }
        Arrays.sort(millis, 0, count);
        int needed = Math.min(count, log.members().size() / 2);
        return needed == 0 ? 0 : millis[needed - 1];
    }

    /** 0 while it is unknown. */
    public int roundTripMillis(int peer) {
        RoundTrips trips = roundTrips.get(peer);
        return trips == null ? 0 : trips.leastMillis();
    }

    public boolean inReach(int node) {
        return heardWithin(node, silenceMillis());
    }

    /** To the farthest replica that is in reach. */
    public int longestRoundTripMillis() {
        int longest = 0;
        for (int peer : roundTrips.keySet()) {
            longest = Math.max(longest, inReach(peer) ? roundTripMillis(peer) : 0);
        }
        return longest;
    }

    /** Every holder counts, even one that has left the log for being dead. */
    public boolean allHeardWithin(int millis) {
        return countHeardWithin(holders, millis) == holders.size();
    }

    private int countHeardWithin(List<Integer> nodes, int millis) {
        int count = 0;
        for (int node : nodes) {
            count += heardWithin(node, millis) ? 1 : 0;
        }
        return count;
    }

    /** A silence that the node has announced does not count. */
    public boolean heardWithin(int node, int millis) {
        Heard last = heard.get(node);
        return node == environment.node()
                || (last != null && environment.nowMillis() - last.atMillis() < millis + last.stretchMillis());
    }

    /** Counts a tie as a majority, because one member may be a newcomer with no vote yet. The log has the last word. */
    public boolean majorityInReach() {
        List<Integer> members = log.members();
        return 2 * countHeardWithin(members, silenceMillis()) >= members.size();
    }

    /** A time since which a majority has provably been in touch with this replica, however long anything was held up. */
    public long majorityInTouchMillis() {
        List<Integer> members = log.members();
        long[] times = new long[members.size()];
        Arrays.setAll(times, index -> inTouchMillis(members.get(index)));
        Arrays.sort(times);
        return times.length == 0 ? NEVER : times[(times.length - 1) / 2];
    }

    /** How long ago the echoes of a majority had all come, this replica's among them. */
    public long majorityUnheardMillis() {
        return heard.values().stream()
                .mapToLong(last -> environment.nowMillis() - last.atMillis())
                .sorted()
                .limit(log.members().size() / 2)
                .max()
                .orElse(0);
    }

    /** A time since which the node has provably heard this replica. */
    public long inTouchMillis(int node) {
        Heard last = heard.get(node);
        return node == environment.node() ? environment.nowMillis() : last == null ? NEVER : last.inTouchMillis();
    }

    public boolean holds(int node, int bucket) {
        return holdersOf(bucket).contains(node);
    }

    /** The buckets whose reports this replica gets from its own links, or from another holder than the peer. */
    public List<Integer> bucketsServedWithout(int peer) {
        var served = new ArrayList<Integer>();
        for (int bucket = 0; bucket < holdersByBucket.size(); bucket++) {
            List<Integer> its = holdersOf(bucket);
            List<Integer> beforePeer = its.contains(peer) ? its.subList(0, its.indexOf(peer)) : its;
            if (its.contains(environment.node()) || countHeardWithin(beforePeer, FALTERING_MILLIS) > 0) {
                served.add(bucket);
            }
        }
        return served;
    }

    public int holdersInReach(int poolSlot) {
        return holdersByBucket.isEmpty()
                ? 1
                : countHeardWithin(holdersOf(poolSlot % holdersByBucket.size()), SILENCE_MILLIS);
    }

    private List<Integer> holdersOf(int bucket) {
        return bucket >= 0 && bucket < holdersByBucket.size() ? holdersByBucket.get(bucket) : List.of();
    }
}
