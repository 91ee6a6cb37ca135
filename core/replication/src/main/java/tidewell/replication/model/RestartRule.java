package tidewell.replication.model;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import tidewell.replication.format.Roster;
import tidewell.replication.format.Standing;

/**
 * What a starting replica must learn before it takes part. Its disk may be empty or old, and it cannot tell. Whatever
 * it promised before, it promised to some other member, so it asks them all.
 */
public final class RestartRule {
    /** The replica never votes in {@code term}, and supports only candidates whose log reaches {@code floor}.
     *
     * @param halfDamaged the other half has every committed entry, and cannot elect a leader alone
     */
    public record Outcome(int term, Position floor, boolean halfDamaged, boolean mostDamaged) {}

    private final int self;
    private final boolean lostEntries;
    private final RandomGenerator random;
    private final Map<Integer, Standing> answers = new TreeMap<>();
    private List<Integer> wanted = List.of();
    private List<Integer> learners = List.of();
    private long wantedVersion;

    /** With the highest version of the wanted members that each had heard of. */
    private final Map<Integer, Long> callers = new TreeMap<>();

    /** The same for every node that was ever heard. */
    private final Map<Integer, Long> lineupsHeard = new TreeMap<>();

    private final Set<Integer> forked = new TreeSet<>();
    private boolean listening;
    private long nonce;
    private boolean excused;

    public RestartRule(int self, boolean lostEntries, RandomGenerator random) {
        this.lostEntries = lostEntries;
        this.self = self;
        this.random = random;
    }

    public static Standing.Builder standing(int term, Position last, Roster committed, Roster latest) {
        return Standing.newBuilder()
                .setTerm(term)
                .setLastTerm(last.term())
                .setLastIndex(last.index())
                .setCommitted(committed)
                .setLatest(latest);
    }

    /** Forgets all answers. The new nonce keeps out those that were given before now. */
    public void begin(Standing own) {
        nonce = random.nextLong();
        excused = false;
        answers.clear();
        forked.clear();
        answers.put(self, own);
    }

    public long nonce() {
        return nonce;
    }

    public void heard(int node, Standing standing) {
        if (standing.getNonce() == nonce) {
            answers.put(node, standing);
            excused |= standing.getAskerHasNoVote();
        }
    }

    /** An empty newcomer keeps the group from being founded. Once it has been let go, it never takes that back. */
    public void forgetThoseLetGo(Collection<Integer> running) {
        if (noHistory() && wantedVersion > 0) {
            answers.entrySet()
                    .removeIf(answer -> answer.getValue().getJoined()
                            && isLetGo(answer.getKey())
                            && !running.contains(answer.getKey()));
        }
    }

    private boolean isLetGo(int node) {
        return node != self
                && !wanted.contains(node)
                && !learners.contains(node)
                && lineupsHeard.getOrDefault(node, 0L) <= wantedVersion;
    }

    public Set<Integer> answered() {
        return answers.keySet();
    }

    /** The node holds another history, and so no more of this one than an empty disk does. */
    public void forked(int node) {
        forked.add(node);
    }

    public void expect(Lineup lineup) {
        wanted = lineup.voters();
        learners = lineup.learners();
        wantedVersion = lineup.version();
    }

    /** While it listens, a replica neither founds the group nor goes on alone. */
    public void listening(boolean now) {
        listening = now;
    }

    /** A node that calls while this replica listens takes it for a member, so the group may well exist. */
    public void noticed(int node, long lineupVersion) {
        lineupsHeard.merge(node, lineupVersion, Math::max);
        if (listening) {
            callers.merge(node, lineupVersion, Math::max);
        }
    }

    /** Any other may be a former member, which deletes its replica and never answers. Version 0 says nothing. */
    private Stream<Integer> callersThatMayKnowMore() {
        return callers.entrySet().stream()
                .filter(caller -> caller.getValue() > wantedVersion || caller.getValue() == 0)
                .map(Map.Entry::getKey);
    }

    /**
     * Those who have not answered. To found the group, or go on alone, takes the wanted nodes and callers too, in case they know
     * more. An only voter also asks its learners, since one that has had a vote keeps it.
     */
    public List<Integer> waitingFor() {
        if (!noHistory() && !alone() && !tooFew()) {
            return unanswered(List.of());
        }
        return unanswered(Stream.of(wanted.stream(), mayVote().stream(), callersThatMayKnowMore())
                .flatMap(nodes -> nodes)
                .toList());
    }

    private List<Integer> mayVote() {
        return wanted.equals(List.of(self)) ? learners : List.of();
    }

    /**
     * Others are asked too, because the members that this replica remembers may all have left. So are those that run and have answered, because the member that it waits for may have left since.
     */
    public List<Integer> toAsk(Collection<Integer> running) {
        return Stream.of(unanswered(wanted), unanswered(mayVote()), running)
                .<Integer>flatMap(Collection::stream)
                .distinct()
                .toList();
    }

    /** Nothing rests on a replica with no vote, so it need not wait for the dead member that it is to replace. */
    public boolean complete() {
        boolean historyMissing = noHistory() && answers.values().stream().anyMatch(Standing::getJoined);
        boolean mayHearMore = listening && (noHistory() || alone());
        return excused || (waitingFor().isEmpty() && !historyMissing && !mayHearMore && !damagedAndAlone());
    }

    /** Nobody else votes, as far as the answers know. But the group may have grown since this disk was current. */
    public boolean alone() {
        return rosters().allMatch(roster -> roster.getVotersList().equals(List.of(self)));
    }

    /** All known members have answered, but are a minority of the wanted. All their disks may be from before a growth. */
    private boolean tooFew() {
        return unanswered(List.of()).isEmpty() && 2 * (answers.size() + forked.size()) <= wanted.size();
    }

    /** It would give out again what it has lost, and has no peer to fetch that from. */
    public boolean damagedAndAlone() {
        return lostEntries && alone();
    }

    /** A learner's log sets no floor: nothing was committed by its copy, and it could not stand to spread it. */
    public Outcome outcome() {
        int term = answers.values().stream().mapToInt(Standing::getTerm).max().orElseThrow();
        Position floor = rosters()
                .flatMap(this::answersOfVoters)
                .map(RestartRule::last)
                .max(Comparator.naturalOrder())
                .orElse(Position.START);
        boolean halfDamaged = rosters().anyMatch(roster -> 2 * damagedVoters(roster) == roster.getVotersCount());
        return new Outcome(term, floor, halfDamaged, mostAreDamaged());
    }

    /** The voters that cannot write, if only such have the floor. None of them can stand. */
    public List<Integer> stuckAhead() {
        Position floor = outcome().floor();
        List<Integer> ahead = rosters()
                .flatMap(roster -> roster.getVotersList().stream())
                .distinct()
                .filter(voter ->
                        answers.containsKey(voter) && last(answers.get(voter)).reaches(floor))
                .toList();
        return ahead.stream()
                        .allMatch(voter -> voter != self
                                && answers.getOrDefault(voter, Standing.getDefaultInstance())
                                        .getCannotWrite())
                ? ahead
                : List.of();
    }

    /** On a word for this disk, only the terms and rosters of those who cannot write still count. */
    public void passOverTheStuck() {
        answers.replaceAll((node, answer) -> node != self && answer.getCannotWrite()
                ? answer.toBuilder().clearLastTerm().clearLastIndex().build()
                : answer);
    }

    private static Position last(Standing answer) {
        return new Position(answer.getLastTerm(), answer.getLastIndex());
    }

    public boolean mostHaveAnswered() {
        return rosters().allMatch(roster -> 2 * answersOfVoters(roster).count() > roster.getVotersCount());
    }

    /** Then an entry that was committed may be on no disk. */
    private boolean mostAreDamaged() {
        return rosters().anyMatch(roster -> 2 * damagedVoters(roster) > roster.getVotersCount());
    }

    private long damagedVoters(Roster roster) {
        return answersOfVoters(roster).filter(Standing::getDamaged).count();
    }

    private Stream<Standing> answersOfVoters(Roster roster) {
        return roster.getVotersList().stream().flatMap(voter -> Stream.ofNullable(answers.get(voter)));
    }

    public boolean noHistory() {
        return answers.values().stream().allMatch(answer -> answer.getLastIndex() == 0);
    }

    /** The newest roster that anyone knows to be committed, and every later one that may yet be. */
    private Stream<Roster> rosters() {
        Roster committed = answers.values().stream()
                .map(Standing::getCommitted)
                .max(Comparator.comparingLong(Roster::getIndex))
                .orElseThrow();
        Stream<Roster> later = answers.values().stream()
                .map(Standing::getLatest)
                .filter(latest -> latest.getIndex() > committed.getIndex());
        return Stream.concat(Stream.of(committed), later);
    }

    private List<Integer> unanswered(List<Integer> besidesMembers) {
        return Stream.concat(rosters().flatMap(roster -> roster.getMembersList().stream()), besidesMembers.stream())
                .filter(node -> (!answers.containsKey(node) || namesOtherFounders(node)) && !forked.contains(node))
                .distinct()
                .sorted()
                .toList();
    }

    /** A group that has lost every log gets new founders, and one of these two has yet to learn that. */
    private boolean namesOtherFounders(int node) {
        return noHistory() && !foundersOf(node).equals(foundersOf(self));
    }

    private Set<Integer> foundersOf(int blank) {
        return Set.copyOf(
                Objects.requireNonNull(answers.get(blank)).getCommitted().getMembersList());
    }
}
