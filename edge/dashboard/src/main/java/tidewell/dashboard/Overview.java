package tidewell.dashboard;

import static java.util.stream.Collectors.groupingBy;

import java.net.URI;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tidewell.dispatch.status.Condition;

/** The whole cluster, put together from the nodes that answered. Its size depends on pools and makers, not on units. */
record Overview(int servedBy, List<Pool> pools, List<Node> nodes, List<NoticeView> notices) {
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

    /** The view is missing if no replica answered. */
    record Pool(String name, String condition, @Nullable PoolView view) {}

    record Node(
            int id,
            URI address,
            boolean answering,
            boolean ready,
            int replicas,
            int replicasBehind,
            List<String> coordinates) {}

    static Overview of(Site site, List<NodeView> answers, Predicate<String> mayRead) {
        List<NoticeView> notices = newestNotices(answers, mayRead);
        Map<String, List<PoolView>> views =
                answers.stream().flatMap(answer -> answer.pools().stream()).collect(groupingBy(PoolView::pool));
        List<Pool> pools = site.pools().stream()
                .filter(mayRead)
                .sorted()
                .map(name -> {
                    PoolView best = best(views.getOrDefault(name, List.of()));
                    Condition condition = best == null || best.ageMs() > STALE_MILLIS ? null : best.condition();
                    return new Pool(
                            name,
                            condition == null ? "no_data" : condition.name().toLowerCase(Locale.ROOT),
                            best);
                })
                .toList();
        List<Node> nodes = new TreeMap<>(site.nodes())
                .entrySet().stream()
                        .map(node -> node(node.getKey(), node.getValue(), answers, pools))
                        .toList();
        return new Overview(site.self(), pools, nodes, notices);
    }

    /** The replica that is best now may have been cut off a minute ago, so the fullest history is taken apart. */
    private static @Nullable PoolView best(List<PoolView> replicas) {
        List<PoolView.Sample> fullest = replicas.stream()
                .map(PoolView::history)
                .max(Comparator.comparingInt(List::size))
                .orElse(List.of());
        return replicas.stream()
                .max(TRUST)
                .map(view -> view.withHistory(fullest))
                .orElse(null);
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
