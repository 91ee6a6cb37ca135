package tidewell.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import tidewell.replication.Tie.Side;
import tidewell.replication.format.Roster;

/** A replica's part in its node's {@link Pulse}: a {@link Tie} to its leader, or one to each of its followers. */
final class Ties {
    private final Pulse pulse;
    private final Sleeper sleeper;
    private final int self;
    private final long groupDigest;
    private final List<Tie> ties = new ArrayList<>(2);
    private final List<Tie> retired = new ArrayList<>(0);
    private int term;
    private long bond;
    private boolean leading;
    private Roster roster = Roster.getDefaultInstance();
    private Lineup lineup = Lineup.of(List.of());

    Ties(RaftLog.Group group, Pulse pulse, Sleeper sleeper) {
        this.pulse = pulse;
        this.sleeper = sleeper;
        self = group.self();
        groupDigest = (group.kind() + " " + group.name()).chars().asLongStream().reduce(0, Ties::digest);
    }

    /** SplitMix64's step and finaliser. */
    static long digest(long before, long value) {
        long mixed = before + (value + 1) * 0x9e3779b97f4a7c15L;
        mixed = (mixed ^ (mixed >>> 30)) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
        return mixed ^ (mixed >>> 31);
    }

    List<Tie> all() {
        return ties;
    }

    /** Gives each of earlier terms, and forgets those that the pulse has dropped. */
    void forEachRetired(Consumer<Tie> action) {
        if (!retired.isEmpty()) {
            retired.forEach(action);
            retired.removeIf(tie -> !tie.equals(tie.neighbour.tiesByBond.get(tie.bond)));
        }
    }

    void enter(long lineage, int newTerm) {
        term = newTerm;
        long next = digest(digest(groupDigest, lineage), term);
        if (next != bond) {
            bond = next;
            cut();
        }
    }

    @SuppressWarnings("ReferenceEquality") // Each is replaced when it changes.
    void lead(Roster members, Lineup wanted) {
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
        for (Tie tie : List.copyOf(ties)) {
            if (!sides.remove(tie.neighbour.node, tie.side)) {
                untie(tie);
            }
        }
        sides.forEach(this::tie);
        sleeper.wakeAtNextTick();
    }

    /** The tie lasts for the term, even if the replica gives its leader up: a late beat then wins it back. */
    void follow(int leader) {
        if (leading) {
            cut();
        }
        if (leader == Peer.NOBODY.node()) {
            sleeper.wakeAtNextTick();
        } else if (ties.isEmpty()) {
            tie(leader, Side.FOLLOWS);
        }
    }

    void cut() {
        List.copyOf(ties).forEach(this::untie);
        leading = false;
        sleeper.wakeAtNextTick();
    }

    void close() {
        cut();
        retired.forEach(Tie::undo);
    }

    private void tie(int node, Side side) {
        var tie = new Tie(
                pulse.neighbour(node), side, term, bond, sleeper, pulse.time().runMillis());
        ties.add(tie);
        tie.neighbour.tiesByBond.put(bond, tie);
    }

    private void untie(Tie tie) {
        ties.remove(tie);
        tie.retire(pulse.time().runMillis());
        retired.add(tie);
    }
}
