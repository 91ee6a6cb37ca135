package tidewell.dispatch.shares;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Stream;
import tidewell.dispatch.wire.ShardNews;
import tidewell.dispatch.wire.ShardStatus;
import tidewell.planner.model.Aggregate;
import tidewell.planner.model.AggregateSum;
import tidewell.planner.model.Proof;
import tidewell.protocol.Pools;
import tidewell.protocol.Shards;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Shard;
import tidewell.protocol.log.Share;

/** All of a pool's shards, as one of its replicas knows them, and their sums. Every replica keeps one informed. */
public final class ShardTable {
    /** A shard's leader must stop within this time of losing its pool's majority. */
    public static final int LONGEST_GRANT_MILLIS = 3_000;

    /** A grant is up to half a second old by the time that it is renewed, and must still leave a window then. */
    public static final int SHORTEST_GRANT_MILLIS = 1_500;

    /** One comes about each second. */
    private static final int STATUS_HOLDS_MILLIS = 3_000;

    private final long processId;
    private final Map<Integer, ShardView> views = new TreeMap<>();
    private PoolSettings settings = PoolSettings.getDefaultInstance();
    private List<ShardView> steering = List.of();

    public ShardTable(long processId) {
        this.processId = processId;
    }

    /** The list comes from the log, so no coordinator can overlook a shard that an earlier one has given a share. */
    void list(PoolSettings next, long nowMillis) {
        settings = next;
        List<Shard> shards = next.getShardsList();
        List<Integer> owning = shards.stream()
                .filter(shard -> shard.getStage() == Shard.Stage.OWNING)
                .map(Shard::getNumber)
                .toList();
        shards.forEach(shard -> views.computeIfAbsent(shard.getNumber(), number -> new ShardView(number, nowMillis)));
        steering = owning.isEmpty()
                ? List.of()
                : Stream.concat(Stream.of(Shards.NONE), owning.stream())
                        .filter(number -> hasUnitsLeft(number, shards))
                        .map(number -> views.computeIfAbsent(number, _ -> new ShardView(number, nowMillis)))
                        .toList();
        steering.forEach(view -> view.keeps(keptPart(view.number, shards)));
    }

    boolean hasLostAnHeir(ShardView parent, long nowMillis) {
        return steering.stream()
                .filter(view -> view.number != Shards.NONE && view.hasHadAShare() && isLost(view, nowMillis))
                .anyMatch(view -> settings.getShards(view.number).getParent() == parent.number);
    }

    /** Shards take over in the order of the list, and the children of one log are of one size. */
    private static double keptPart(int number, List<Shard> shards) {
        long waiting = shards.stream()
                .filter(shard -> shard.getParent() == number && shard.getStage() == Shard.Stage.WAITING)
                .count();
        return shards.stream()
                .filter(shard -> shard.getStage() != Shard.Stage.OWNING)
                .findFirst()
                .filter(next -> next.getParent() == number && next.getStage() == Shard.Stage.WAITING)
                .map(_ -> (waiting - 1.0) / waiting)
                .orElse(1.0);
    }

    private static boolean hasUnitsLeft(int number, List<Shard> shards) {
        var children =
                shards.stream().filter(shard -> shard.getParent() == number).toList();
        return children.isEmpty() || children.stream().anyMatch(child -> child.getStage() != Shard.Stage.OWNING);
    }

    /** The logs that own units, the pool's own among them while it hands them over. Empty for a pool with one log. */
    List<ShardView> steering() {
        return steering;
    }

    /** The shards that have handed all their units on, and need a revision to store their late records under. */
    Stream<ShardView> spentAndAwaitingRevision() {
        return views.values().stream()
                .filter(view -> view.awaitsRevision() && !hasUnitsLeft(view.number, settings.getShardsList()));
    }

    Optional<ShardView> ownLog() {
        return steering.stream()
                .limit(1)
                .filter(view -> view.number == Shards.NONE)
                .findAny();
    }

    /** Says whether it is the first news of a term. */
    public boolean heard(int node, ShardNews news, long nowMillis) {
        ShardView view = views.get(news.getShard());
        if (view == null) {
            return false;
        }
        long termBefore = view.term();
        view.heard(node, news, processId, nowMillis);
        return view.term() > termBefore;
    }

    /** The node that last spoke as the shard's leader. */
    public Optional<Integer> leaderOf(int shard) {
        return Optional.ofNullable(views.get(shard)).map(ShardView::leader);
    }

    long termOf(int shard) {
        return Optional.ofNullable(views.get(shard)).map(ShardView::term).orElse(0L);
    }

    double leastBandWatts() {
        return Pools.bandWatts(settings, 0);
    }

    /** The window that the slowest shard's links need. */
    int grantMillis() {
        int wantedMillis = steering.stream()
                .mapToInt(view -> view.sums().getWantedFenceMs())
                .max()
                .orElse(0);
        return Math.clamp(Math.max(settings.getFenceMs(), wantedMillis), SHORTEST_GRANT_MILLIS, LONGEST_GRANT_MILLIS);
    }

    /** A silent shard may go on steering until its grant has run out, so only then may others take its share. */
    boolean isLost(ShardView view, long nowMillis) {
        return view.silentMillis(nowMillis) > Math.max(grantMillis(), view.lastGrantMillis());
    }

    void granted(long stamp, List<Share> shares, int grantMillis, long nowMillis) {
        shares.forEach(share -> Optional.ofNullable(views.get(share.getShard())).ifPresent(view -> {
            view.shared(stamp, share.getWatts());
            view.granted(grantMillis, nowMillis);
        }));
    }

    /** Revisions were committed whose shares are not known here. */
    void grantsMissed(long nowMillis) {
        views.values().forEach(view -> view.granted(view.lastGrantMillis(), nowMillis));
    }

    /** The sum of a shard's revision 0 of the epoch. Empty until it is known to be committed. */
    public OptionalLong allocatedAtStart(int shard, long epoch) {
        ShardView view = views.get(shard);
        return view == null ? OptionalLong.empty() : view.allocatedAtStart(epoch);
    }

    Proof proof(long nowMillis) {
        return steering.stream()
                .map(view -> view.proof(isLost(view, nowMillis), nowMillis))
                .reduce(Proof::plus)
                .orElse(Proof.NONE);
    }

    Aggregate aggregate(long nowMillis) {
        return steering.stream()
                .map(view -> isLost(view, nowMillis) ? view.runningDown(nowMillis) : view.aggregate(nowMillis))
                .reduce(Aggregates.NOTHING, AggregateSum::of);
    }

    /** When units were last between two logs, or their leader may not have heard them. No sum counts such units. */
    public long unaccountedMillis(long nowMillis) {
        if (settings.getShardsCount() == 0 && steering.isEmpty()) {
            return Long.MIN_VALUE;
        }
        boolean moving = settings.getShardsList().stream()
                .anyMatch(shard -> shard.getStage() != Shard.Stage.WAITING && shard.getStage() != Shard.Stage.OWNING);
        return moving
                ? nowMillis
                : Math.min(
                        nowMillis,
                        listed().mapToLong(ShardView::breakMillis).max().orElse(Long.MIN_VALUE));
    }

    long lostShards(long nowMillis) {
        return steering.stream().filter(view -> isLost(view, nowMillis)).count();
    }

    /** Those of the shards with logs of their own. */
    List<ShardStatus> statuses(long nowMillis) {
        var statuses = new ArrayList<ShardStatus>();
        for (ShardView view : steering) {
            view.status()
                    .map(last -> isLost(view, nowMillis) || view.statusAgeMillis(nowMillis) > STATUS_HOLDS_MILLIS
                            ? Statuses.lost(last, view.runDownWatts(nowMillis))
                            : Statuses.olderBy(last, view.statusAgeMillis(nowMillis)))
                    .or(() -> Optional.of(unheard()).filter(_ -> view.number != Shards.NONE))
                    .ifPresent(statuses::add);
        }
        return statuses;
    }

    /** Of a shard whose figures this process has never had. Its units may give anything, unread. */
    private ShardStatus unheard() {
        return ShardStatus.newBuilder().setUnreadW(settings.getSoldW()).build();
    }

    /** The version of the pool's definition that every one of its logs has, given that of its own. */
    public long enrolmentVersion(long ownVersion) {
        return listed().mapToLong(view ->
                        view.status().map(ShardStatus::getEnrolmentVersion).orElse(0L))
                .reduce(ownVersion, Math::min);
    }

    public int unstoredUnits() {
        return listed().flatMap(view -> view.status().stream())
                .mapToInt(ShardStatus::getUnstoredUnits)
                .sum();
    }

    private Stream<ShardView> listed() {
        return steering.stream().filter(view -> view.number != Shards.NONE);
    }
}
