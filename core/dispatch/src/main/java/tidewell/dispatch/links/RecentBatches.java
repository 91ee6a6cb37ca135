package tidewell.dispatch.links;

import java.util.zip.CRC32C;

/**
 * Recognises a batch of reports that has come through another holder, for far less than it costs to parse it. A copy
 * that it has forgotten is only asked for, or parsed, in vain. At most one batch in 65,000 is taken for another, which
 * costs what a lost message does.
 */
public final class RecentBatches {
    /** Every unit with a link of its own sends batches of one, and a copy comes within a tick or two. */
    private static final int UNITS_PER_PLACE = 2;

    private static final int LEAST_PLACES = 2_048;
    private static final int MOST_PLACES = 65_536;

    private long[] fingerprints = new long[LEAST_PLACES];

    public void grow(int units) {
        fingerprints = new long[Math.clamp(units / UNITS_PER_PLACE, LEAST_PLACES, MOST_PLACES)];
    }

    static long fingerprint(byte[] payload, int size) {
        var checksum = new CRC32C();
        checksum.update(payload, 0, size);
        return (long) size << Integer.SIZE | checksum.getValue();
    }

    public boolean has(long fingerprint) {
        return fingerprints[Math.floorMod(fingerprint, fingerprints.length)] == fingerprint;
    }

    public void add(long fingerprint) {
        fingerprints[Math.floorMod(fingerprint, fingerprints.length)] = fingerprint;
    }
}
