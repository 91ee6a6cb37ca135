package tidewell.replication.liveness;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import tidewell.replication.format.Roster;
import tidewell.replication.liveness.PeerTie.Side;
import tidewell.replication.model.Lineup;
import tidewell.replication.model.Peer;
import tidewell.replication.model.RaftGroup;

/** A replica's part in its node's {@link FailureDetector}: a {@link PeerTie} to its leader, or one to each of its followers. */
public final class PeerTies {
    private final FailureDetector detector;
    private final OnDemandTicker ticker;
    private final int self;
    private final long groupDigest;
    private final List<PeerTie> ties = new ArrayList<>(2);
    private final List<PeerTie> retired = new ArrayList<>(0);
    private int term;
    private long bond;
    private boolean leading;
    private Roster roster = Roster.getDefaultInstance();
    private Lineup lineup = Lineup.of(List.of());

    public PeerTies(RaftGroup group, FailureDetector detector, OnDemandTicker ticker) {
        this.detector = detector;
        this.ticker = ticker;
        self = group.self();
        groupDigest = (group.kind() + " " + group.name()).chars().asLongStream().reduce(0, PeerTies::digest);
    }

    /** SplitMix64's step and finaliser. */
    public static long digest(long before, long value) {
        long mixed = before + (value + 1) * 0x9e3779b97f4a7c15L;
        mixed = (mixed ^ (mixed >>> 30)) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
        return mixed ^ (mixed >>> 31);
    }

    public List<PeerTie> all() {
        return ties;
    }

    /** Gives each of earlier terms, and forgets those that the failure detector has dropped. */
    public void forEachRetired(Consumer<PeerTie> action) {
        if (!retired.isEmpty()) {
            retired.forEach(action);
            retired.removeIf(tie -> !tie.equals(tie.neighbour.tiesByBond.get(tie.bond)));
        }
    }

    public void enter(long lineage, int newTerm) {
        term = newTerm;
        long next = digest(digest(groupDigest, lineage), term);
        if (next != bond) {
            bond = next;
            cut();
        }
    }

    @SuppressWarnings("ReferenceEquality") // Each is replaced when it changes.
    public void lead(Roster members, Lineup wanted) {
        if (leading && members == roster && wanted == lineup) {
            return;
        }
        if (!leading) {
            cut();
        }
        leading = true;
        roster = members;
        lineup = wanted;
        var sides = new TreeMap<Integer, Side>();
        wanted.members().forEach(node -> sides.put(node, Side.AWAITS));
        members.getMembersList().forEach(node -> sides.put(node, Side.LEADS));
        sides.remove(self);
        for (PeerTie tie : List.copyOf(ties)) {
            if (!sides.remove(tie.neighbour.node, tie.side)) {
                untie(tie);
            }
        }
        sides.forEach(this::tie);
        ticker.wakeAtNextTick();
    }

    /** The tie lasts for the term, even if the replica gives its leader up: a late beat then wins it back. */
    public void follow(int leader) {
        if (leading) {
            cut();
        }
        if (leader == Peer.NOBODY.node()) {
            ticker.wakeAtNextTick();
        } else if (ties.isEmpty()) {
            tie(leader, Side.FOLLOWS);
        }
    }

    public void cut() {
        List.copyOf(ties).forEach(this::untie);
        leading = false;
        ticker.wakeAtNextTick();
    }

    public void close() {
        cut();
        retired.forEach(PeerTie::undo);
    }

    private void tie(int node, Side side) {
        var tie = new PeerTie(
                detector.neighbour(node),
                side,
                term,
                bond,
                ticker,
                detector.time().runMillis());
        ties.add(tie);
        tie.neighbour.tiesByBond.put(bond, tie);
    }

    private void untie(PeerTie tie) {
        ties.remove(tie);
        tie.retire(detector.time().runMillis());
        retired.add(tie);
    }
}
