package tidewell.node.oncall;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.IOException;
import java.io.OutputStream;
import tidewell.common.Words;
import tidewell.dispatch.host.Answer;
import tidewell.node.api.Targets;
import tidewell.node.runtime.NodeCounters;
import tidewell.protocol.NoticeKinds;
import tidewell.protocol.log.Notice;
import tidewell.web.Access;
import tidewell.web.Response;
import tidewell.web.Router;

/** {@code GET /metrics}, for Prometheus. Counters are kept as things happen; gauges come from one status. */
public final class Metrics {
    static final String PREFIX = "tidewell_";

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final Counter targets = Counter.builder()
            .name(PREFIX + "targets")
            .help("Attempts at a target that came to this node, by answer")
            .labelNames("pool", "answer")
            .withoutExemplars()
            .register(registry);
    private final Counter notices = Counter.builder()
            .name(PREFIX + "notices")
            .help("Notices that this node has streamed to the operator")
            .labelNames("pool", "kind")
            .withoutExemplars()
            .register(registry);
    private final Histogram acceptance = Histogram.builder()
            .name(PREFIX + "target_accept_seconds")
            .help("From a target's arrival until it was accepted")
            .classicOnly()
            .classicUpperBounds(0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2)
            .withoutExemplars()
            .register(registry);

    public Metrics(NodeCounters counters) {
        for (NodeCounters.Count count : NodeCounters.Count.values()) {
            CounterWithCallback.builder()
                    .name(PREFIX + Words.of(count))
                    .help(count.meaning())
                    .callback(counter -> counter.call((double) counters.get(count)))
                    .register(registry);
        }
    }

    public void answered(Targets.Answered attempt) {
        String word = switch (attempt.answer()) {
            case Answer.Accepted _ -> {
                acceptance.observe(attempt.tookMillis() / 1_000.0);
                yield "accepted";
            }
            case Answer.Refused _ -> "refused";
            case Answer.Unknown _ -> "unknown";
        };
        targets.labelValues(attempt.pool(), word).inc();
    }

    public void noticed(String pool, Notice notice) {
        notices.labelValues(pool, kindOf(notice)).inc();
    }

    /** One that awaits meters is routine, and must not set off an alert on doubts. */
    static String kindOf(Notice notice) {
        return notice.getAwaitingMeters() ? "awaiting_meters" : Words.of(notice.getKind());
    }

    public void mount(Router router, SelfCheck self, BackupTimes backups) {
        router.get(
                "/metrics",
                Access.SCRAPE,
                _ -> Response.stream(PrometheusTextFormatWriter.CONTENT_TYPE, out -> write(self, backups, out)));
    }

    private void write(SelfCheck self, BackupTimes backups, OutputStream out) throws IOException {
        NodeStatus status = self.status();
        var gauges = new Gauges();
        gauges.ofNode(status);
        gauges.ofStrain(self.strain());
        gauges.ofBackups(backups.agesInSeconds());
        gauges.ofClock(self.clockError());
        status.shards().forEach(shard -> gauges.ofLog(status.node(), shard));
        for (PoolView pool : status.pools()) {
            gauges.ofPool(status.node(), pool);
            // A counter that first appears at 1 shows no increase, and an alert would miss the first notice.
            for (Notice.Kind kind : Notice.Kind.values()) {
                if (kind != Notice.Kind.UNRECOGNIZED && !NoticeKinds.isGoodNews(kind)) {
                    notices.initLabelValues(pool.pool(), Words.of(kind));
                }
            }
        }
        var all = MetricSnapshots.builder();
        registry.scrape().forEach(all::metricSnapshot);
        gauges.snapshots().forEach(all::metricSnapshot);
        PrometheusTextFormatWriter.create().write(out, all.build());
    }
}
