package tidewell.node.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.DecoderException;

/**
 * The first bytes on a connection between nodes. They keep a wrong address or a wrong version from reaching Raft.
 *
 * @param cluster a hash of the cluster's name
 */
record Greeting(int cluster, int from, int to) {
    static final int BYTES = 5 * Integer.BYTES;

    private static final int MAGIC = 0x54494445;
    private static final int VERSION = 1;

    ByteBuf bytes() {
        return Unpooled.copyInt(MAGIC, VERSION, cluster, from, to);
    }

    static Greeting read(ByteBuf bytes) {
        if (bytes.readInt() != MAGIC) {
            throw new DecoderException("it is not a Tidewell node, or only one of the two uses TLS");
        }
        int version = bytes.readInt();
        if (version != VERSION) {
            throw new DecoderException("it speaks version " + version + " of the peer protocol, not " + VERSION);
        }
        return new Greeting(bytes.readInt(), bytes.readInt(), bytes.readInt());
    }
}
