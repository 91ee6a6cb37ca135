package tidewell.drill.client;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidewell.common.InputException;
import tidewell.common.PoolRow;
import tidewell.drill.support.DrillFailure;
import tidewell.drill.support.Tasks;
import tidewell.drill.support.Timetable;
import tidewell.drill.support.WallClock;
import tidewell.scenario.PoolSplit;
import tidewell.scenario.Scenario;
import tidewell.web.NodeClient;

/** A scenario's pools on a cluster, wherever its nodes run. */
public final class RemoteCluster implements AutoCloseable {
    /** A few units are always in a random silence, and a scenario may have many more. */
    private static final double ENOUGH_ANSWERING = 0.95;

    private final Scenario scenario;
    private final List<NodeClient> nodes;
    private final ClusterWatch watch;
    private final Map<String, Long> unitsByPool;

    /** The nodes are in the order of their numbers, and are closed with this. */
    public RemoteCluster(Scenario scenario, List<NodeClient> nodes) {
        this.scenario = scenario;
        this.nodes = nodes;
        watch = new ClusterWatch(nodes);
        unitsByPool = scenario.fleet().stream()
                .collect(Collectors.groupingBy(unit -> unit.nameplate().pool(), Collectors.counting()));
    }

    public Enrolment enrolment() {
        return new Enrolment(scenario, nodes.getFirst(), unitsByPool);
    }

    /** What the desk does once time 0 is known: it loads the limits, and asks for each split at its time. */
    public void runDesk(Timetable times, Tasks tasks) {
        tasks.start(() -> atAnyNode(desk -> desk.loadLimits(times)));
        for (PoolSplit split : scenario.splits()) {
            tasks.start(() -> {
                WallClock.sleepUntil(times.at(Math.min(split.atSeconds(), times.endSeconds())));
                atAnyNode(desk -> desk.split(split));
            });
        }
    }

    /** The scenario may have stopped some. */
    private void atAnyNode(Consumer<Enrolment> request) {
        var refusals = new LinkedHashSet<String>();
        for (NodeClient node : nodes) {
            try {
                request.accept(new Enrolment(scenario, node, unitsByPool));
                return;
            } catch (InputException refusal) {
                refusals.add(String.valueOf(refusal.getMessage()));
            }
        }
        throw new DrillFailure("no node took the desk's change: " + String.join(" ", refusals));
    }

    /** The pools, and the shards of theirs that have been seen. */
    public List<String> groups() {
        return Stream.concat(pools().stream(), watch.shards().stream()).toList();
    }

    public List<NodeClient> nodes() {
        return nodes;
    }

    public ClusterWatch watch() {
        return watch;
    }

    public List<String> pools() {
        return scenario.pools().stream().map(PoolRow::name).toList();
    }

    // Each of these says what is still lacking, if anything is.

    public Optional<String> lackOfEnrolment() {
        return lack("are ready with all its units", view -> view.units() == unitsByPool.getOrDefault(view.pool(), 0L));
    }

    public Optional<String> lackOfAnsweringUnits() {
        return lack(
                groups(),
                scenario.replicas(),
                "hear enough units",
                view -> view.answering() >= (int) (ENOUGH_ANSWERING * view.units()));
    }

    public Optional<String> lackOfRest() {
        return lack("are at rest", RemoteCluster::atRest);
    }

    /** For a cluster in which a node may be dead for good: a minority that does not answer is not waited for. */
    public Optional<String> lackOfRestAmongLiving(List<String> pools) {
        return lack(pools, scenario.replicas() / 2 + 1, "are at rest", RemoteCluster::atRest);
    }

    private static boolean atRest(PoolView view) {
        return view.atRest() && view.unstoredUnits() == 0;
    }

    private Optional<String> lack(String state, Predicate<PoolView> test) {
        return lack(pools(), scenario.replicas(), state, test);
    }

    private Optional<String> lack(List<String> pools, int quorum, String state, Predicate<PoolView> test) {
        for (String pool : pools) {
            List<PoolView> views = watch.views(pool, watch.allNodes());
            long passed = views.stream().filter(PoolView::ready).filter(test).count();
            if (passed < Math.clamp(views.size(), quorum, scenario.replicas())) {
                return Optional.of("only %d of %s's %d replicas %s%s"
                        .formatted(passed, pool, scenario.replicas(), state, oneToALine(views)));
            }
        }
        return Optional.empty();
    }

    private static String oneToALine(List<PoolView> views) {
        return views.stream().map(view -> "\n    " + view).collect(Collectors.joining());
    }

    @Override
    public void close() {
        watch.close();
        nodes.forEach(NodeClient::close);
    }
}
