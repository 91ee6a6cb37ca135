package tidewell.node.peer;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.charset.StandardCharsets;

/**
 * One message between nodes. Its frame is a 4-byte length, the part's code, the group's name after its 1-byte length,
 * and the payload. A frame of length 0 only asks for a sign of life.
 *
 * @param group the pool, or the name of a call
 */
public record Message(Part part, String group, ByteString payload) {
    public static final int MAX_PAYLOAD_BYTES = 64 << 20;

    static final int MAX_FRAME_BYTES = MAX_PAYLOAD_BYTES + 1_024;

    int frameBytes() {
        return Integer.BYTES + 2 + group.length() + payload.size();
    }

    void writeFrame(ByteBuf frames) {
        frames.writeInt(frameBytes() - Integer.BYTES).writeByte(part.code).writeByte(group.length());
        frames.writeCharSequence(group, StandardCharsets.US_ASCII);
        payload.asReadOnlyByteBufferList().forEach(frames::writeBytes);
    }

    /** From a frame without its length. The payload is a copy on the heap, which the receiver may keep. */
    static Message read(ByteBuf frame) {
        Part part = Part.of(frame.readByte());
        String group = frame.readString(frame.readUnsignedByte(), StandardCharsets.US_ASCII);
        return new Message(part, group, UnsafeByteOperations.unsafeWrap(ByteBufUtil.getBytes(frame)));
    }
}
