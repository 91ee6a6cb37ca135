package tidewell.catalog.hosting;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.ShardTree;
import tidewell.catalog.placement.ShardHandover;
import tidewell.catalog.placement.ShardSplitter;
import tidewell.catalog.sync.CatalogSender;
import tidewell.catalog.wire.Envelope;
import tidewell.catalog.wire.HandoverStep;
import tidewell.catalog.wire.PoolRow;
import tidewell.protocol.Clock;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Shard;

/**
 * Finishes a {@link ShardHandover} that the catalog has begun and does not go on with, since no log steers its units meanwhile.
 *
 * <p>The parent's log is the one judge of the epoch that parts the two records. Its leader proposes the next stage to it,
 * and nodes act only on what it has committed. The catalog follows when it is back. See journal/decisions/unaided-handover.md.
 */
public final class UnaidedHandovers {
    /** A catalog that works has taken its step by this long after it was due. */
    private static final long GRACE_MILLIS = 6_000;

    private static final long TELL_EVERY_MILLIS = 1_000;

    private static final class Watch {
        final ShardHandover handover = new ShardHandover();
        Shard listed;
        long overdueMillis;
        long tellMillis = Long.MIN_VALUE;

        /** Its parent has committed at least this much. */
        @Nullable
        Shard reached;

        /** For the parent's log alone, which may commit another in its place. */
        @Nullable
        Shard proposed;

        Watch(Shard listed, long nowMillis) {
            this.listed = listed;
            overdueMillis = nowMillis + ShardHandover.leastMillis(listed) + GRACE_MILLIS;
        }

        /** It overrules a closing that the catalog has proposed with another epoch. */
        boolean isAhead() {
            return reached != null && overrules(reached, listed);
        }
    }

    private record Amended(Directory listed, Map<String, Shard> steps, Directory inForce) {}

    private final int self;
    private final Clock clock;
    private final CatalogSender sender;
    private final PoolHost host;
    private final Map<String, Watch> watchByPool = new TreeMap<>();
    private Directory directory = Directory.founding(List.of());
    private volatile Map<String, Shard> stepByPool = Map.of();
    private volatile @Nullable Amended amended;

    public UnaidedHandovers(int self, Clock clock, CatalogSender sender, PoolHost host) {
        this.self = self;
        this.clock = clock;
        this.sender = sender;
        this.host = host;
    }

    void follow(Directory next) {
        directory = next;
        var former = new TreeMap<>(watchByPool);
        watchByPool.clear();
        for (PoolRow row : next.poolRows()) {
            String pool = row.getSettings().getName();
            ShardHandover.begun(new ShardTree(row))
                    .ifPresent(listed -> watchByPool.put(pool, continued(former.get(pool), listed)));
        }
        publish();
    }

    private Watch continued(@Nullable Watch known, Shard listed) {
        if (known == null || !Shards.areSame(known.listed, listed)) {
            return new Watch(listed, clock.nowMillis());
        }
        boolean moved = !listed.equals(known.listed);
        known.listed = listed;
        return moved && !known.isAhead() ? new Watch(listed, clock.nowMillis()) : known;
    }

    /** Says whether a placement or a definition may have changed. */
    public boolean tick() {
        if (watchByPool.isEmpty()) {
            return false;
        }
        List<ReplicaView> views = host.replicas();
        boolean proposes = false;
        for (var entry : watchByPool.entrySet()) {
            String pool = entry.getKey();
            proposes |= step(
                    directory.poolRow(pool).orElseThrow(),
                    entry.getValue(),
                    views.stream()
                            .filter(view -> Shards.poolOf(view.pool()).equals(pool))
                            .filter(view -> !view.lost() && !view.disputesDefinition())
                            .toList());
        }
        return publish() || proposes;
    }

    /** Says whether it has a new proposal. */
    private boolean step(PoolRow row, Watch watch, List<ReplicaView> views) {
        String pool = row.getSettings().getName();
        Shard listed = watch.listed;
        Optional<ReplicaView> parent = viewOf(Shards.group(pool, listed.getParent()), views);
        // The first entry of an enrolment has its settings, and only the last has retired all the units.
        Optional<Shard> committed = parent.flatMap(view -> Shards.entryOf(listed, view.settings())
                .filter(logged -> Shards.isClosed(logged) || view.enrolmentVersion() >= row.getSplitVersion()));
        Optional<Shard> next = committed
                .filter(logged -> logged.getStage() != Shard.Stage.WAITING && !Shards.isClosed(logged))
                .flatMap(logged -> watch.handover.next(
                        new ShardTree(row).with(logged),
                        number -> parent.filter(_ -> number == listed.getParent())
                                .filter(view -> view.ready() && view.coordinator() == self)
                                .map(ReplicaView::epoch),
                        clock.nowMillis()))
                .filter(step -> ShardSplitter.mayReach(step, new ShardTree(row), parent.flatMap(ReplicaView::loads)));
        if (clock.nowMillis() < watch.overdueMillis) {
            return false;
        }
        List<Shard> shown =
                Stream.concat(committed.stream(), owning(pool, watch, views)).toList();
        shown.forEach(shard -> note(watch, shard));
        if (!shown.isEmpty()) {
            tell(row, watch);
        }
        if (next.isPresent() && (watch.proposed == null || Shards.isFurther(next.get(), watch.proposed))) {
            watch.proposed = next.get();
            return true;
        }
        return false;
    }

    /** As for the catalog, the parent must have closed, and the pool's own log must know that the shard waits no more. */
    private static Stream<Shard> owning(String pool, Watch watch, List<ReplicaView> views) {
        boolean knownToPool = viewOf(pool, views)
                .flatMap(view -> Shards.entryOf(watch.listed, view.settings()))
                .filter(logged -> logged.getStage() != Shard.Stage.WAITING)
                .isPresent();
        return Stream.concat(
                Stream.ofNullable(watch.reached)
                        .filter(reached -> knownToPool && Shards.isClosed(reached))
                        .map(closed ->
                                closed.toBuilder().setStage(Shard.Stage.OWNING).build()),
                views.stream()
                        .flatMap(view -> Shards.entryOf(watch.listed, view.settings()).stream())
                        .filter(logged -> logged.getStage() == Shard.Stage.OWNING));
    }

    private static Optional<ReplicaView> viewOf(String log, List<ReplicaView> views) {
        return views.stream().filter(view -> view.pool().equals(log)).findAny();
    }

    private static void note(Watch watch, Shard reached) {
        if (watch.reached == null || Shards.isFurther(reached, watch.reached)) {
            watch.reached = reached;
            watch.tellMillis = Long.MIN_VALUE;
        }
    }

    private void tell(PoolRow row, Watch watch) {
        if (watch.reached == null || clock.nowMillis() < watch.tellMillis) {
            return;
        }
        watch.tellMillis = clock.nowMillis() + TELL_EVERY_MILLIS;
        var step =
                HandoverStep.newBuilder().setPool(row.getSettings().getName()).setShard(watch.reached);
        directory
                .logsOf(row)
                .flatMap(log -> Directory.hosts(log).stream())
                .distinct()
                .filter(node -> node != self)
                .forEach(node -> sender.send(node, Envelope.newBuilder().setHandoverStep(step)));
    }

    /** The next tick acts on it. */
    public void heard(HandoverStep step) {
        Watch watch = watchByPool.get(step.getPool());
        if (watch != null && Shards.areSame(watch.listed, step.getShard())) {
            note(watch, step.getShard());
            watch.overdueMillis = watch.isAhead() || step.getShard().equals(watch.listed)
                    ? Math.min(watch.overdueMillis, clock.nowMillis())
                    : watch.overdueMillis;
        }
    }

    /** Says whether they have changed. */
    private boolean publish() {
        var steps = new TreeMap<String, Shard>();
        watchByPool.forEach((pool, watch) -> {
            if (watch.reached != null && watch.isAhead()) {
                steps.put(pool, watch.reached);
            }
        });
        boolean changed = !steps.equals(stepByPool);
        if (changed) {
            stepByPool = steps;
        }
        return changed;
    }

    /** A copy of the directory, with the steps that it lacks. It must never be stored or sent. Any thread may ask. */
    @SuppressWarnings("ReferenceEquality")
    public Directory inForce(Directory listed) {
        Map<String, Shard> steps = stepByPool;
        if (steps.isEmpty()) {
            return listed;
        }
        Amended last = amended;
        if (last == null || last.listed() != listed || last.steps() != steps) {
            Directory inForce = listed;
            for (var step : steps.entrySet()) {
                inForce = amend(inForce, step.getKey(), step.getValue());
            }
            last = amended = new Amended(listed, steps, inForce);
        }
        return last.inForce();
    }

    /** The same, as this log is to be defined. */
    Directory forLog(String log, Directory listed) {
        Directory inForce = inForce(listed);
        String pool = Shards.poolOf(log);
        Watch watch = watchByPool.get(pool);
        Shard proposed = watch == null ? null : watch.proposed;
        if (proposed == null) {
            return inForce;
        }
        boolean open = proposed.getParent() == Shards.numberOf(log)
                && inForce.poolRow(pool)
                        .flatMap(row -> Shards.entryOf(proposed, row.getSettings()))
                        .filter(known -> Shards.isFurther(proposed, known))
                        .isPresent();
        return open ? amend(inForce, pool, proposed) : inForce;
    }

    private static Directory amend(Directory directory, String pool, Shard step) {
        return directory
                .poolRow(pool)
                .filter(row -> ShardHandover.begun(new ShardTree(row))
                        .filter(listed -> Shards.areSame(listed, step) && overrules(step, listed))
                        .isPresent())
                .map(row -> directory.amended(row, step))
                .orElse(directory);
    }

    private static boolean overrules(Shard step, Shard listed) {
        return !step.equals(listed) && !Shards.isFurther(listed, step);
    }
}
