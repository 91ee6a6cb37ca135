package tidewell.dashboard;

import static org.assertj.core.api.Assertions.assertThat;
import static tidewell.dashboard.FakeCluster.notice;
import static tidewell.dashboard.FakeCluster.seen;
import static tidewell.dashboard.FakeCluster.troubled;

import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tidewell.protocol.log.Notice.Kind;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;

class OverviewTest {
    private static final Site.Readiness READY = new Site.Readiness(true, 1, 0);

    private final FakeCluster cluster = new FakeCluster(() -> {});

    @Test
    void aDeposedCoordinatorIsNotBelieved() {
        Overview overview = Overview.of(
                cluster,
                List.of(view(0, seen("a", 0, 1, true, 0)), view(2, seen("a", 1, 2, true, 900))),
                Identity.LOCAL,
                0);

        assertThat(overview.nodes())
                .extracting(Overview.Node::coordinates)
                .containsExactly(List.of(), List.of("a"), List.of());
        assertThat(overview.nodes()).extracting(Overview.Node::answering).containsExactly(true, false, true);
        assertThat(overview.pools()).extracting(Overview.Pool::heard).containsExactly(true, false);
    }

    @Test
    void theWorstConditionIsShownWhileItLasts() {
        Site.Seen healthy = seen("a", 0, 1, true, 0);

        assertThat(condition(seen("a", 0, 1, true, 5_001))).isEqualTo("no_data");
        assertThat(condition(seen("a", -1, 1, true, 0), notice("a", Kind.SHORT, 7, 0)))
                .isEqualTo("no_coordinator");
        assertThat(condition(troubled("a", Optional.of(Kind.SHORT), true))).isEqualTo("short");
        assertThat(condition(troubled("a", Optional.of(Kind.UNCONFIRMED), false)))
                .isEqualTo("at_risk");
        assertThat(condition(troubled("a", Optional.empty(), true))).isEqualTo("operator_silent");
        assertThat(condition(healthy, notice("a", Kind.SHORT, 2, 0))).isEqualTo("normal");
        assertThat(condition(seen("a", 0, 1, false, 0))).isEqualTo("lacks_charge");
    }

    @Test
    void anOperatorSeesOnlyItsOwnPoolsAndEachNoticeOnce() {
        Site.Heard[] notices = {notice("a", Kind.SHORT, 7, 0), notice("b", Kind.SHORT, 7, 0)};
        Overview overview = Overview.of(
                cluster,
                List.of(view(0, seen("a", 0, 1, true, 0), notices), view(1, seen("b", 1, 1, true, 0), notices)),
                new Identity(Role.OPERATOR, "tso", Set.of("b")),
                0);

        assertThat(overview.pools()).extracting(Overview.Pool::name).containsExactly("b");
        assertThat(overview.notices()).extracting(NoticeView::pool).containsExactly("b");
        assertThat(overview.nodes()).flatExtracting(Overview.Node::coordinates).containsExactly("b");
        assertThat(overview.makers()).extracting("answering").containsExactly(90);
        assertThat(overview.reader()).isEqualTo(new Overview.Reader("operator tso", false, false, false));
    }

    @Test
    void historyIsBoundedAndHasAGapWhereAReplicaWasStuck() {
        Recorder recorder = new Recorder();
        for (long second = 0; second <= 1_000; second++) {
            long stuckMillis = Math.max(0, second - 997) * 1000;
            recorder.record(List.of(seen("a", 0, 1, true, stuckMillis)), second * 1000);
        }

        assertThat(recorder.last("a", 5, 1_000_000))
                .extracting(PoolView.Sample::ageMs)
                .containsExactly(5_000L, 4_000L, 3_000L);
        assertThat(recorder.last("a", 1_000, 1_000_000)).hasSize(298).allMatch(sample -> sample.bandWatts() == 45_000);
    }

    @Test
    void aCoordinatorThatWasAwayBorrowsAnotherReplicasHistory() {
        var history = List.of(new PoolView.Sample(9_000, 1, 1, 1, 0));
        var follower = new NodeView(1, List.of(replica(1, seen("a", 0, 2, true, 0), history)), List.of(), READY);
        Overview overview =
                Overview.of(cluster, List.of(view(0, seen("a", 0, 2, true, 0)), follower), Identity.LOCAL, 0);

        assertThat(overview.pools().getFirst())
                .extracting("view.node", "detail.history")
                .containsExactly(0, history);
    }

    private String condition(Site.Seen pool, Site.Heard... notices) {
        Overview.Pool shown = Overview.of(cluster, List.of(view(0, pool, notices)), Identity.LOCAL, 0)
                .pools()
                .getFirst();
        return !shown.heard()
                ? "no_data"
                : Objects.requireNonNull(shown.view()).findings().stream()
                        .map(finding -> finding.cause().name().toLowerCase(Locale.ROOT))
                        .findFirst()
                        .orElse("normal");
    }

    private static NodeView.Replica replica(int node, Site.Seen pool, List<PoolView.Sample> history) {
        return NodeView.Replica.of(node, pool, PoolView.Detail.of(pool.status(), history));
    }

    private static NodeView view(int node, Site.Seen pool, Site.Heard... notices) {
        return new NodeView(
                node,
                List.of(replica(node, pool, List.of())),
                Stream.of(notices).map(NoticeView::of).toList(),
                READY);
    }
}
