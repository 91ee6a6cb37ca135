package tidewell.drill.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import tidewell.common.Folders;
import tidewell.drill.client.ClusterWatch;
import tidewell.drill.support.Describe;
import tidewell.drill.support.EventLog;
import tidewell.drill.support.Tasks;
import tidewell.drill.support.Timetable;
import tidewell.drill.support.WallClock;
import tidewell.scenario.Event;
import tidewell.scenario.NodeFault;
import tidewell.scenario.NodeSelector;
import tidewell.scenario.Seeds;

/** Fires a scenario's events on nodes. Each has a thread of its own, so that none is late for another's sake. */
public final class NodeEvents {
    /** Ahead by this much, a slow disk starts on time even on a busy machine. */
    private static final double SLOW_DISK_LEAD_SECONDS = 4;
    /** What a node needs of the processor is what it used for this long before it is held. */
    private static final double NEED_SECONDS = 10;

    private final LocalCluster cluster;
    private final ClusterWatch watch;
    private final Aim aim;
    private final Timetable times;
    private final EventLog log;
    private final Consumer<String> progress;

    public NodeEvents(
            LocalCluster cluster, ClusterWatch watch, Timetable times, EventLog log, Consumer<String> progress) {
        this.cluster = cluster;
        this.watch = watch;
        this.aim = new Aim(cluster, watch);
        this.times = times;
        this.log = log;
        this.progress = progress;
    }

    public void schedule(Tasks tasks) {
        List<Strike> strikes = new ArrayList<>();
        times.scenario().nodeEvents().forEach(event -> strikes.add(new Strike(strikes.size(), event)));
        strikes.forEach(strike -> tasks.start(strike::copyDisks));
        strikes.forEach(strike -> tasks.start(() -> strike.prepareSlowDisks(tasks)));
        strikes.forEach(strike -> tasks.start(strike::measureNeed));
        Map<Double, List<Strike>> byTime =
                strikes.stream().collect(Collectors.groupingBy(strike -> strike.event.atSeconds()));
        byTime.forEach((seconds, together) -> tasks.start(() -> fire(seconds, together, tasks)));
    }

    /** Events of one instant all take aim before any of them moves a coordinator. */
    private void fire(double seconds, List<Strike> together, Tasks tasks) throws InterruptedException {
        WallClock.sleepUntil(times.at(seconds));
        List<String> pools =
                together.stream().flatMap(strike -> strike.pool().stream()).toList();
        if (!pools.isEmpty()) {
            aim.survey(pools);
        }
        together.forEach(Strike::takeAim);
        together.forEach(strike -> tasks.start(() -> strike.run(tasks)));
    }

    /** One event, from its preparation to its end. */
    private final class Strike {
        private final int index;
        private final Event.OnNodes event;
        private final CountDownLatch disksCopied = new CountDownLatch(1);
        private final List<String> notes = new ArrayList<>();
        private final CompletableFuture<List<Throttle>> throttles = new CompletableFuture<>();
        private List<Integer> hit = List.of();

        Strike(int index, Event.OnNodes event) {
            this.index = index;
            this.event = event;
            notes.add(Describe.variant(event.fault()));
        }

        Optional<String> pool() {
            return event.node() instanceof NodeSelector.CoordinatorOf(String pool)
                    ? Optional.of(pool)
                    : Optional.empty();
        }

        /** Copies the disk of every node that the event may hit. A time before the drill gives the earliest copy. */
        void copyDisks() throws IOException, InterruptedException {
            try {
                if (event.fault() instanceof NodeFault.Kill kill && kill.disk() == NodeFault.Disk.OLD) {
                    WallClock.sleepUntil(times.at(event.atSeconds() - kill.ageSeconds()));
                    for (int node : candidates()) {
                        cluster.nodes().get(node).copyDisk(copies().resolve("node" + node));
                    }
                }
            } finally {
                disksCopied.countDown();
            }
        }

        void prepareSlowDisks(Tasks tasks) throws InterruptedException {
            if (event.fault() instanceof NodeFault.SlowDisk) {
                WallClock.sleepUntil(times.at(event.atSeconds() - SLOW_DISK_LEAD_SECONDS));
                candidates().forEach(node -> tasks.start(cluster.nodes().get(node)::prepareSlowDisk));
            }
        }

        void measureNeed() throws InterruptedException {
            if (event.fault() instanceof NodeFault.SlowCpu) {
                WallClock.sleepUntil(times.at(event.atSeconds() - NEED_SECONDS));
                throttles.complete(cluster.nodes().stream().map(Throttle::new).toList());
            }
        }

        private List<Integer> candidates() {
            return switch (event.node()) {
                case NodeSelector.Numbered numbered -> numbered.nodes();
                case NodeSelector.CoordinatorOf coordinator -> watch.replicas(coordinator.pool());
            };
        }

        private Path copies() {
            return cluster.disks().resolve("before-event" + index);
        }

        void takeAim() {
            hit = pool().map(pool -> List.of(coordinatorOrStandIn(pool))).orElseGet(this::candidates);
        }

        private int coordinatorOrStandIn(String pool) {
            Optional<Integer> coordinator = aim.coordinator(pool);
            notes.add(coordinator.isPresent() ? "coordinator of " + pool : pool + " had no coordinator");
            return coordinator.orElseGet(() -> aim.standIn(pool));
        }

        /** The logged span lies within the true one, since the checker takes the fault for certain during it. */
        void run(Tasks tasks) throws IOException, InterruptedException {
            begin();
            long startMicros = WallClock.nowMicros();
            progress.accept("%s node %s%s%s"
                    .formatted(
                            event.action(),
                            hit.stream().map(String::valueOf).collect(Collectors.joining(" ")),
                            Describe.length(event),
                            detail().isEmpty() ? "" : " (" + detail() + ")"));
            try {
                if (event.fault() instanceof NodeFault.Kill kill) {
                    changeDisks(kill.disk());
                }
                long untilMicros = times.endMicros(event, startMicros - times.startMicros(event));
                if (event.fault() instanceof NodeFault.SlowCpu(double share)) {
                    hit.forEach(
                            node -> tasks.start(() -> throttles.join().get(node).hold(share, untilMicros)));
                }
                WallClock.sleepUntil(untilMicros);
            } finally {
                long endMicros = WallClock.nowMicros();
                end();
                hit.forEach(
                        node -> log.onNode(event.action(), node, pool().orElse(""), startMicros, endMicros, detail()));
            }
        }

        private String detail() {
            return notes.stream().filter(note -> !note.isEmpty()).collect(Collectors.joining("; "));
        }

        private void begin() throws IOException {
            switch (event.fault()) {
                case NodeFault.Partition partition -> cluster.cut(cutOf(partition));
                case NodeFault.Lag lag -> cluster.slow(slowLinksOf(lag));
                case NodeFault.Kill _ -> forEachHit(LocalNode::kill);
                case NodeFault.Pause _ -> forEachHit(LocalNode::pause);
                case NodeFault.FullDisk _ -> forEachHit(LocalNode::fillDisk);
                case NodeFault.SlowCpu _ ->
                    hit.forEach(node -> notes.add(throttles.join().get(node).measure()));
                case NodeFault.SlowDisk slow -> forEachHit(node -> node.slowDisk(slow.syncMs()));
            }
        }

        private void end() throws IOException {
            switch (event.fault()) {
                case NodeFault.Partition partition -> cluster.mend(cutOf(partition));
                case NodeFault.Lag lag -> cluster.mend(slowLinksOf(lag));
                case NodeFault.Kill _ -> forEachHit(LocalNode::restart);
                case NodeFault.Pause _ -> forEachHit(LocalNode::resume);
                case NodeFault.FullDisk _ -> forEachHit(LocalNode::freeDisk);
                case NodeFault.SlowCpu _ -> {} // Each throttle ends by itself.
                case NodeFault.SlowDisk _ -> forEachHit(node -> node.slowDisk(0));
            }
        }

        private SlowLinks slowLinksOf(NodeFault.Lag lag) {
            return new SlowLinks(Set.copyOf(hit), Math.round(lag.delayMillis() * 1e6));
        }

        private Cut cutOf(NodeFault.Partition partition) {
            return new Cut(Set.copyOf(hit), partition.oneWay(), partition.clients() == NodeFault.Clients.CUT);
        }

        private void changeDisks(NodeFault.Disk disk) throws IOException, InterruptedException {
            disksCopied.await();
            var random = new SplittableRandom(Seeds.derive(times.scenario().seed(), "disk " + index));
            forEachHit(node -> node.alterDisk(data -> {
                switch (disk) {
                    case KEPT -> {}
                    case EMPTY -> Folders.delete(data);
                    case OLD -> {
                        Folders.delete(data);
                        Files.move(copies().resolve("node" + node.id()), data);
                    }
                    case TORN -> notes.add(Disks.tear(data, random));
                    case FLIPPED -> notes.add(Disks.flip(data, random));
                }
            }));
            Folders.delete(copies());
        }

        private void forEachHit(Step<LocalNode> step) throws IOException {
            for (int node : hit) {
                step.apply(cluster.nodes().get(node));
            }
        }
    }
}
