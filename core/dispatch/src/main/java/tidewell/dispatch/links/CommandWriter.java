package tidewell.dispatch.links;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.Commands;
import tidewell.protocol.unit.Downlink;

/** Encodes one {@link Downlink} of commands after another in the same buffer, with no object for a command. */
final class CommandWriter {
    private static final int TYPE_BITS = 3;
    private static final int LENGTH = WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final int DIGIT_BITS = 7;
    private static final int MORE = 0x80;
    /** Room for the message's own tag and length, which are written last. */
    private static final int START = 6;
    /** With its tag and length. So that length takes one byte. */
    private static final int MAX_COMMAND_BYTES = 96;

    private byte[] bytes = {};
    private ByteBuffer buffer = ByteBuffer.wrap(bytes);
    private int at;
    private int count;

    /** Of the commands in an unfinished message. */
    int count() {
        return count;
    }

    int capacity() {
        return bytes.length;
    }

    /** @param header an encoded {@link Commands} that has no command yet */
    void begin(ByteString header) {
        at = START + header.size();
        makeRoom();
        header.copyTo(bytes, START);
    }

    /** @param setpoints a revision's commands, or its keep-alives */
    void add(Setpoints setpoints, int index, int poolSlot, long bootId, long applyByMillis, long storedStamp) {
        makeRoom();
        byte[] out = bytes;
        out[at] = Commands.COMMANDS_FIELD_NUMBER << TYPE_BITS | LENGTH;
        int end = field(out, at + 2, Command.SLOT_FIELD_NUMBER, poolSlot);
        out[end] = Command.BOOT_ID_FIELD_NUMBER << TYPE_BITS | WireFormat.WIRETYPE_FIXED64;
        buffer.putLong(end + 1, bootId);
        end = field(out, end + 1 + Long.BYTES, Command.APPLY_BY_MS_FIELD_NUMBER, applyByMillis);
        boolean keeps = setpoints.getKeptStampsCount() > 0;
        if (!keeps) {
            end = field(
                    out,
                    end,
                    Command.SETPOINT_W_FIELD_NUMBER,
                    CodedOutputStream.encodeZigZag32(setpoints.getWatts(index)));
            end = field(out, end, Command.HOLD_MS_FIELD_NUMBER, setpoints.getHoldMs(index));
        }
        end = field(out, end, Command.STORED_EPOCH_FIELD_NUMBER, Stamp.epoch(storedStamp));
        end = field(out, end, Command.STORED_REVISION_FIELD_NUMBER, Stamp.revision(storedStamp));
        end = field(
                out,
                end,
                Command.PACE_MS_FIELD_NUMBER,
                setpoints.getPaceMsCount() == 0 ? 0 : setpoints.getPaceMs(index));
        end = field(
                out,
                end,
                Command.LEASE_MS_FIELD_NUMBER,
                keeps ? setpoints.getHoldMs(index) : Leases.leaseMillis(setpoints, index));
        if (keeps) {
            end = field(out, end, Command.KEEPS_EPOCH_FIELD_NUMBER, Stamp.epoch(setpoints.getKeptStamps(index)));
            end = field(out, end, Command.KEEPS_REVISION_FIELD_NUMBER, Stamp.revision(setpoints.getKeptStamps(index)));
        }
        out[at + 1] = (byte) (end - at - 2);
        at = end;
        count++;
    }

    /** The whole message, which is good until the next begins. */
    ByteBuffer finish() {
        count = 0;
        int from = START - CodedOutputStream.computeUInt32SizeNoTag(at - START) - 1;
        bytes[from] = Downlink.COMMANDS_FIELD_NUMBER << TYPE_BITS | LENGTH;
        varint(bytes, from + 1, at - START);
        return ByteBuffer.wrap(bytes, from, at - from);
    }

    private void makeRoom() {
        if (at + MAX_COMMAND_BYTES > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * at + MAX_COMMAND_BYTES);
            buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        }
    }

    private static int field(byte[] out, int from, int number, int unsigned) {
        return field(out, from, number, Integer.toUnsignedLong(unsigned));
    }

    /** Gives the place behind it. A zero is left out. */
    private static int field(byte[] out, int from, int number, long value) {
        out[from] = (byte) (number << TYPE_BITS);
        return value == 0 ? from : varint(out, from + 1, value);
    }

    private static int varint(byte[] out, int from, long value) {
        int end = from;
        long rest = value;
        for (; rest >>> DIGIT_BITS != 0; rest >>>= DIGIT_BITS) {
            out[end++] = (byte) (rest | MORE);
        }
        out[end] = (byte) rest;
        return end + 1;
    }
}
