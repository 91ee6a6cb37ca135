package tidewell.scenario;

import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * The datagram with which an operator reads a simulator's clock. The answer is the question with the simulator's two
 * fields filled in, so it is never the larger.
 */
public record ClockProbe(long askedMicros, int simulator, long simulatorMicros) {
    public static final int BYTES = 24;

    /** "TWC" and the version. */
    private static final int MARK = 0x5457_4301;

    private static final int UNANSWERED = -1;

    public static ClockProbe question(long askedMicros) {
        return new ClockProbe(askedMicros, UNANSWERED, 0);
    }

    public boolean answered() {
        return simulator != UNANSWERED;
    }

    public byte[] encode() {
        return ByteBuffer.allocate(BYTES)
                .putInt(MARK)
                .putLong(askedMicros)
                .putInt(simulator)
                .putLong(simulatorMicros)
                .array();
    }

    /** Empty for any other datagram. */
    public static Optional<ClockProbe> decode(ByteBuffer bytes) {
        return bytes.remaining() == BYTES && bytes.getInt() == MARK
                ? Optional.of(new ClockProbe(bytes.getLong(), bytes.getInt(), bytes.getLong()))
                : Optional.empty();
    }
}
