package tidewell.dashboard;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import java.net.URI;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidewell.dispatch.status.Attention;
import tidewell.dispatch.status.PoolFinding;
import tidewell.planner.model.Figures;
import tidewell.web.Access;
import tidewell.web.identity.Identity;

/**
 * The whole cluster, put together from the nodes that answered. Its size depends on pools and makers, not on units.
 *
 * @param nowMs of UTC, by the clock that dates the record
 * @param makers summed over the pools that are live
 * @param makersOut those that have an outage, which needs a call even while other units stand in
 */
record Overview(
        int servedBy,
        long nowMs,
        Reader reader,
        Map<PoolFinding.Cause, Words> causes,
        List<Pool> pools,
        List<Figures.Maker> makers,
        List<String> makersOut,
        List<Node> nodes,
        List<NoticeView> notices) {
    static final int MAX_NOTICES = 200;

    /** A status older than this says nothing about now. */
    private static final long STALE_MILLIS = 5_000;

    /** A deposed coordinator may still believe in itself, so the newest token counts before that belief. */
    private static final Comparator<PoolView> TRUST = Comparator.comparing(
                    (PoolView view) -> view.ageMs() <= STALE_MILLIS)
            .thenComparing(PoolView::ready)
            .thenComparingLong(PoolView::token)
            .thenComparing(view -> view.coordinator() == view.node())
            .thenComparingLong(PoolView::epoch);

    private static final Map<PoolFinding.Cause, Words> CAUSES = Stream.of(PoolFinding.Cause.values())
            .collect(toMap(cause -> cause, cause -> new Words(cause.problem(), cause.action())));

    /** The page offers only what its reader may do. */
    record Reader(String name, boolean seesOwners, boolean readsAlarms, boolean acknowledges) {}

    record Words(String problem, String action) {}

    /**
     * @param heard a replica has told of it lately
     * @param view missing if no replica answered
     */
    record Pool(String name, boolean heard, @Nullable PoolView view, PoolView.@Nullable Detail detail) {}

    record Node(
            int id,
            URI address,
            boolean answering,
            boolean ready,
            int replicas,
            int replicasBehind,
            List<String> coordinates) {}

    static Overview of(Site site, List<NodeView> answers, Identity reader, long nowMs) {
        Map<String, List<NodeView.Replica>> replicas = answers.stream()
                .flatMap(answer -> answer.replicas().stream())
                .collect(groupingBy(replica -> replica.view().pool()));
        var makers = new TreeMap<String, Figures.Maker>();
        List<Pool> pools = site.pools().stream()
                .filter(reader::mayRead)
                .sorted()
                .map(name -> pool(name, replicas.getOrDefault(name, List.of()), makers))
                .toList();
        List<Node> nodes = new TreeMap<>(site.nodes())
                .entrySet().stream()
                        .map(node -> node(node.getKey(), node.getValue(), answers, pools))
                        .toList();
        return new Overview(
                site.self(),
                nowMs,
                new Reader(
                        reader.toString(),
                        Access.READ_OWNERS.isHeldBy(reader),
                        Access.READ_ALARMS.isHeldBy(reader),
                        Access.INTERVENE.isHeldBy(reader)),
                CAUSES,
                pools,
                List.copyOf(makers.values()),
                makers.values().stream()
                        .filter(Attention::hasOutage)
                        .map(Figures.Maker::name)
                        .toList(),
                nodes,
                newestNotices(answers, reader::mayRead));
    }

    /** It adds the pool's units to the makers', if its figures are live. */
    private static Pool pool(String name, List<NodeView.Replica> replicas, Map<String, Figures.Maker> makers) {
        if (replicas.isEmpty()) {
            return new Pool(name, false, null, null);
        }
        NodeView.Replica best = replicas.stream()
                .max(Comparator.comparing(NodeView.Replica::view, TRUST))
                .orElseThrow();
        boolean heard = best.view().ageMs() <= STALE_MILLIS;
        if (heard && best.view().ready()) {
            best.makers().forEach(maker -> makers.merge(maker.name(), maker, Figures.Maker::plus));
        }
        PoolView.Detail detail = best.detail();
        return new Pool(name, heard, best.view(), detail == null ? null : detail.with(fullestHistory(replicas)));
    }

    /** The replica that is best now may have been cut off a minute ago. */
    private static List<PoolView.Sample> fullestHistory(List<NodeView.Replica> replicas) {
        return replicas.stream()
                .flatMap(replica -> Stream.ofNullable(replica.detail()))
                .map(PoolView.Detail::history)
                .max(Comparator.comparingInt(List::size))
                .orElse(List.of());
    }

    private static List<NoticeView> newestNotices(List<NodeView> answers, Predicate<String> mayRead) {
        return NoticeView.newest(
                answers.stream()
                        .flatMap(answer -> answer.notices().stream())
                        .filter(notice -> mayRead.test(notice.pool()))
                        .sorted(Comparator.comparingLong(NoticeView::ageMs)),
                MAX_NOTICES);
    }

    private static Node node(int id, URI address, List<NodeView> answers, List<Pool> pools) {
        Optional<NodeView> answer =
                answers.stream().filter(view -> view.node() == id).findAny();
        Site.Readiness readiness = answer.map(NodeView::readiness).orElse(new Site.Readiness(false, 0, 0));
        return new Node(
                id,
                address,
                answer.isPresent(),
                readiness.ready(),
                readiness.replicas(),
                readiness.replicasBehind(),
                pools.stream()
                        .filter(pool -> pool.view != null && pool.view.ready() && pool.view.coordinator() == id)
                        .map(Pool::name)
                        .toList());
    }
}
