package tidewell.node.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.DecoderException;

/**
 * The first bytes on a connection between nodes. They keep a wrong address or a wrong version from reaching Raft.
 * Every release keeps this frame. The answer is one byte, {@link Versions#answerTo}, which is then repeated as a sign of life.
 *
 * @param cluster a hash of the cluster's name
 */
record Greeting(Versions versions, int cluster, int from, int to) {
    static final int BYTES = 5 * Integer.BYTES;

    private static final int MAGIC = 0x54494445;

    static Greeting of(Versions versions, String cluster, int from, int to) {
        return new Greeting(versions, cluster.hashCode(), from, to);
    }

    ByteBuf bytes() {
        return Unpooled.copyInt(MAGIC, versions.word(), cluster, from, to);
    }

    static Greeting read(ByteBuf bytes) {
        if (bytes.readInt() != MAGIC) {
            throw new DecoderException("it is not a Tidewell node, or only one of the two uses TLS");
        }
        return new Greeting(Versions.of(bytes.readInt()), bytes.readInt(), bytes.readInt(), bytes.readInt());
    }
}
