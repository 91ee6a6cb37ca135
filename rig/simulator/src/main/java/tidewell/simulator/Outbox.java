package tidewell.simulator;

import java.util.ArrayList;
import java.util.List;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.Reports;

/** One client's reports for one pool. A direct unit's leave at once, and a cloud's in a batch for each shard. */
final class Outbox {
    static final long BATCH_MICROS = 50 * Timeline.MILLISECOND;
    /** Keeps a message under 1 MiB even if every report carries a full backlog. */
    static final int MAX_BATCH_REPORTS = 500;

    private static final long HEARTBEAT_MICROS = 200 * Timeline.MILLISECOND;

    final List<Site> sites = new ArrayList<>(1);

    private final Client client;
    private final PoolSites pool;
    private final World world;
    private final List<Report> batch = new ArrayList<>(0);
    private long[] heartbeatDueMicros = new long[0];
    private long slotsVersion;

    Outbox(Client client, PoolSites pool, World world) {
        this.client = client;
        this.pool = pool;
        this.world = world;
    }

    void add(Report report, long slotVersion) {
        int shards = pool.layout().getShardsCount();
        if (client.isCloud()) {
            batch.add(report);
            slotsVersion = batch.size() == 1 ? slotVersion : Math.min(slotsVersion, slotVersion);
        } else if (shards > 0) {
            send(Reports.newBuilder()
                    .setShard(report.getSlot() % shards)
                    .setSlotsVersion(slotVersion)
                    .addReports(report));
        }
    }

    void flush(boolean withHeartbeats) {
        int shards = pool.layout().getShardsCount();
        if (heartbeatDueMicros.length != shards) {
            heartbeatDueMicros = new long[shards];
        }
        for (int shard = 0; shard < shards && client.speaks(); shard++) {
            flushShard(shard, shards, withHeartbeats);
        }
        batch.clear();
    }

    private void flushShard(int shard, int shards, boolean withHeartbeat) {
        long nowMicros = world.timeline().nowMicros();
        var message =
                Reports.newBuilder().setShard(shard).setCloud(client.name()).setSlotsVersion(slotsVersion);
        for (Report report : batch) {
            if (report.getSlot() % shards == shard) {
                if (message.getReportsCount() == MAX_BATCH_REPORTS) {
                    send(message);
                    message.clearReports();
                }
                message.addReports(report);
            }
        }
        if (message.getReportsCount() > 0 || (withHeartbeat && nowMicros >= heartbeatDueMicros[shard])) {
            send(message);
            heartbeatDueMicros[shard] = nowMicros + HEARTBEAT_MICROS;
        }
    }

    private void send(Reports.Builder message) {
        world.network().send(client, pool.name, message.build());
    }
}
