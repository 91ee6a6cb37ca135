package tidewell.node.oncall;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import tidewell.catalog.directory.NodeAddress;
import tidewell.catalog.directory.Placement;
import tidewell.common.Words;
import tidewell.desk.fleet.OrderJson;
import tidewell.dispatch.status.Attention;
import tidewell.dispatch.status.PoolFinding.Cause;
import tidewell.planner.model.Figures;
import tidewell.protocol.LogIds;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Shard;

/** Works out from the nodes' own words what is wrong with the cluster. */
final class ClusterDiagnosis {
    private record Seen(int node, PoolView view) {}

    private final List<Finding> found = new ArrayList<>();
    private final Map<String, List<Seen>> seenByPool = new TreeMap<>();

    private ClusterDiagnosis(Collection<NodeStatus> answers) {
        answers.forEach(status -> Stream.concat(status.pools().stream(), status.shards().stream())
                .forEach(view -> seenByPool
                        .computeIfAbsent(view.pool(), _ -> new ArrayList<>())
                        .add(new Seen(status.node(), view))));
    }

    /** {@code answers} holds the nodes that answered, {@code asker} among them. */
    static Overview of(
            NodeStatus asker,
            boolean catalogUp,
            List<NodeAddress> nodes,
            List<Placement> pools,
            Map<Integer, NodeStatus> answers) {
        var diagnosis = new ClusterDiagnosis(answers.values());
        List<PoolView> views = pools.stream()
                .flatMap(pool -> diagnosis.checkPool(pool).stream())
                .toList();
        var members = new ArrayList<Overview.Member>();
        for (NodeAddress node : nodes) {
            members.add(diagnosis.checkNode(node, Optional.ofNullable(answers.get(node.id())), pools, views));
        }
        if (!catalogUp) {
            diagnosis.found.add(Finding.warning(
                    "the catalog has no leader, so units, pools and nodes cannot be changed",
                    "Dispatch does not depend on it. Bring back the nodes that are down."));
        }
        diagnosis.found.addAll(new SiteRoom(pools).check(nodes, answers));
        // Last, since there can be enough of these to push a dead node off the screen.
        List<PoolView> ofPools =
                views.stream().filter(view -> !Shards.isShard(view.pool())).toList();
        diagnosis.checkMakers(ofPools);
        return new Overview(
                asker.node(),
                asker.wallUs(),
                Finding.merge(diagnosis.found.stream().filter(finding -> !finding.isAdvice())),
                Finding.merge(diagnosis.found.stream().filter(Finding::isAdvice)),
                members,
                ofPools);
    }

    private Overview.Member checkNode(
            NodeAddress node, Optional<NodeStatus> status, List<Placement> pools, List<PoolView> views) {
        status.ifPresentOrElse(
                answer -> found.addAll(answer.findings()),
                () -> found.add(Finding.warning(
                        "node " + node.id() + " (" + node.peer() + ") does not answer",
                        "Start it, or mend the network to it. If its machine is lost, replace it.")));
        return new Overview.Member(
                node.id(),
                node.http(),
                (int) pools.stream()
                        .filter(pool -> pool.replicas().contains(node.id()))
                        .count(),
                (int) views.stream()
                        .filter(view -> view.ready() && view.coordinator() == node.id())
                        .count(),
                status.map(answer -> answer.with(List.of(), List.of())).orElse(null));
    }

    private Optional<PoolView> checkPool(Placement pool) {
        List<Seen> seen = seenByPool.getOrDefault(pool.pool(), List.of());
        Optional<PoolView> best = seen.stream()
                .max(Comparator.comparing((Seen it) -> it.view().ready())
                        .thenComparing(it -> !it.view().conditions().isEmpty())
                        .thenComparingLong(it -> it.view().token())
                        .thenComparing(it -> it.view().coordinator() == it.node())
                        .thenComparingLong(it -> it.view().epoch()))
                .map(Seen::view);
        long ready = seen.stream().filter(it -> it.view().ready()).count();
        if (ready == 0 && LogIds.isAwaited(pool.settings())) {
            found.add(new Finding(
                    pool.settings().getShard().getStage() == Shard.Stage.WAITING ? Finding.WARNING : Finding.CRITICAL,
                    "a new log starts only once all of nodes " + Text.list(pool.replicas())
                            + " run, and the catalog has noted it",
                    "That takes seconds. If this lasts, start the nodes that are down, or take them out with `tidewell nodes remove`.",
                    List.of(pool.pool())));
            return best;
        }
        if (ready == 0) {
            found.add(Finding.critical(
                    pool.settings().hasShard()
                            ? "no leader, so the other shards must cover for it"
                            : "no coordinator, so targets are refused",
                    "A failover takes 2 s. If this lasts, a majority of the replicas is down, cut off or cannot write: bring them back.",
                    pool.pool()));
            return best;
        }
        if (ready < pool.replicas().size() && ready <= pool.replicas().size() / 2 + 1) {
            found.add(Finding.warning(
                    "one more failed replica would stop dispatch",
                    "Restart no other node until the missing replica is back.",
                    pool.pool()));
        } else if (ready < seen.size()) {
            found.add(Finding.warning(
                    "a replica is not ready",
                    "It is starting, behind or cut off. The list of nodes shows where.",
                    pool.pool()));
        }
        if (Shards.isBeingSplit(pool.settings())) {
            found.add(Finding.warning(
                    "a split is under way, and units on their way to a shard are neither steered nor counted as answering",
                    "It takes about 35 s for each new shard. If it lasts longer, see that all nodes run.",
                    pool.pool()));
        }
        best.filter(_ -> !pool.settings().hasShard()).ifPresent(this::checkDelivery);
        return best;
    }

    private void checkDelivery(PoolView view) {
        for (PoolView.Judged finding : view.findings()) {
            found.add(new Finding(
                            finding.severity(),
                            problem(finding, view),
                            finding.known().action(),
                            List.of(view.pool()))
                    .lacking(finding.kw()));
        }
        checkLimits(view);
        checkReceipts(view);
        checkTimers(view);
    }

    /** The first unit that has this trouble, in words. */
    private static Optional<String> unitsWith(Figures.Trouble trouble, PoolView view) {
        List<String> units = view.suspects().stream()
                .filter(suspect -> suspect.trouble().equals(Words.of(trouble)))
                .map(PoolView.Suspect::unit)
                .toList();
        return units.stream().findFirst().map(first -> "unit " + first + (units.size() > 1 ? " and others" : ""));
    }

    private void checkTimers(PoolView view) {
        unitsWith(Figures.Trouble.SETPOINT_KEPT, view)
                .filter(_ -> view.alarmFinding().isPresent())
                .ifPresent(units -> found.add(Finding.warning(
                        "a setpoint may have outlived its agent on " + units,
                        "`tidewell troubles` lists them. Start their agents again. If revert_ms is never, only that ends"
                                + " the doubt, or releasing the inverter by hand and retiring the unit.",
                        view.pool())));
        unitsWith(Figures.Trouble.NEVER_REVERTS, view)
                .ifPresent(units -> found.add(Finding.advice(
                        "no load is given to " + units + ", whose revert_ms is never: it could outlive the agent",
                        "`tidewell troubles` lists them. Set each inverter's timer and state it, or allow such load"
                                + " with `tidewell pools set " + view.pool() + " unfenced_kw=KW`.",
                        view.pool())));
    }

    private void checkReceipts(PoolView view) {
        unitsWith(Figures.Trouble.RECORDS_PILE_UP, view)
                .ifPresent(units -> found.add(Finding.warning(
                        "records pile up on " + units
                                + ", though the oldest are stored. A unit that is full refuses commands",
                        "`tidewell troubles` lists them. Behind a bridge after a restore, upgrade agents of 0.5.0 or earlier,"
                                + " and keep their journals. Otherwise see that receipts reach them.",
                        view.pool())));
    }

    private static String problem(PoolView.Judged finding, PoolView view) {
        OrderJson order = view.order();
        if (order != null && (finding.known() == Cause.STOPPED || finding.known() == Cause.MANUAL)) {
            // Without the order's number and time, all the pools that were stopped together are listed once.
            return "the operator's targets are refused, since the pool is " + order.state() + ", by an order of "
                    + order.by() + (order.reason().isEmpty() ? "" : ": " + order.reason());
        }
        return finding.known().problem()
                + (finding.origin().isEmpty() ? "" : ", with units of " + finding.origin() + " silent");
    }

    private void checkLimits(PoolView view) {
        List<String> areas = Stream.of(view.up(), view.down())
                .filter(way -> !way.covered())
                .flatMap(way -> way.limitedAreas().stream())
                .distinct()
                .sorted()
                .toList();
        if (!areas.isEmpty()) {
            found.add(Finding.advice(
                    "the grid's limits keep back power that the reserve needs, most of it in "
                            + String.join(", ", areas),
                    "Sell less while they last, or enrol units elsewhere.",
                    view.pool()));
        }
    }

    private void checkMakers(List<PoolView> views) {
        Map<String, Figures.Maker> makers = new TreeMap<>();
        Stream<Figures.Maker> shares = views.stream().filter(PoolView::ready).flatMap(view -> view.makers().stream());
        shares.forEach(share -> makers.merge(share.name(), share, Figures.Maker::plus));
        for (Figures.Maker maker : makers.values()) {
            int units = maker.answering() + maker.silent();
            String ofAll = " of the " + units + " units of maker " + maker.name();
            if (Attention.hasOutage(maker)) {
                found.add(Finding.warning(
                        maker.silent() + ofAll + " are silent",
                        "Call the maker. Other units stand in, and these are taken back as they return."));
            }
            if (Attention.areMany(maker.setAside(), units)) {
                found.add(Finding.warning(
                        maker.setAside() + ofAll + " answer, but are given no load",
                        "If they have just returned, wait. Otherwise have the maker check their readings."));
            }
        }
    }
}
