package tidewell.drill.campaign;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tidewell.checker.Rules;
import tidewell.scenario.Recipe;
import tidewell.scenario.Seeds;

/**
 * Draws one run's faults from a seed. They come in episodes, with time between them for the cluster to repair itself,
 * since the promises assume that only a minority has lost its state at any time.
 */
public final class Plot {
    private static final int POOLS = 12;
    private static final double REST_SECONDS = 6;
    /** A restarted node has a JVM to start and logs to catch up on. */
    private static final double REST_AFTER_RESTART_SECONDS = 9;

    private static final List<String> CUTS =
            List.of("", ", one_way: true", ", clients: cut", ", one_way: true, clients: cut");

    /** Every run has each of these once, in random order, unless it is told which to have. */
    public enum Episode {
        KILL,
        PAUSE,
        /** About as long as an election timeout, so the coordinator may wake just as it is replaced. */
        STUTTER,
        PARTITION,
        ONE_WAY_PARTITION,
        PARTITION_FROM_CLIENTS,
        /** As many nodes at once as a pool can spare. */
        MINORITY_LOST,
        /** The successor, or a replica that could become it, is hit in the middle of a failover. */
        SECOND_FAULT,
        EMPTY_DISK,
        OLD_DISK,
        TORN_WRITE,
        FLIPPED_BIT,
        SLOW_DISK,
        /** Every commit is slow, since no majority has a quick disk. */
        EVERY_DISK_SLOW,
        FULL_DISK,
        EVERY_DISK_IN_TURN,
        CLUSTER_RESTART,
        MAJORITY_LOST
    }

    private final long seed;
    private final int nodes;
    private final Random random;
    private final List<String> events = new ArrayList<>();
    private double nowSeconds = Rules.WARM_UP_SECONDS + 2;
    private double calmFromSeconds;

    /** Every node replicates every pool, so that each fault tests them all. */
    public Plot(long seed, int replicas, List<Episode> episodes) {
        this.seed = seed;
        nodes = replicas;
        random = new Random(Seeds.mix(seed));
        var order = new ArrayList<>(episodes);
        Collections.shuffle(order, random);
        for (Episode episode : order) {
            add(episode);
            rest();
        }
    }

    public Recipe recipe() {
        return Recipe.parse("events:\n" + String.join("\n", events))
                .with("name", "campaign-" + seed)
                .with("seed", seed)
                .with("pools", POOLS)
                .with("nodes", nodes)
                .with("replicas", nodes)
                .with("duration_s", (long) nowSeconds);
    }

    private void add(Episode episode) {
        switch (episode) {
            case KILL -> fault("kill", anyCoordinator(), between(2, 5));
            case PAUSE -> fault("pause", anyCoordinator(), between(2, 10));
            case STUTTER -> fault("pause", anyCoordinator(), between(0.2, 1.8));
            case PARTITION -> fault("partition", anyCoordinator(), between(3, 7));
            case ONE_WAY_PARTITION -> fault("partition" + CUTS.get(1), anyCoordinator(), between(3, 7));
            case PARTITION_FROM_CLIENTS ->
                fault("partition" + CUTS.get(2 + random.nextInt(2)), anyCoordinator(), between(3, 7));
            case MINORITY_LOST -> fault(anyAction(), someNodes(nodes / 2).toString(), between(3, 6));
            case SECOND_FAULT -> secondFault();
            case EMPTY_DISK -> fault("kill, disk: empty", anyCoordinator(), between(2, 4));
            case OLD_DISK -> fault("kill, disk: old, age_s: " + random.nextInt(1, 12), anyCoordinator(), between(2, 4));
            case TORN_WRITE -> fault("kill, disk: torn", anyCoordinator(), between(2, 4));
            case FLIPPED_BIT -> fault("kill, disk: flipped", anyCoordinator(), between(2, 4));
            case SLOW_DISK ->
                fault("slow_disk, sync_ms: " + random.nextInt(200, 3_000), anyCoordinator(), between(6, 12));
            case EVERY_DISK_SLOW ->
                fault(
                        "slow_disk, sync_ms: " + random.nextInt(30, 200),
                        someNodes(nodes).toString(),
                        between(6, 10));
            case FULL_DISK -> fault("full_disk", anyCoordinator(), between(4, 12));
            case EVERY_DISK_IN_TURN -> everyDiskInTurn();
            case CLUSTER_RESTART -> fault("kill", someNodes(nodes).toString(), between(0.5, 3));
            case MAJORITY_LOST -> majorityLost();
        }
    }

    private void secondFault() {
        String coordinator = anyCoordinator();
        fault(anyAction(), coordinator, between(4, 6));
        nowSeconds += between(0.3, 1.5);
        fault(anyAction(), coordinator, between(1, 4));
    }

    private void everyDiskInTurn() {
        for (int node : someNodes(nodes)) {
            rest();
            fault("kill, disk: empty", Integer.toString(node), between(2, 3));
        }
    }

    /** Each node is hit by itself, since a majority on one side of a cut would go on working. */
    private void majorityLost() {
        double seconds = between(3, 6);
        someNodes(nodes / 2 + 1).forEach(node -> fault(anyAction(), node.toString(), seconds));
    }

    private void fault(String action, String node, double seconds) {
        events.add(String.format(
                Locale.ROOT, "  - {at_s: %.2f, do: %s, node: %s, for_s: %.2f}", nowSeconds, action, node, seconds));
        double rest = action.startsWith("kill") ? REST_AFTER_RESTART_SECONDS : REST_SECONDS;
        calmFromSeconds = Math.max(calmFromSeconds, nowSeconds + seconds + rest);
    }

    /** The random part puts faults at every phase of the targets' cycle. */
    private void rest() {
        nowSeconds = Math.max(nowSeconds, calmFromSeconds + random.nextDouble());
    }

    private String anyAction() {
        return List.of("kill", "pause", "partition" + CUTS.get(random.nextInt(CUTS.size())))
                .get(random.nextInt(3));
    }

    private String anyCoordinator() {
        return String.format(Locale.ROOT, "{coordinator_of: p%02d}", 1 + random.nextInt(POOLS));
    }

    private List<Integer> someNodes(int count) {
        List<Integer> all = IntStream.range(0, nodes).boxed().collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(all, random);
        return all.subList(0, count);
    }

    private double between(double low, double high) {
        return random.nextDouble(low, high);
    }
}
