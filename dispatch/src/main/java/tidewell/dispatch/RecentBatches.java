package tidewell.dispatch;

import com.google.protobuf.ByteString;
import java.util.zip.CRC32C;

/**
 * Recognises a batch of reports that has come through another holder, for far less than it costs to parse it. A copy
 * that it has forgotten is only parsed in vain. At most one batch in eight million is taken for another, which costs
 * what a lost message does.
 */
final class RecentBatches {
    private static final int PLACES = 512;

    private final long[] fingerprints = new long[PLACES];

    static long fingerprint(ByteString payload) {
        var checksum = new CRC32C();
        payload.asReadOnlyByteBufferList().forEach(checksum::update);
        return (long) payload.size() << Integer.SIZE | checksum.getValue();
    }

    boolean has(long fingerprint) {
        return fingerprints[Math.floorMod(fingerprint, PLACES)] == fingerprint;
    }

    void add(long fingerprint) {
        fingerprints[Math.floorMod(fingerprint, PLACES)] = fingerprint;
    }
}
