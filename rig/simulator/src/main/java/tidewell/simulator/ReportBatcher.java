package tidewell.simulator;

import java.util.ArrayList;
import java.util.List;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.Reports;

/** One client's reports for one pool. A direct unit's leave at once, and a cloud's in a batch for each bucket. */
final class ReportBatcher {
    static final long BATCH_MICROS = 50 * Timeline.MILLISECOND;
    /** Keeps a message under 1 MiB even if every report carries a full backlog. */
    static final int MAX_BATCH_REPORTS = 500;

    private static final long HEARTBEAT_MICROS = 200 * Timeline.MILLISECOND;

    final List<Site> sites = new ArrayList<>(1);

    private final Client client;
    private final PoolSites pool;
    private final World world;
    private final List<Report> waiting = new ArrayList<>(0);
    private long[] heartbeatDueMicros = new long[0];
    private long slotsVersion;

    ReportBatcher(Client client, PoolSites pool, World world) {
        this.client = client;
        this.pool = pool;
        this.world = world;
    }

    void add(Report report, long slotVersion) {
        int buckets = pool.layout().getShardsCount();
        if (client.isCloud()) {
            waiting.add(report);
            slotsVersion = waiting.size() == 1 ? slotVersion : Math.min(slotsVersion, slotVersion);
        } else if (buckets > 0) {
            send(Reports.newBuilder()
                    .setShard(report.getSlot() % buckets)
                    .setSlotsVersion(slotVersion)
                    .addReports(report));
        }
    }

    void flush(boolean withHeartbeats) {
        int buckets = pool.layout().getShardsCount();
        if (heartbeatDueMicros.length != buckets) {
            heartbeatDueMicros = new long[buckets];
        }
        if (buckets > 0 && client.speaks()) {
            sendBatches(buckets, withHeartbeats);
        }
        waiting.clear();
    }

    private void sendBatches(int buckets, boolean withHeartbeats) {
        var batches = new Reports.Builder[buckets];
        for (int bucket = 0; bucket < buckets; bucket++) {
            batches[bucket] = Reports.newBuilder()
                    .setShard(bucket)
                    .setCloud(client.name())
                    .setSlotsVersion(slotsVersion);
        }
        for (Report report : waiting) {
            Reports.Builder batch = batches[report.getSlot() % buckets];
            if (batch.getReportsCount() == MAX_BATCH_REPORTS) {
                send(batch);
                batch.clearReports();
            }
            batch.addReports(report);
        }
        long nowMicros = world.timeline().nowMicros();
        for (int bucket = 0; bucket < buckets; bucket++) {
            if (batches[bucket].getReportsCount() > 0 || (withHeartbeats && nowMicros >= heartbeatDueMicros[bucket])) {
                send(batches[bucket]);
                heartbeatDueMicros[bucket] = nowMicros + HEARTBEAT_MICROS;
            }
        }
    }

    private void send(Reports.Builder message) {
        world.network().send(client, pool.name, message.build());
    }
}
