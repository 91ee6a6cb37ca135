package tidewell.simulator;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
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
    private List<Encoded> waiting = new ArrayList<>(0);
    private long[] heartbeatDueMicros = new long[0];
    private long slotsVersion;

    ReportBatcher(Client client, PoolSites pool, World world) {
        this.client = client;
        this.pool = pool;
        this.world = world;
    }

    /** A unit's report, as it is taken to its client. */
    sealed interface Parcel {
        long slotVersion();

        default long readAhead() {
            return 0;
        }
    }

    private record Direct(Report report, long slotVersion) implements Parcel {}

    private record Encoded(byte[] report, int slot, long slotVersion) implements Parcel {
        @Override
        public long readAhead() {
            return (long) report[0] + report[report.length - 1];
        }
    }

    /** A report is cheapest to encode while it is at hand, and not when its batch leaves. */
    Parcel pack(Report report, long slotVersion) {
        return client.isCloud()
                ? new Encoded(report.toByteArray(), report.getSlot(), slotVersion)
                : new Direct(report, slotVersion);
    }

    Parcel withoutRecords(Parcel parcel) {
        try {
            return switch (parcel) {
                case Direct(Report report, long version) -> withoutRecords(report, version);
                case Encoded encoded -> withoutRecords(Report.parseFrom(encoded.report), encoded.slotVersion);
            };
        } catch (IOException impossible) {
            throw new AssertionError(impossible);
        }
    }

    private Parcel withoutRecords(Report report, long slotVersion) {
        return pack(report.toBuilder().clearRecords().clearOpenRecord().build(), slotVersion);
    }

    void add(Parcel parcel) {
        int buckets = pool.layout().getShardsCount();
        if (parcel instanceof Encoded encoded) {
            waiting.add(encoded);
            slotsVersion = waiting.size() == 1 ? encoded.slotVersion : Math.min(slotsVersion, encoded.slotVersion);
        } else if (buckets > 0 && parcel instanceof Direct(Report report, long version)) {
            var message = Reports.newBuilder()
                    .setShard(report.getSlot() % buckets)
                    .setSlotsVersion(version)
                    .addReports(report);
            world.network().send(client, pool.name, message.build());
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
        if (!waiting.isEmpty()) {
            waiting = new ArrayList<>(waiting.size());
        }
    }

    private void sendBatches(int buckets, boolean withHeartbeats) {
        List<List<Encoded>> batches = new ArrayList<>(buckets);
        for (int bucket = 0; bucket < buckets; bucket++) {
            batches.add(new ArrayList<>());
        }
        for (Encoded report : waiting) {
            List<Encoded> batch = batches.get(report.slot % buckets);
            if (batch.size() == MAX_BATCH_REPORTS) {
                send(report.slot % buckets, batch);
                batch.clear();
            }
            batch.add(report);
        }
        long nowMicros = world.timeline().nowMicros();
        for (int bucket = 0; bucket < buckets; bucket++) {
            if (!batches.get(bucket).isEmpty() || (withHeartbeats && nowMicros >= heartbeatDueMicros[bucket])) {
                send(bucket, batches.get(bucket));
                heartbeatDueMicros[bucket] = nowMicros + HEARTBEAT_MICROS;
            }
        }
    }

    /** In protobuf, fields that are written after a message are part of it. */
    private void send(int bucket, List<Encoded> batch) {
        Reports head = Reports.newBuilder()
                .setShard(bucket)
                .setCloud(client.name())
                .setSlotsVersion(slotsVersion)
                .build();
        int size = head.getSerializedSize();
        for (Encoded each : batch) {
            size += CodedOutputStream.computeByteArraySize(Reports.REPORTS_FIELD_NUMBER, each.report);
        }
        byte[] message = new byte[size];
        try {
            CodedOutputStream out = CodedOutputStream.newInstance(message);
            head.writeTo(out);
            for (Encoded each : batch) {
                out.writeByteArray(Reports.REPORTS_FIELD_NUMBER, each.report);
            }
        } catch (IOException impossible) {
            throw new AssertionError(impossible);
        }
        world.network().send(client, pool.name, bucket, message);
    }
}
