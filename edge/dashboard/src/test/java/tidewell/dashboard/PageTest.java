package tidewell.dashboard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static tidewell.dashboard.FakeCluster.notice;
import static tidewell.dashboard.FakeCluster.seen;
import static tidewell.dashboard.FakeCluster.troubled;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.dispatch.status.LackOfCover;
import tidewell.protocol.Clock;
import tidewell.protocol.log.Notice.Kind;
import tidewell.testkit.Browser;
import tidewell.web.Access;
import tidewell.web.HttpException;
import tidewell.web.Response;
import tidewell.web.Router;
import tidewell.web.WebServer;

/** Loads the page in Chromium, where one is on the PATH, and reads what it shows. */
@Tag("slow")
class PageTest {
    private static final Clock CLOCK = new Clock() {
        @Override
        public long nowMillis() {
            return 0;
        }

        @Override
        public long wallMicros() {
            return Instant.parse("2027-01-15T08:00:00Z").toEpochMilli() * 1_000;
        }
    };

    private static final String FOCUS_TO_TITLE = "document.title = document.activeElement.getAttribute('href');";
    private static final List<String> EPOCH_KEYS = List.of("limit", "unit");
    private static final List<String> RECORD_KEYS = List.of("unit", "from");

    private final AtomicInteger pollsLeft = new AtomicInteger(Integer.MAX_VALUE);
    private final AtomicInteger epochReadings = new AtomicInteger();
    private final FakeCluster cluster = new FakeCluster(() -> {
        if (pollsLeft.decrementAndGet() < 0) {
            throw HttpException.unavailable("the node is stopping");
        }
    });
    private final Dashboard dashboard = new Dashboard(cluster, CLOCK);
    private final WebServer server;
    private final List<String> acknowledged = new CopyOnWriteArrayList<>();
    private volatile String script = "";
    private volatile String alarmRows = """
                        a-1,raised,warning,at_risk,,5,off track,2027-01-15T07:50:00Z,,,
                        a-1,acknowledged,critical,short,,250,units are silent,2027-01-15T07:50:00Z,,oncall ada,"seen, ""<b>now""\"
                        a-1,ended,critical,short,maker m,300,units are silent,2027-01-15T07:50:00Z,2027-01-15T07:51:30Z,,
                        """;

    @TempDir
    Path folder;

    PageTest() throws IOException {
        cluster.replicas.add(troubled("a", Optional.of(Kind.SHORT), false));
        cluster.notices.add(notice("a", Kind.SHORT, 7, 0));
        Router router = new Router()
                .get("/v1/units/{unit}", Access.READ, request -> slotsOf(request.path("unit")))
                .get(
                        "/v1/pools/a/troubles",
                        Access.READ,
                        List.of("offset", "limit"),
                        request -> request.queryLong("offset", 0) > 0
                                ? Response.text("application/json", "{\"units\": []}")
                                : Response.text("application/json", """
                        {"counts": {"silent": 1234}, "units": [{"unit": "<b>u1", "trouble": "silent"}], "next_offset": 100}
                        """))
                .get("/v1/pools/a/epochs/6", Access.READ, EPOCH_KEYS, _ -> Response.text("application/json", """
                        {"seq": 5, "order": 6, "target_kw": -1500, "due": "2027-01-15T08:00:00Z", "revisions": [],
                         "notices": [], "commands": [], "outcomes": {}}
                        """))
                .get("/v1/pools/a/epochs/7", Access.READ, EPOCH_KEYS, _ -> epochInProgress())
                .get(
                        "/v1/pools/b/settlement.csv",
                        Access.READ,
                        RECORD_KEYS,
                        _ -> Response.text(Response.CSV, "epoch\n"))
                .get("/v1/pools/a/settlement.csv", Access.READ, RECORD_KEYS, _ -> Response.text(Response.CSV, """
                        epoch,revision,unit,setpoint_w,delivered_w,in_force_ms,outcome,hold_ms,proposed_us
                        7,0,"u,""1",4321,,,unheard,4000,1800000000000000
                        """))
                .get("/v1/pools/b/epochs/7", Access.READ, EPOCH_KEYS, _ -> Response.redirect(URI.create("/elsewhere")));
        router.get("/stalled", Access.ANYONE, _ -> pageWhoseFirstReadStalls());
        router.get("/scripted", Access.ANYONE, _ -> pageWith(script));
        router.get("/v1/incidents", Access.READ_ALARMS, _ -> Response.text(Response.JSON, incidents()))
                .post("/v1/incidents/{id}/ack", Access.INTERVENE, request -> {
                    acknowledged.add(
                            request.path("id") + " " + request.json(Map.class).get("note"));
                    return Response.text(Response.JSON, "{\"failed_pools\": []}");
                })
                .get(
                        "/v1/pools/a/series.csv",
                        Access.READ,
                        List.of("from", "to"),
                        request -> series(request.query("from").orElseThrow()))
                .get(
                        "/v1/pools/a/alarms.csv",
                        Access.READ,
                        List.of("from"),
                        _ -> Response.text(
                                Response.CSV,
                                "alarm,event,severity,cause,origin,kw,detail,start,end,by,note\n" + alarmRows));
        router.get("/framed", Access.ANYONE, _ -> pageWith(""));
        router.get("/resort", Access.ANYONE, _ -> {
            cluster.replicas.set(0, seen("a", 0, 2, true, 0));
            return Response.text("text/plain", "");
        });
        dashboard.start(router);
        server = WebServer.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null)
                .serve(router);
    }

    /** The browser's virtual clock stands still for a slow server, so the stall is in the page. */
    private static Response pageWhoseFirstReadStalls() throws IOException {
        return pageWith("""
                <script>
                const real = fetch;
                let stalled = false;
                fetch = (path, options) => stalled || !path.includes("troubles") ? real(path, options)
                    : new Promise((_, fail) => { stalled = true; setTimeout(fail, 8000); });
                </script>
                """);
    }

    private String incidents() {
        return """
                {"unknown_pools": ["b"], "incidents": [{"id": "a-1", "severity": "critical", "cause": "short", "origin": "maker <i>m",
                 "detail": "units are silent", "kw": 1234.5, "start": "2027-01-15T07:58:30Z", "pools": ["a"], "acknowledged": %b,
                 "acknowledgements": [%s]}]}
                """.formatted(!acknowledged.isEmpty(), acknowledged.isEmpty() ? "" : """
                {"by": "oncall ada", "time": "2027-01-15T07:59:00Z", "note": "<b>seen"}""");
    }

    /** 10 s with no target, then 200 under one: 20 unknown, 9 settled as missed, 111 settled as met, and 60 live. */
    private static Response series(String from) {
        var csv = new StringBuilder("time,target_kw,delivered_kw,settled_kw\n");
        for (int second = 0; second < 210; second++) {
            String figures = second < 10
                    ? ",0,0"
                    : second < 30
                            ? "1000,,"
                            : second < 39 ? "1000,1000,960" : second < 150 ? "1000,0,975" : "1000,1020,";
            csv.append(Instant.parse(from).plusSeconds(second))
                    .append(',')
                    .append(figures)
                    .append('\n');
        }
        return Response.text(Response.CSV, csv.toString());
    }

    /** The page at this address, which runs each step 2.5 s after the one before. A step may leave its result in the title. */
    private String pageAfter(String view, String... steps) throws Exception {
        var all = new StringBuilder("<script>const $ = (selector) => document.querySelector(selector);");
        for (int step = 0; step < steps.length; step++) {
            all.append("setTimeout(() => { %s }, %d);".formatted(steps[step], 2_500 * (step + 1)));
        }
        script = all + "</script>";
        return page("/scripted" + view, 3 * steps.length + 2);
    }

    private static Response pageWith(String script) throws IOException {
        try (var page = Dashboard.class.getResourceAsStream("index.html")) {
            return Response.text(
                    "text/html",
                    new String(page.readAllBytes(), UTF_8)
                            .replaceFirst("<script", Matcher.quoteReplacement(script) + "<script"));
        }
    }

    private static Response slotsOf(String unit) {
        if (unit.equals("changing")) {
            return Response.text("application/json", """
                    {"units": [{"pool": "a", "maker": "m", "link": "cloud", "standing": "retired", "moving_to": "b",
                     "owner": "Future", "former_owner": "Present", "owner_from": "2027-06-01T00:00:00Z",
                     "discharge_kw": 5, "charge_kw": 5, "capacity_kwh": 9}]}
                    """);
        }
        List<String> pools = switch (unit) {
            case "mistyped" -> throw HttpException.notFound("there is no such unit");
            case "moved" -> List.of("b", "a");
            case "stranger" -> List.of("b");
            default -> List.of("a");
        };
        String slots = pools.stream()
                .map(pool -> """
                        {"pool": "%s", "superseded": %b, "maker": "%s", "link": "cloud", "standing": "active",
                         "discharge_kw": 5, "charge_kw": 5, "capacity_kwh": 9}
                        """.formatted(pool, !pool.equals(pools.getLast()), FakeCluster.MAKER))
                .collect(joining(","));
        return Response.text("application/json", "{\"units\": [" + slots + "]}");
    }

    /** One more command has been applied at each reading. */
    private Response epochInProgress() {
        return Response.text("application/json", """
                {"seq": 7, "target_kw": 1500, "due": "2027-01-15T08:00:00Z", "revisions": [],
                 "notices": [{"kind": "unconfirmed", "awaiting_meters": true, "kw": 0, "cause": "", "raised": "2027-01-15T08:00:03Z"}],
                 "commands": [], "outcomes": {"applied": %d}}
                """.formatted(epochReadings.incrementAndGet()));
    }

    @AfterEach
    void stop() {
        dashboard.close();
        server.close();
    }

    @Test
    void onlyThePagesOwnFilesAreServed() throws Exception {
        assertThat(get("/").headers().firstValue("Content-Security-Policy"))
                .get()
                .asString()
                .contains("default-src 'self'");
        assertThat(get("/dashboard/main.js").headers().firstValue("Content-Type"))
                .contains("text/javascript; charset=utf-8");
        for (String other : List.of("Dashboard.class", "..%2Fdashboard%2Fmain.js", "missing.js")) {
            assertThat(get("/dashboard/" + other).statusCode()).isEqualTo(404);
        }
    }

    @Test
    void theOverviewSaysWhatIsWrongAndKeepsNamesAsText() throws Exception {
        assertThat(page("/", 3))
                .contains(
                        "<h1 class=\"alarm\">Attention: 2 of 2 pools",
                        "1 of 3 nodes answering",
                        "cover only 1 of 2 pools",
                        "1,480 kW",
                        "units are silent")
                .contains("Live from node 0", "&lt;img src=x&gt;")
                .doesNotContain("<img src=\"x\"", "undefined", "NaN", "MW");
    }

    @Test
    void staleDataLooksStale() throws Exception {
        pollsLeft.set(4);
        assertThat(page("/#/pool/a", 10))
                .contains(
                        "Safe to sell for 4 hours",
                        "1,100 kW",
                        "Stale for",
                        "the node is stopping",
                        "id=\"page\" class=\"outdated\"");
    }

    @Test
    void aUnitLeadsToItsRecordAndARecordElsewhereToItsNode() throws Exception {
        assertThat(page("/#/unit/u%2C%221", 3))
                .contains(
                        "Unit u,\"1",
                        "4.321",
                        "Rated power, charging",
                        "unheard",
                        "2027-01-15 08:00:00",
                        "#/epoch/a/7/u%2C%221");
        assertThat(page("/#/epoch/b/7", 3)).contains("This node does not hold the record");
    }

    @Test
    void aShortfallAndASilentOperatorStayWhateverTheNoticesAre() throws Exception {
        cluster.replicas.add(troubled("b", Optional.empty(), true));
        cluster.notices.clear();
        assertThat(page("/", 10))
                .contains("badge alarm\">Short", "badge warning\">Operator silent", "The operator has fallen silent");
    }

    @Test
    void anOldNoticeIsNoAlarmAndTroubledPoolsComeFirst() throws Exception {
        cluster.replicas.set(0, seen("a", 0, 1, true, 0));
        cluster.replicas.add(troubled("b", Optional.empty(), true));
        assertThat(page("/", 3))
                .containsSubsequence("<h1 class=\"warning\">Attention: 1 of 2", "<h3>b</h3>", "<h3>a</h3>", "Normal")
                .doesNotContain("alarm\">Short");
    }

    @Test
    void totalsDoNotNetOneDirectionAgainstTheOther() throws Exception {
        cluster.replicas.add(FakeCluster.downward("b"));
        assertThat(page("/", 3))
                .contains("<dt>Target up</dt><dd>1,500 kW", "<dt>Delivery up</dt><dd>1,480 kW")
                .contains("<dt>Target down</dt><dd>900 kW", "<dt>Delivery down</dt><dd>200 kW");
    }

    @Test
    void silentAndMisbehavingUnitsAreListedWithTheirTrouble() throws Exception {
        assertThat(page("/#/pool/a", 3)).containsSubsequence("Units in trouble", ">u9<", "Meter stuck", "#/troubles/a");
        assertThat(page("/#/troubles/a", 3)).contains("1,234", "&lt;b&gt;u1</a></td><td>Silent", "#/troubles/a/100");
    }

    @Test
    void aSearchThatFindsNothingSaysWhy() throws Exception {
        assertThat(page("/#/unit/mistyped", 3)).contains("No pool or unit has this name");
        assertThat(page("/#/epoch/a/7/mistyped", 3)).contains("There is no unit mistyped");
        assertThat(page("/#/epoch/a/7/stranger", 3)).contains("stranger has never been in a. Look in b");
        assertThat(page("/#/epoch/a/7/moved", 3)).contains("did not command moved. It has also been in b");
    }

    @Test
    void aMovedUnitShowsItsPresentPoolAndTheRecordsOfBoth() throws Exception {
        assertThat(page("/#/unit/moved", 3))
                .contains("<dt>Pool</dt><dd><a href=\"#/pool/a\">", "<dt>Earlier in</dt><dd>b", "4.321")
                .contains("b has not commanded it");
    }

    @Test
    void anEpochInProgressIsReadAgainAndIsNotCalledLive() throws Exception {
        assertThat(page("/#/epoch/a/7", 10))
                .containsPattern("<dt>applied</dt><dd>[2-9]<")
                .containsPattern("Read \\d s ago from node 0");
    }

    @Test
    void aViewRecoversSoonAfterItsNodeHasStalled() throws Exception {
        assertThat(page("/stalled#/troubles/a", 10)).contains("this node does not answer");
        assertThat(page("/stalled#/troubles/a", 20)).contains("1,234");
    }

    @Test
    void aReplicaThatIsNotReadyShowsNothingAsLive() throws Exception {
        cluster.replicas.set(0, seen("a", -1, 1, true, 0));
        assertThat(page("/", 3)).contains("No coordinator").doesNotContain("1,500 kW", "1,480 kW");
        assertThat(page("/#/pool/a", 3))
                .contains("No replica is ready", "columns outdated")
                .doesNotContain("1,500 kW");
    }

    @Test
    void aNodeWhoseReplicasHaveNoStatusYetIsNotReady() throws Exception {
        cluster.replicas.clear();
        cluster.readiness = new Site.Readiness(false, 2, 2);
        assertThat(page("/", 3)).contains("2 not ready").doesNotContain(">Ready<");
    }

    @Test
    void aTargetThatHasRunOutLeavesTheTotals() throws Exception {
        cluster.replicas.add(troubled("b", Optional.empty(), true));
        assertThat(page("/", 3)).contains("<dt>Target up</dt><dd>1,500 kW");
    }

    @Test
    void anotherPoolsNoticesPushOutNeitherAShortfallNorAPoolsOwnNotice() throws Exception {
        for (int epoch = 0; epoch < 1_100; epoch++) {
            cluster.notices.addFirst(notice("b", Kind.UNCONFIRMED, epoch, -1));
        }
        assertThat(page("/", 3)).containsSubsequence("<h3>a</h3>", "300 kW: units are silent");
        assertThat(page("/#/pool/a", 3)).contains("a epoch 7");
    }

    @Test
    void aUnitShowsTodaysOwnerAndAMoveUnderWay() throws Exception {
        assertThat(page("/#/unit/changing", 3))
                .contains("Present, and Future from 2027-06-01", "being moved to b")
                .doesNotContain("retired");
    }

    @Test
    void theFocusStaysOnAPoolAsTheCardsAreSortedAnew() throws Exception {
        assertThat(pageAfter("", "$('a.card').focus(); fetch('/resort');", FOCUS_TO_TITLE))
                .containsSubsequence("<title>#/pool/a</title>", "<h3>b</h3>", "<h3>a</h3>");
    }

    @Test
    void theFocusStaysOnTheEpochAsItMovesOn() throws Exception {
        assertThat(pageAfter("#/pool/a", "$('a[href$=\"/a/7\"]').focus(); fetch('/resort');", FOCUS_TO_TITLE))
                .contains("<title>#/epoch/a/8</title>");
    }

    @Test
    void anIncidentIsAcknowledgedWithANoteFromADialogThatNamesIt() throws Exception {
        assertThat(page("/#/alarms", 3))
                .containsSubsequence(
                        "Alarms (1 new)",
                        "alarm\">Standing",
                        "Short, from the loss of maker &lt;i&gt;m, up to 1,235 kW")
                .contains("for 90 s", "Not acknowledged", "The alarms of 1 pool are not known");
        String page = pageAfter(
                "#/alarms",
                "$('main button').focus(); $('main button').click(); document.activeElement.value = 'on it';",
                "document.title = $('dialog[open] .subject').textContent; document.activeElement.form.requestSubmit();");
        assertThat(acknowledged).containsExactly("a-1 on it");
        assertThat(page)
                .contains(
                        "1,235 kW, in a, since 2027-01-15 07:58:30 UTC</title>",
                        "<bdi>oncall ada",
                        "<bdi>&lt;b&gt;seen")
                .doesNotContain("Not acknowledged", "1 new", " open=");
    }

    @Test
    void anotherSitesPageCannotAcknowledge() throws Exception {
        String target = "http://127.0.0.1:" + server.port() + "/v1/incidents/a-1/ack";
        String page = pageAfter("", """
                const body = '{"note": "forged"}';
                Promise.allSettled([
                    fetch('%1$s', {method: 'POST', mode: 'no-cors', body}),
                    fetch('%1$s', {method: 'POST', mode: 'no-cors', body: new Blob([body], {type: 'application/json'})}),
                    fetch('%1$s', {method: 'POST', headers: {'Content-Type': 'application/json'}, body}),
                ]).then((tries) => document.title = tries.map((each) => each.status).join());
                """.formatted(target));
        assertThat(page).contains("<title>fulfilled,fulfilled,rejected</title>");
        assertThat(acknowledged).isEmpty();
    }

    @Test
    void aPeriodOfTheRecordHasItsDeliveryRateAndItsAlarmsMarked() throws Exception {
        assertThat(page("/#/pool/a/quarter", 4))
                .contains(
                        "<dt>Delivery rate</dt><dd>85.5 to 95.5%",
                        "<dt>Out of band</dt><dd>9 s", "<dt>Not known</dt><dd>20 s")
                .contains("<dt>Not settled yet</dt><dd>60 s", "<span>07:45</span>", "<span>08:00 UTC</span>")
                .containsOnlyOnce("<rect class=\"alarm\" x=\"333\" width=\"100\"")
                .containsSubsequence("Alarms in this period", "90 s", "300 kW", "(maker m)", "seen, \"&lt;b&gt;now\"")
                .doesNotContain("NaN", "undefined");
    }

    @Test
    void aThousandPoolsAreListedWorstFirstAndCanBeSortedAndFiltered() throws Exception {
        for (int number = 3; number <= 1_000; number++) {
            String pool = "p" + number;
            cluster.pools.add(pool);
            cluster.replicas.add(
                    number % 400 == 0
                            ? FakeCluster.shortBy(pool, 1_000L * number)
                            : seen(pool, 0, 1, number != 999, 0));
        }
        assertThat(page("/#/pools", 3))
                .containsSubsequence(
                        "All 1,000 pools",
                        "1 to 100",
                        ">p800<",
                        ">p400<",
                        ">a<",
                        ">b<",
                        ">p999<",
                        "Charge low",
                        ">p3<");
        assertThat(page("/#/pools/-name", 3))
                .containsSubsequence(">p1000<", ">p999<")
                .doesNotContain(">p800<");
        assertThat(pageAfter(
                        "#/pools/name",
                        "$('.filter').focus(); document.execCommand('insertText', false, 'SHORT');",
                        "document.title = location.hash + ' ' + document.activeElement.value;"))
                .containsSubsequence("<title>#/pools/name/SHORT SHORT<", "3 of 1,000 pools", ">a<", ">p400<", ">p800<");
        String overview = page("/", 3);
        assertThat(overview).contains("Attention: 4 of 1,000 pools", "Short: 3", "List all 1,000 pools");
        assertThat(overview.split("class=\"card ", -1)).hasSize(13);
    }

    @Test
    void aMakersOutageIsInTheHeadlineEvenWhileNoPoolNeedsAttention() throws Exception {
        cluster.replicas.set(0, seen("a", 0, 1, true, 0));
        cluster.replicas.add(seen("b", 0, 1, true, 0));
        assertThat(page("/", 3)).doesNotContain("Outage");
        cluster.replicas.set(1, FakeCluster.withSilentUnits("b"));
        assertThat(page("/", 3)).containsSubsequence("No pool needs attention", "Outage of <bdi>maker &lt;img");
    }

    @Test
    void aStopSaysSinceWhenAndASearchOfSpacesWhatToType() throws Exception {
        cluster.replicas.add(FakeCluster.stopped("b"));
        assertThat(
                        pageAfter(
                                "",
                                "$('#search input').value = '  '; $('#search').requestSubmit(); document.title = $('#search input').validationMessage;"))
                .contains("Stopped</b> since 2027-01-15 07:43:20 UTC, until it is resumed")
                .contains("<title>Type the name of a unit or a pool.");
    }

    @Test
    void noViewIsWiderThanAPhone() throws Exception {
        cluster.replicas.set(0, FakeCluster.onManualAndShort("a"));
        String open = """
                for (const view of ['', 'pool/a', 'pool/a/day', 'pools', 'alarms']) {
                    document.body.append(Object.assign(document.createElement('iframe'), {width: 360, src: '/framed#/' + view}));
                }
                """;
        String measure = """
                document.title = [...document.querySelectorAll('iframe')].map(({contentDocument: page}) =>
                    page.querySelector('.panel') && page.documentElement.scrollWidth <= page.documentElement.clientWidth).join();
                """;
        assertThat(pageAfter("", open, "", measure)).contains("<title>true,true,true,true,true</title>");
    }

    @Test
    void aRunOfNoticesIsListedOnceInWordsAndNoneLinksToEpochZero() throws Exception {
        cluster.notices.addAll(List.of(notice("a", Kind.SHORT, 6, 2_000), notice("a", Kind.OVERRIDDEN, 0, 9_000)));
        assertThat(page("/#/pool/a", 3))
                .contains("a epoch 7", "<b>Taken over</b>")
                .doesNotContain("epoch 6", "epoch 0", "overridden");
    }

    @Test
    void theBrowserIsToldToScrollAFocusedLinkClearOfTheHeader() throws Exception {
        assertThat(page("/", 3)).containsPattern("<html [^>]*scroll-padding-top: [5-9]\\d");
    }

    @Test
    void theReasonForABadgeStandsBesideIt() throws Exception {
        assertThat(page("/#/pool/a", 3)).contains(">Short</span><small>300 kW: units are silent");
    }

    @Test
    void aReserveInUseIsShownWithItsSize() throws Exception {
        cluster.replicas.add(FakeCluster.spendingReserve("b"));
        assertThat(page("/", 3)).containsSubsequence("Reserve in use", "Missing: 640 kW upward");
    }

    @Test
    void aWrongSearchIsAnsweredAtTheTop() throws Exception {
        assertThat(page("/#/epoch/a/7/mistyped", 3)).containsSubsequence("There is no unit mistyped", "Revisions");
        assertThat(page("/#/epoch/a/999999", 3)).contains("<h1>a has no such epoch", "The latest is 7.");
        assertThat(page("/#/epoch/a/0", 3)).contains("Epochs are numbered from 1");
        assertThat(page("/#/pool", 3)).contains("Pools, last 2 minutes").doesNotContain("undefined");
    }

    @Test
    void whatIsNotKnownIsNotShownAsNone() throws Exception {
        cluster.replicas.clear();
        assertThat(page("/", 3)).contains("Not known.").doesNotContain("No units", "Answering, of 0");
    }

    @Test
    void aViewOfTheRecordTurnsGreyToo() throws Exception {
        pollsLeft.set(2);
        assertThat(page("/#/troubles/a", 10)).contains("id=\"page\" class=\"outdated\"");
    }

    @Test
    void anAlarmIsShownByItsCauseAndSeverity() throws Exception {
        cluster.replicas.set(0, troubled("a", Optional.of(Kind.UNCONFIRMED), false));
        cluster.replicas.add(FakeCluster.refusing("b"));
        assertThat(page("/", 3))
                .containsSubsequence(
                        "badge alarm\">Targets refused", "<small>3 were too large", "badge warning\">At risk");
    }

    @Test
    void aNoticeThatAwaitsMetersSaysSo() throws Exception {
        assertThat(page("/#/epoch/a/7", 3))
                .contains("Not known yet, awaiting meters")
                .doesNotContain("Unconfirmed");
    }

    @Test
    void aManualTargetIsNotShownAsTheOperators() throws Exception {
        assertThat(page("/#/epoch/a/6", 3))
                .contains("Order 6 of the control room")
                .doesNotContain("Operator's seq");
    }

    @Test
    void anOrderStaysInViewBesideAnAlarmWithItsAuthorAndReason() throws Exception {
        cluster.replicas.set(0, FakeCluster.onManualAndShort("a"));
        for (String view : List.of("/", "/#/pool/a")) {
            assertThat(page(view, 3))
                    .contains(
                            "Short",
                            "<small><b>Manual</b> since 2027-01-15 07:43:20 UTC, until 2027-01-15 08:00:00 UTC",
                            "ada",
                            "by telephone");
        }
    }

    @Test
    void aDeliveryThatMayLackPowerIsMarked() throws Exception {
        assertThat(page("/", 3)).doesNotContain("kW?");
        cluster.replicas.set(0, FakeCluster.onManualAndShort("a"));
        assertThat(page("/", 3)).containsSubsequence("Delivery up", "1,200 kW?", "<dt>Delivery</dt>", "1,200 kW?");
        assertThat(page("/#/pool/a", 3)).contains("1,200 kW?");
    }

    @Test
    void neitherAdviceNorOneDropoutNeedsAttentionAndAdviceIsListedOnce() throws Exception {
        cluster.pools.add("c");
        cluster.replicas.set(0, FakeCluster.afterADropout("a"));
        cluster.replicas.addAll(List.of(seen("b", 0, 1, false, 0), seen("c", 0, 1, false, 0)));
        assertThat(page("/", 3))
                .contains(
                        "<h1>No pool needs attention",
                        ">2 pools</a>",
                        "Missing: 2,000 kW of 4,000 kW upward, and",
                        "Trade energy")
                .containsOnlyOnce("<b>Charge low")
                .doesNotContain("At risk", "card warning");
        assertThat(page("/#/pool/a", 3)).contains("A passing doubt, which needs nobody: 1 unit is out of reach");
    }

    @Test
    void adviceNamesAnAmountOnlyWhereOneIsMissing() throws Exception {
        cluster.replicas.add(FakeCluster.lately("b", LackOfCover.SPEED));
        assertThat(page("/", 3))
                .containsSubsequence("Too slow", "Nothing is missing now")
                .doesNotContain("Missing:");
        cluster.replicas.set(1, FakeCluster.lackingBothWays("b"));
        assertThat(page("/#/pool/b", 3))
                .containsSubsequence("Charge low", "Missing: 1,000 kW of 2,000 kW downward.", "Untested");
    }

    @Test
    void deliveryThatMayBeOffIsMarkedAndSaysThatItMayBeLate() throws Exception {
        cluster.replicas.set(0, new Site.Seen(seen("a", 0, 1, true, 0).status().outdated(), 0));

        assertThat(page("/", 3))
                .containsSubsequence(
                        "1,480 kW?", "Delivery down</dt><dd>0.0 kW<", ">? Some units' readings are missing or late");
    }

    @Test
    void aSilentUnitsPageSaysSo() throws Exception {
        assertThat(page("/#/unit/%3Cb%3Eu1", 3)).contains("<dt>Trouble</dt><dd>Silent");
        assertThat(page("/#/unit/u2", 3)).contains("<dt>Trouble</dt><dd>None");
        assertThat(page("/#/unit/stranger", 3)).contains("<dt>Trouble</dt><dd>Not known");
    }

    @Test
    void downwardPowerKeepsItsSignAndEachLabelOfTheChartItsLine() throws Exception {
        cluster.replicas.set(0, FakeCluster.downward("a"));
        assertThat(page("/#/pool/a", 3))
                .contains("<dt>Target</dt><dd>-900 kW", "700 kW downward: units")
                .containsPattern("class=\"scale\">(<span>[^<]*</span>){2}</div>");
    }

    @Test
    void aSmallAmountIsNotShownAsNothing() throws Exception {
        cluster.replicas.set(0, FakeCluster.shortBy("a", 4_000));
        assertThat(page("/#/pool/a", 3)).contains("4.0 kW: units are silent");
    }

    @Test
    void anUnknownPoolIsNotSaidToLackAnEpoch() throws Exception {
        assertThat(page("/#/epoch/p99/1", 3)).contains("There is no pool p99").doesNotContain("p99 has no such epoch");
    }

    private HttpResponse<String> get(String path) throws Exception {
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(
                    HttpRequest.newBuilder(URI.create(address(path))).build(), HttpResponse.BodyHandlers.ofString());
        }
    }

    private String address(String path) {
        return "http://localhost:" + server.port() + path;
    }

    private String page(String path, int seconds) throws Exception {
        return Browser.page(address(path), seconds, folder);
    }

    /** It has stood for the whole period, so the record has no row of it there. */
    @Test
    void aPeriodListsTheAlarmThatStandsThroughIt() throws Exception {
        assertThat(alarmsOfAQuarter("")).contains("units are silent");
    }

    @Test
    void aNoteThatBeginsLikeAFormulaIsShownAsItWasTyped() throws Exception {
        assertThat(alarmsOfAQuarter(
                        "a-1,acknowledged,critical,short,,250,off,2027-01-15T07:50:00Z,,ada,'-500 kW agreed\n"))
                .contains(">-500 kW agreed<");
    }

    private String alarmsOfAQuarter(String rows) throws Exception {
        alarmRows = rows;
        String page = page("/#/pool/a/quarter", 4);
        int start = page.indexOf("Alarms in this period");
        return page.substring(start, page.indexOf("</section>", start));
    }

    @Test
    void aPoolOnManualIsFoundAsSuchBesideItsAlarm() throws Exception {
        cluster.replicas.set(0, FakeCluster.onManualAndShort("a"));

        assertThat(page("/#/pools/state/Manual", 3)).contains("1 of 2 pools");
    }

    @Test
    void theWorstOfFifteenShortPoolsHasACard() throws Exception {
        for (int number = 11; number <= 25; number++) {
            cluster.pools.add("p" + number);
            cluster.replicas.add(FakeCluster.shortBy("p" + number, number == 25 ? 1_400_000 : 100_000));
        }

        assertThat(page("/", 3)).contains("<h3>p25</h3>");
    }
}
