package tidewell.iec104;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * One message of the application layer, with the field sizes that part 104 fixes.
 *
 * @param qualifier the number of objects, with the sequence bit
 * @param cause the cause of transmission, with the negative and test bits
 * @param objects each is an address of three bytes and its elements
 */
record Asdu(int type, int qualifier, int cause, int originator, int commonAddress, ByteString objects) {
    static final int SINGLE_POINT = 1;
    static final int MEASUREMENT = 13;
    static final int TIMED_SINGLE_POINT = 30;
    static final int TIMED_MEASUREMENT = 36;
    static final int SETPOINT = 50;
    static final int TIMED_SETPOINT = 63;
    static final int INTERROGATION = 100;
    static final int CLOCK_SYNCHRONISATION = 103;
    static final int TIMED_TEST = 107;

    static final int PERIODIC = 1;
    static final int SPONTANEOUS = 3;
    static final int ACTIVATION = 6;
    static final int CONFIRMATION = 7;
    static final int DEACTIVATION = 8;
    static final int DEACTIVATION_CONFIRMATION = 9;
    static final int TERMINATION = 10;
    static final int INTERROGATED = 20;
    static final int UNKNOWN_TYPE = 44;
    static final int UNKNOWN_CAUSE = 45;
    static final int UNKNOWN_COMMON_ADDRESS = 46;
    static final int UNKNOWN_OBJECT_ADDRESS = 47;

    static final int GLOBAL_ADDRESS = 0xFFFF;
    static final int ADDRESS_BYTES = 3;

    private static final int HEADER_BYTES = 6;
    static final int MAX_OBJECT_BYTES = Frame.MAX_LENGTH - Frame.CONTROL_BYTES - HEADER_BYTES;

    private static final int NEGATIVE = 0x40;
    private static final int TEST = 0x80;

    static Asdu decode(ByteBuffer bytes) {
        if (bytes.remaining() < HEADER_BYTES + ADDRESS_BYTES) {
            throw new Violation("an ASDU has only " + bytes.remaining() + " bytes");
        }
        return new Asdu(
                Byte.toUnsignedInt(bytes.get()),
                Byte.toUnsignedInt(bytes.get()),
                Byte.toUnsignedInt(bytes.get()),
                Byte.toUnsignedInt(bytes.get()),
                Short.toUnsignedInt(bytes.getShort()),
                ByteString.copyFrom(bytes));
    }

    void encode(ByteBuffer bytes) {
        bytes.put((byte) type)
                .put((byte) qualifier)
                .put((byte) cause)
                .put((byte) originator)
                .putShort((short) commonAddress);
        objects.copyTo(bytes);
    }

    /** Without the test bit. A command with the negative bit set has no cause that a station knows. */
    int plainCause() {
        return cause & ~TEST;
    }

    /** It was made under test conditions, and must not move anything. */
    boolean test() {
        return (cause & TEST) != 0;
    }

    int objectAddress() {
        var bytes = objects.asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
        return Short.toUnsignedInt(bytes.getShort()) | Byte.toUnsignedInt(bytes.get()) << Short.SIZE;
    }

    /** The elements of a command, which has exactly one object of this size. */
    ByteBuffer elements(int size) {
        if (qualifier != 1 || objects.size() != ADDRESS_BYTES + size) {
            throw new Violation(
                    "a command of type " + type + " must have one object of " + (ADDRESS_BYTES + size) + " bytes");
        }
        return objects.substring(ADDRESS_BYTES).asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
    }

    Asdu mirrored(int newCause) {
        return new Asdu(type, qualifier, newCause | (cause & TEST), originator, commonAddress, objects);
    }

    Asdu refused(int newCause) {
        return mirrored(newCause | NEGATIVE);
    }

    Asdu at(int address) {
        return new Asdu(type, qualifier, cause, originator, address, objects);
    }

    Asdu withElements(ByteString elements) {
        return new Asdu(
                type,
                qualifier,
                cause,
                originator,
                commonAddress,
                objects.substring(0, ADDRESS_BYTES).concat(elements));
    }
}
