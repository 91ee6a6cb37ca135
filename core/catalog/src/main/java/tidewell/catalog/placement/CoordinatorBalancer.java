package tidewell.catalog.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.NodeCensus;
import tidewell.catalog.wire.NodeRow;
import tidewell.catalog.wire.PoolRow;

/** Takes coordinators off nodes that are about to go, and in calm times spreads them by load. */
public final class CoordinatorBalancer {
    /** A handover costs a fence wait, so none is made for balance until all has been well for this long. */
    public static final long CALM_MILLIS = 60_000;

    private static final long SPREAD_GAP_MILLIS = 10_000;

    /** A handover waits for the pool's next target, so it is given this long before it is asked for again. */
    private static final long RETRY_MILLIS = 5_000;

    private static final double MIN_GAIN = 0.05;
    private static final double CALM_ANSWERING_SHARE = 0.9;

    public record Order(String pool, int from, int to) {}

    private record Lead(PoolRow pool, int node) {}

    private final Map<String, Long> orderedAtMillis = new HashMap<>();
    private long nextSpreadMillis;

    public CoordinatorBalancer(long nowMillis) {
        nextSpreadMillis = nowMillis + CALM_MILLIS;
    }

    public List<Order> step(Directory directory, NodeCensus census) {
        var leads = directory.poolRows().stream()
                .flatMap(pool ->
                        census.coordinator(pool).map(report -> new Lead(pool, report.getCoordinator())).stream())
                .toList();
        var loads = new HashMap<Integer, Long>();
        leads.forEach(lead -> loads.merge(lead.node(), NodeLoads.weight(lead.pool()), Long::sum));
        orderedAtMillis.values().removeIf(at -> census.nowMillis() - at >= RETRY_MILLIS);

        var orders = new ArrayList<Order>();
        for (var lead : leads) {
            if (!fit(directory, lead.pool(), lead.node())
                    && !orderedAtMillis.containsKey(lead.pool().getSettings().getName())) {
                successor(lead, directory, census, loads)
                        .or(() -> stopgap(lead, census))
                        .ifPresent(to -> orders.add(order(lead, to, census, loads)));
            }
        }
        if (!orders.isEmpty() || !directory.poolRows().stream().allMatch(pool -> calm(pool, census))) {
            nextSpreadMillis = census.nowMillis() + CALM_MILLIS;
        } else if (census.nowMillis() >= nextSpreadMillis) {
            nextSpreadMillis = census.nowMillis() + SPREAD_GAP_MILLIS;
            spread(leads, directory, census, loads).ifPresent(orders::add);
        }
        return orders;
    }

    private Optional<Order> spread(List<Lead> leads, Directory directory, NodeCensus census, Map<Integer, Long> loads) {
        record Choice(Lead lead, int to, long gain) {}
        return leads.stream()
                .flatMap(lead -> successor(lead, directory, census, loads).stream()
                        .map(to -> new Choice(
                                lead,
                                to,
                                NodeLoads.gain(
                                        NodeLoads.weight(lead.pool()),
                                        loads.getOrDefault(lead.node(), 0L),
                                        loads.getOrDefault(to, 0L)))))
                .filter(choice -> choice.gain()
                        > MIN_GAIN * loads.getOrDefault(choice.lead().node(), 0L))
                .max(Comparator.comparingLong(Choice::gain))
                .map(choice -> order(choice.lead(), choice.to(), census, loads));
    }

    private Order order(Lead lead, int to, NodeCensus census, Map<Integer, Long> loads) {
        String pool = lead.pool().getSettings().getName();
        loads.merge(lead.node(), -NodeLoads.weight(lead.pool()), Long::sum);
        loads.merge(to, NodeLoads.weight(lead.pool()), Long::sum);
        orderedAtMillis.put(pool, census.nowMillis());
        return new Order(pool, lead.node(), to);
    }

    private static Optional<Integer> successor(
            Lead lead, Directory directory, NodeCensus census, Map<Integer, Long> loads) {
        return otherReadyVoters(lead, census)
                .filter(node -> fit(directory, lead.pool(), node))
                .min(Comparator.comparingLong(node -> loads.getOrDefault(node, 0L)));
    }

    /** A replica's move cannot end while it coordinates. So one that is to go later will do, if there is no better. */
    private static Optional<Integer> stopgap(Lead lead, NodeCensus census) {
        List<Integer> destined = NodeLoads.destined(lead.pool());
        return destined.contains(lead.node())
                ? Optional.empty()
                : otherReadyVoters(lead, census).filter(destined::contains).findFirst();
    }

    private static Stream<Integer> otherReadyVoters(Lead lead, NodeCensus census) {
        return census.coordinator(lead.pool()).orElseThrow().getVotersList().stream()
                .sorted(Comparator.comparingInt(lead.pool().getReplicasList()::indexOf))
                .filter(node -> node != lead.node() && census.ready(lead.pool(), node));
    }

    private static boolean fit(Directory directory, PoolRow pool, int node) {
        return NodeLoads.destined(pool).contains(node)
                && directory
                        .nodeRow(node)
                        .filter(row -> Directory.stays(row) && row.getState() != NodeRow.State.RESTING)
                        .isPresent();
    }

    private static boolean calm(PoolRow pool, NodeCensus census) {
        return !pool.hasMove()
                && pool.getReplicasList().stream().allMatch(node -> census.ready(pool, node))
                && census.coordinator(pool)
                        .filter(report -> report.getAnswering() == 0
                                || report.getAnswering() >= CALM_ANSWERING_SHARE * pool.getUnits())
                        .isPresent();
    }
}
