package tidewell.node.oncall;

import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidewell.common.Words;
import tidewell.dispatch.overload.CpuStrain;
import tidewell.dispatch.status.Condition;

/** The gauges of one status of a node. */
final class Gauges {
    private final Map<String, GaugeSnapshot.Builder> byName = new LinkedHashMap<>();

    void ofNode(NodeStatus status) {
        add("ready", "1 if every pool on this node is ready and whole", Labels.EMPTY, one(status.ready()));
        add("build_info", "Always 1, with the release as its label", Labels.of("version", Release.VERSION), 1);
        add("links", "Connected MQTT clients", Labels.EMPTY, status.links());
        for (CpuStrain.Work work : CpuStrain.Work.values()) {
            String word = Words.of(work);
            add(
                    "shedding",
                    "1 while this work gives way to targets",
                    Labels.of("work", word),
                    one(status.shedding().contains(word)));
        }
        if (status.diskBytes() != null) {
            add(
                    "disk_used_bytes",
                    "Size of the data folder",
                    Labels.EMPTY,
                    status.diskBytes().doubleValue());
        }
        add("disk_free_bytes", "Free space beside the data folder", Labels.EMPTY, (double) status.diskFreeBytes());
        add("cpu_seconds", "CPU time since the process started", Labels.EMPTY, status.cpuS());
        add("peak_resident_bytes", "Most memory held since then", Labels.EMPTY, status.peakRssMb() * 1_048_576.0);
        for (String severity : new String[] {Finding.CRITICAL, Finding.WARNING}) {
            double count = (double) status.findings().stream()
                    .filter(it -> it.severity().equals(severity))
                    .count();
            add("findings", "What this node finds wrong with itself", Labels.of("severity", severity), count);
        }
    }

    void ofStrain(CpuStrain strain) {
        add("strain_seconds", "How late ticks have lately been", Labels.EMPTY, strain.lateMillis() / 1_000);
    }

    void ofClock(Duration error) {
        add(
                "clock_error_seconds",
                "How far this machine's clock is ahead of the agreed time",
                Labels.EMPTY,
                (double) error.toMillis() / 1_000);
    }

    void ofBackups(Map<String, Double> ages) {
        ages.forEach((copy, seconds) ->
                add("backup_age_seconds", "Of the newest whole backup, or +Inf", Labels.of("copy", copy), seconds));
    }

    /** Of a pool's log, or a shard's. */
    void ofLog(int node, PoolView view) {
        Labels pool = Labels.of("pool", view.pool());
        add("pool_ready", "1 if this replica keeps up with its log and hears a coordinator", pool, one(view.ready()));
        add("pool_coordinator", "1 on the pool's coordinator", pool, one(view.ready() && view.coordinator() == node));
        add(
                "pool_replicas",
                "How many replicas the pool should have",
                pool,
                view.replicas().size());
        add(
                "pool_waiting_for",
                "Nodes that this replica waits for after a restart",
                pool,
                view.waitingFor().size());
        add("pool_token", "Rises with each election", pool, (double) view.token());
    }

    void ofPool(int node, PoolView view) {
        ofLog(node, view);
        Labels pool = Labels.of("pool", view.pool());
        add("pool_sold_watts", "The most that is ever sold in each direction", pool, view.soldKw() * 1_000);
        for (Condition condition : Condition.values()) {
            add(
                    "pool_condition",
                    "1 while it holds",
                    pool.add("condition", Words.of(condition)),
                    one(view.is(condition)));
        }
        if (view.ready()) {
            ofFigures(pool, view);
        }
    }

    private void ofFigures(Labels pool, PoolView view) {
        for (String severity : new String[] {Finding.CRITICAL, Finding.WARNING}) {
            boolean stands = view.alarmFinding()
                    .filter(it -> it.severity().equals(severity))
                    .isPresent();
            add("pool_alarm", "1 while the pool's alarm needs a person", pool.add("severity", severity), one(stands));
        }
        // One cause can hold in both directions.
        view.findings().stream()
                .collect(Collectors.toMap(
                        it -> pool.merge(
                                Labels.of("cause", it.cause(), "severity", it.severity(), "origin", it.origin())),
                        it -> Math.abs(it.kw()) * 1_000,
                        Math::max))
                .forEach((labels, watts) ->
                        add("pool_finding_watts", "What is missing, for as long as the finding holds", labels, watts));
        add(
                "pool_target_watts",
                "The target in force, positive upward, or 0 if none stands",
                pool,
                view.targetStands() ? view.targetKw() * 1_000 : 0);
        add("pool_scheduled_watts", "The energy schedule in force, positive upward", pool, view.scheduledKw() * 1_000);
        add("pool_target_age_seconds", "Since it was due", pool, view.targetAgeMs() / 1_000.0);
        add(
                "pool_delivered_watts",
                "Metered delivery of answering units, less the schedule",
                pool,
                view.deliveredKw() * 1_000);
        add("pool_figures_good", "0 while that delivery may lack power", pool, one(view.hasGoodFigures()));
        add("pool_unstored_units", "Units with records not yet in the log", pool, view.unstoredUnits());
        add("pool_short_watts", "What is missing while the pool is short", pool, view.shortKw() * 1_000);
        add(
                "pool_uncovered_watts",
                "What the loss of the worst failure domain would leave uncovered",
                pool,
                view.uncoveredKw() * 1_000);
        Map.of("up", view.up(), "down", view.down()).forEach((direction, way) -> {
            Labels labels = pool.add("direction", direction);
            add("pool_award_watts", "What is sold now", labels, way.soldKw() * 1_000);
            add("pool_usable_watts", "What answering units can deliver", labels, way.usableKw() * 1_000);
            add("pool_in_time_watts", "What they reach from rest by the deadline", labels, way.inTimeKw() * 1_000);
            add("pool_firm_watts", "What is left after losing the worst failure domain", labels, way.firmKw() * 1_000);
            add(
                    "pool_lasting_watts",
                    "The firm power that the charge sustains for 45 minutes",
                    labels,
                    way.lastingKw() * 1_000);
            add("pool_energy_joules", "What answering units can still give or take", labels, way.energyKwh() * 3.6e6);
            add("pool_reserve_watts", "Headroom beyond the target", labels, way.reserveKw() * 1_000);
            add("pool_withheld_watts", "What the grid's limits keep back", labels, way.withheldKw() * 1_000);
            add("pool_covered", "1 if firm power lasts for what was sold", labels, one(way.covered()));
        });
        view.makers()
                .forEach(maker -> Map.of(
                                "answering", maker.answering(), "silent", maker.silent(), "set_aside", maker.setAside())
                        .forEach((state, units) -> add(
                                "pool_units",
                                "Units by maker and state",
                                pool.merge(Labels.of("maker", maker.name(), "state", state)),
                                units)));
    }

    Stream<GaugeSnapshot> snapshots() {
        return byName.values().stream().map(GaugeSnapshot.Builder::build);
    }

    private void add(String name, String help, Labels labels, double value) {
        byName.computeIfAbsent(
                        name,
                        _ -> GaugeSnapshot.builder().name(Metrics.PREFIX + name).help(help))
                .dataPoint(GaugeDataPointSnapshot.builder()
                        .labels(labels)
                        .value(value)
                        .build());
    }

    private static double one(boolean holds) {
        return holds ? 1 : 0;
    }
}
