package tidewell.node;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import tidewell.catalog.Catalog;
import tidewell.catalog.directory.NodeAddress;
import tidewell.catalog.directory.Placement;
import tidewell.dashboard.Dashboard;
import tidewell.dashboard.NodeView;
import tidewell.dashboard.Site;
import tidewell.node.oncall.SelfCheck;
import tidewell.node.peer.Calls;
import tidewell.node.pool.HostedPool;
import tidewell.node.pool.HostedPools;
import tidewell.node.pool.NoticeBoard;
import tidewell.protocol.Clock;
import tidewell.web.Router;

/** This node, as the dashboard sees it. It reads only copies, so a viewer never makes a pool's thread work. */
record DashboardSite(
        HostedPools hosted,
        NoticeBoard board,
        Catalog catalog,
        Calls calls,
        Clock clock,
        Function<NodeAddress, URI> httpAddress)
        implements Site {
    private static final Calls.Kind<NodeView.Question, NodeView> VIEW =
            new Calls.Kind<>("dashboard", NodeView.Question.class, NodeView.class);
    private static final Duration PATIENCE = Duration.ofMillis(900);

    Dashboard mount(Router router) {
        var dashboard = new Dashboard(this, clock);
        calls.answer(
                VIEW,
                question -> CompletableFuture.supplyAsync(() -> dashboard.view(question), Thread::startVirtualThread));
        dashboard.start(router);
        return dashboard;
    }

    @Override
    public int self() {
        return calls.self();
    }

    @Override
    public Readiness readiness() {
        List<HostedPool> all = hosted.all();
        int behind = (int) all.stream().filter(pool -> !pool.readyAndWhole()).count();
        return new Readiness(SelfCheck.ready(hosted, catalog), all.size(), behind);
    }

    @Override
    public Map<Integer, URI> nodes() {
        return catalog.directory().nodes().stream().collect(Collectors.toMap(NodeAddress::id, httpAddress));
    }

    @Override
    public List<String> pools() {
        return catalog.directory().pools().stream().map(Placement::pool).toList();
    }

    @Override
    public List<Seen> replicas() {
        return hosted.all().stream()
                .filter(pool -> !pool.placement().settings().hasShard())
                .flatMap(pool -> pool.sighting().stream())
                .flatMap(seen -> seen
                        .shown(clock.nowMillis())
                        .map(status -> new Seen(status, clock.nowMillis() - seen.takenMillis()))
                        .stream())
                .toList();
    }

    @Override
    public List<Heard> notices() {
        return board.newest(NoticeBoard.KEPT).stream()
                .filter(posted -> !posted.notice().getAwaitingMeters())
                .map(posted -> new Heard(posted.pool(), posted.notice(), clock.nowMillis() - posted.postedMillis()))
                .toList();
    }

    @Override
    public CompletableFuture<NodeView> ask(int node, NodeView.Question question) {
        return calls.ask(node, VIEW, question, PATIENCE);
    }
}
