package tidewell.node.oncall;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import tidewell.catalog.directory.NodeAddress;
import tidewell.catalog.directory.Placement;
import tidewell.common.Words;
import tidewell.dispatch.status.Condition;
import tidewell.dispatch.status.LackOfCover;
import tidewell.dispatch.wire.Alarm;
import tidewell.node.api.AlarmView;
import tidewell.planner.model.Figures;
import tidewell.protocol.LogIds;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Shard;

/** Works out from the nodes' own words what is wrong with the cluster. */
final class ClusterDiagnosis {
    /** Some units are always silent. A maker with this share of them silent has an outage. */
    private static final double OUTAGE_SHARE = 0.25;
    /** With fewer silent units than this, a share says little. */
    private static final int OUTAGE_UNITS = 5;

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
        // Last, since there can be enough of these to push a dead node off the screen.
        List<PoolView> ofPools =
                views.stream().filter(view -> !Shards.isShard(view.pool())).toList();
        diagnosis.checkMakers(ofPools);
        return new Overview(asker.node(), asker.wallUs(), Finding.merge(diagnosis.found.stream()), members, ofPools);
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
        if (view.alarm() != null) {
            found.add(finding(view.alarm()));
        }
        if (view.order() != null) {
            found.add(Finding.warning(
                    "the operator's targets are refused, since the pool is "
                            + view.order().words(),
                    "`tidewell pools resume` gives it back. What is sold is still owed meanwhile.",
                    view.pool()));
        }
        if (view.is(Condition.OPERATOR_SILENT)) {
            found.add(Finding.warning(
                    "the operator has fallen silent, and power is ramped to zero",
                    "Check the operator's connection, unless no activation is expected.",
                    view.pool()));
        }
        for (LackOfCover lack : LackOfCover.values()) {
            if (view.lacks(lack)) {
                found.add(lackOfCover(lack, view.pool()));
            }
        }
        checkLimits(view);
        if (view.is(Condition.SPENDING_RESERVE)) {
            found.add(Finding.warning(
                    "the reserve is being spent: the loss of a maker could not be made up in time",
                    "It is rebuilt when the target falls or units come back. If it lasts, enrol quick units or sell less.",
                    view.pool()));
        }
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
                .filter(_ -> view.alarm() != null)
                .ifPresent(units -> found.add(Finding.warning(
                        "a setpoint may have outlived its agent on " + units,
                        "`tidewell troubles` lists them. Start their agents again. If revert_ms is never, only that ends"
                                + " the doubt, or releasing the inverter by hand and retiring the unit.",
                        view.pool())));
        unitsWith(Figures.Trouble.NEVER_REVERTS, view)
                .ifPresent(units -> found.add(Finding.warning(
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

    private static Finding finding(AlarmView alarm) {
        List<String> words = switch (Alarm.Cause.valueOf(alarm.cause().toUpperCase(Locale.ROOT))) {
            case DARK ->
                List.of(
                        "the units that answer cannot give half of the target",
                        "Find out why they are silent or empty with `tidewell troubles`, and tell the operator.");
            case REFUSING ->
                List.of(
                        "every target is refused",
                        "The alarm in /v1/status has the reason. Have the operator correct what it sends.");
            case SHORT ->
                List.of(
                        "a target is not being met",
                        "The operator gets notices, which give the cause. Bring silent units back, or have the target lowered.");
            case AT_RISK ->
                List.of(
                        "a target is at risk",
                        "If it lasts, look for silent units and bad meters with `tidewell troubles`.");
            case NO_COORDINATOR, UNRECOGNIZED ->
                List.of(
                        "for a while no coordinator judged the pool",
                        "A failover can do that. If it lasts, check the nodes' load and the network between them.");
        };
        return new Finding(alarm.severity(), words.getFirst(), words.getLast(), List.of(alarm.pool()));
    }

    private void checkLimits(PoolView view) {
        List<String> areas = Stream.of(view.up(), view.down())
                .filter(way -> !way.covered())
                .flatMap(way -> way.limitedAreas().stream())
                .distinct()
                .sorted()
                .toList();
        if (!areas.isEmpty()) {
            found.add(Finding.warning(
                    "the grid's limits keep back power that the reserve needs, most of it in "
                            + String.join(", ", areas),
                    "Sell less while they last, or enrol units elsewhere.",
                    view.pool()));
        }
    }

    private static Finding lackOfCover(LackOfCover lack, String pool) {
        return switch (lack) {
            case POWER ->
                Finding.warning(
                        "the reserve would not cover the loss of the largest maker",
                        "Check charge and silent units. If it lasts, enrol more units or sell less.",
                        pool);
            case SPEED ->
                Finding.warning(
                        "the units are too slow to reach what is sold by the deadline",
                        "Sell no more than in_time_kw, enrol quicker units, or agree a longer deadline.",
                        pool);
            case CHARGE ->
                Finding.warning(
                        "the charge would not hold what is sold for " + Figures.COVER_MINUTES + " minutes",
                        "Trade energy now: rebalance_kw says how much.",
                        pool);
            case UNTESTED ->
                Finding.warning(
                        "no load has shown yet that the idle units are awake, and reverse at once",
                        "Send the pool targets of both signs for two minutes, up to what it has sold.",
                        pool);
        };
    }

    private void checkMakers(List<PoolView> views) {
        Map<String, Figures.Maker> makers = new TreeMap<>();
        Stream<Figures.Maker> shares = views.stream().filter(PoolView::ready).flatMap(view -> view.makers().stream());
        shares.forEach(share -> makers.merge(share.name(), share, ClusterDiagnosis::sum));
        for (Figures.Maker maker : makers.values()) {
            int units = maker.answering() + maker.silent();
            String ofAll = " of the " + units + " units of maker " + maker.name();
            if (many(maker.silent(), units)) {
                found.add(Finding.warning(
                        maker.silent() + ofAll + " are silent",
                        "Call the maker. Other units stand in, and these are taken back as they return."));
            }
            if (many(maker.setAside(), units)) {
                found.add(Finding.warning(
                        maker.setAside() + ofAll + " answer, but are given no load",
                        "If they have just returned, wait. Otherwise have the maker check their readings."));
            }
        }
    }

    private static boolean many(int some, int all) {
        return some >= Math.min(OUTAGE_UNITS, all) && some > OUTAGE_SHARE * all;
    }

    private static Figures.Maker sum(Figures.Maker one, Figures.Maker other) {
        return new Figures.Maker(
                one.name(),
                one.answering() + other.answering(),
                one.silent() + other.silent(),
                one.setAside() + other.setAside());
    }
}
