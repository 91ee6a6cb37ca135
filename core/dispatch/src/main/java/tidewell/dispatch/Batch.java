package tidewell.dispatch;

import com.google.protobuf.ByteString;
import tidewell.dispatch.wire.Relayed;
import tidewell.protocol.unit.Reports;

/**
 * A client's message of reports, as this holder read it.
 *
 * @param empty it is only a cloud's heartbeat. Those are all alike, and each of them is news.
 */
record Batch(int bucket, ByteString bytes, long fingerprint, boolean empty, long readMillis) {
    static Batch of(Reports reports, ByteString bytes, long readMillis) {
        return new Batch(
                reports.getShard(),
                bytes,
                RecentBatches.fingerprint(bytes),
                reports.getReportsCount() == 0,
                readMillis);
    }

    Relayed.Builder relayed(long nowMillis) {
        return Relayed.newBuilder()
                .setAgeMs(Math.clamp(nowMillis - readMillis, 0, Integer.MAX_VALUE))
                .setReports(bytes);
    }
}
