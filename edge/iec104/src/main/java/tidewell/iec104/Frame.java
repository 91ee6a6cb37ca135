package tidewell.iec104;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Optional;

/** An APDU: the start byte, a length, four control bytes, and in an information frame an ASDU. */
sealed interface Frame {
    byte START = 0x68;
    int CONTROL_BYTES = 4;
    int MAX_LENGTH = 253;

    /** Frames are numbered modulo this. */
    int NUMBERS = 1 << 15;

    /** {@code acknowledged} is the number of the next frame that its sender expects. */
    record Information(int number, int acknowledged, Asdu asdu) implements Frame {}

    record Supervisory(int acknowledged) implements Frame {}

    enum Control implements Frame {
        START_ACT(0x07),
        START_CON(0x0B),
        STOP_ACT(0x13),
        STOP_CON(0x23),
        TEST_ACT(0x43),
        TEST_CON(0x83);

        private final int code;

        Control(int code) {
            this.code = code;
        }
    }

    /** Takes the next frame off the bytes. If it is not all there yet, it takes nothing. */
    static Optional<Frame> decode(ByteBuffer bytes) {
        int at = bytes.position();
        if (bytes.hasRemaining() && bytes.get(at) != START) {
            throw new Violation(
                    "a frame starts with 0x%02X, not 0x68: is this an IEC 104 master?".formatted(bytes.get(at)));
        }
        if (bytes.remaining() < 2) {
            return Optional.empty();
        }
        int length = Byte.toUnsignedInt(bytes.get(at + 1));
        if (length < CONTROL_BYTES || length > MAX_LENGTH) {
            throw new Violation("a frame has the length " + length);
        }
        if (bytes.remaining() < 2 + length) {
            return Optional.empty();
        }
        bytes.position(at + 2 + length);
        return Optional.of(parse(bytes.slice(at + 2, length).order(ByteOrder.LITTLE_ENDIAN)));
    }

    private static Frame parse(ByteBuffer body) {
        int first = Short.toUnsignedInt(body.getShort());
        int second = Short.toUnsignedInt(body.getShort());
        if (second % 2 == 0 && first % 2 == 0) {
            return new Information(first >> 1, second >> 1, Asdu.decode(body));
        }
        if (second % 2 == 0 && first == 1 && !body.hasRemaining()) {
            return new Supervisory(second >> 1);
        }
        return Arrays.stream(Control.values())
                .filter(control -> control.code == first && second == 0 && !body.hasRemaining())
                .findAny()
                .orElseThrow(() -> new Violation("a frame has the control field %04X %04X".formatted(first, second)));
    }

    default byte[] encode() {
        var bytes = ByteBuffer.allocate(2 + MAX_LENGTH)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(START)
                .put((byte) 0);
        switch (this) {
            case Information(int number, int acknowledged, Asdu asdu) ->
                asdu.encode(bytes.putShort((short) (number << 1)).putShort((short) (acknowledged << 1)));
            case Supervisory(int acknowledged) -> bytes.putShort((short) 1).putShort((short) (acknowledged << 1));
            case Control control -> bytes.putInt(control.code);
        }
        bytes.put(1, (byte) (bytes.position() - 2));
        return Arrays.copyOf(bytes.array(), bytes.position());
    }
}
