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
import tidewell.catalog.wire.Poll;
import tidewell.catalog.wire.PoolRow;

/** Takes coordinators off nodes that are about to go or stay starved, and in calm times spreads them by load. */
public final class CoordinatorBalancer {
    /** A handover costs a fence wait, so none is made for balance until its log has been well for this long. */
    public static final long CALM_MILLIS = 60_000;

    private static final long SPREAD_GAP_MILLIS = 10_000;

    /** A handover waits for the pool's next target, so it is given this long before it is asked for again. */
    private static final long RETRY_MILLIS = 5_000;

    /** Loads that are closer than this share of the heavier are even. It is also about what a node gives up at a time. */
    private static final double EVEN_WITHIN = 0.1;

    /** Longer than a takeover or a peer's catching up starves a node for. The next step waits as long, to see what the last has done. */
    private static final long STARVED_MILLIS = 8_000;

    /** Of its load, what a starved node gives up at a time. */
    private static final double RELIEF_SHARE = 0.3;

    private static final double CALM_ANSWERING_SHARE = 0.9;

    public record Order(String pool, int from, int to) {}

    private record Lead(PoolRow pool, int node) {
        String name() {
            return pool.getSettings().getName();
        }

        long weight() {
            return NodeLoads.weight(pool);
        }
    }

    private final Map<String, Long> orderedAtMillis = new HashMap<>();
    private final Map<String, Long> calmSinceMillis = new HashMap<>();
    private final Map<Integer, Long> starvedSinceMillis = new HashMap<>();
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
        leads.forEach(lead -> loads.merge(lead.node(), lead.weight(), Long::sum));
        orderedAtMillis.values().removeIf(at -> census.nowMillis() - at >= RETRY_MILLIS);

        var orders = new ArrayList<Order>();
        for (var lead : leads) {
            if (!fit(directory, lead.pool(), lead.node()) && !orderedAtMillis.containsKey(lead.name())) {
                successor(lead, directory, census, loads)
                        .or(() -> stopgap(lead, census))
                        .ifPresent(to -> orders.add(order(lead, to, census, loads)));
            }
        }
        for (int node : longStarved(census)) {
            orders.addAll(relieve(node, leads, directory, census, loads));
        }
        calmSinceMillis
                .keySet()
                .removeIf(name -> directory
                        .poolRow(name)
                        .filter(pool -> calm(pool, census))
                        .isEmpty());
        leads.stream()
                .filter(lead -> calm(lead.pool(), census))
                .forEach(lead -> calmSinceMillis.putIfAbsent(lead.name(), census.nowMillis()));
        if (!orders.isEmpty()) {
            nextSpreadMillis = census.nowMillis() + CALM_MILLIS;
        } else if (census.nowMillis() >= nextSpreadMillis) {
            nextSpreadMillis = census.nowMillis() + SPREAD_GAP_MILLIS;
            orders.addAll(spread(leads, directory, census, loads));
        }
        return orders;
    }

    private List<Integer> longStarved(NodeCensus census) {
        long nowMillis = census.nowMillis();
        var starved = census.polls().keySet().stream()
                .filter(node -> census.processor(node) == Poll.Processor.STARVED)
                .sorted()
                .toList();
        starvedSinceMillis.keySet().retainAll(starved);
        starved.forEach(node -> starvedSinceMillis.putIfAbsent(node, nowMillis));
        return starved.stream()
                .filter(node -> nowMillis - starvedSinceMillis.getOrDefault(node, nowMillis) >= STARVED_MILLIS)
                .toList();
    }

    /** A log that is more than a step by itself goes only if no smaller one can. */
    private List<Order> relieve(
            int node, List<Lead> leads, Directory directory, NodeCensus census, Map<Integer, Long> loads) {
        var movable = leads.stream()
                .filter(lead -> lead.node() == node && !orderedAtMillis.containsKey(lead.name()))
                .filter(lead -> !lead.pool().hasMove()
                        && helper(lead, directory, census, loads).isPresent())
                .sorted(Comparator.comparingLong(Lead::weight).reversed())
                .toList();
        long step = Math.round(RELIEF_SHARE * (double) loads.getOrDefault(node, 0L));
        long left = movable.isEmpty() ? 0 : Math.max(step, movable.getLast().weight());
        var orders = new ArrayList<Order>();
        for (Lead lead : movable) {
            if (lead.weight() <= left) {
                left -= lead.weight();
                orders.add(order(lead, helper(lead, directory, census, loads).orElseThrow(), census, loads));
                starvedSinceMillis.put(node, census.nowMillis());
            }
        }
        return orders;
    }

    /** Heavy logs go first, since each handover costs the same. Each lowers the sum of squared loads, so this ends. */
    private List<Order> spread(List<Lead> leads, Directory directory, NodeCensus census, Map<Integer, Long> loads) {
        var before = Map.copyOf(loads);
        var orders = new ArrayList<Order>();
        var settled = leads.stream()
                .filter(lead -> census.nowMillis() - calmSinceMillis.getOrDefault(lead.name(), census.nowMillis())
                        >= CALM_MILLIS)
                .sorted(Comparator.comparingLong(Lead::weight).reversed())
                .toList();
        for (Lead lead : settled) {
            long load = loads.getOrDefault(lead.node(), 0L);
            if (load > (1 - EVEN_WITHIN) * before.getOrDefault(lead.node(), 0L)) {
                helper(lead, directory, census, loads)
                        .filter(to -> isWorthIt(lead.weight(), load, loads.getOrDefault(to, 0L)))
                        .ifPresent(to -> orders.add(order(lead, to, census, loads)));
            }
        }
        return orders;
    }

    private static boolean isWorthIt(long weight, long fromLoad, long toLoad) {
        return toLoad < (1 - EVEN_WITHIN) * fromLoad
                && NodeLoads.gain(weight, fromLoad, toLoad) >= Math.min((double) weight, EVEN_WITHIN / 2 * fromLoad);
    }

    private Order order(Lead lead, int to, NodeCensus census, Map<Integer, Long> loads) {
        String pool = lead.name();
        loads.merge(lead.node(), -lead.weight(), Long::sum);
        loads.merge(to, lead.weight(), Long::sum);
        orderedAtMillis.put(pool, census.nowMillis());
        return new Order(pool, lead.node(), to);
    }

    private static Optional<Integer> successor(
            Lead lead, Directory directory, NodeCensus census, Map<Integer, Long> loads) {
        return otherReadyVoters(lead, census)
                .filter(node -> fit(directory, lead.pool(), node))
                .min(Comparator.comparingLong(node -> loads.getOrDefault(node, 0L)));
    }

    /** A successor that has processor time to spare. */
    private static Optional<Integer> helper(
            Lead lead, Directory directory, NodeCensus census, Map<Integer, Long> loads) {
        return otherReadyVoters(lead, census)
                .filter(node -> fit(directory, lead.pool(), node) && census.processor(node) == Poll.Processor.AT_EASE)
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
