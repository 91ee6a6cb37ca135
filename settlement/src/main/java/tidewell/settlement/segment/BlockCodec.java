package tidewell.settlement.segment;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;

/** Stores each column of a block as varints of the change from the row before, under zstd. */
final class BlockCodec {
    private BlockCodec() {}

    static byte[] encode(Block block) throws IOException {
        var bytes = new ByteArrayOutputStream();
        var out = CodedOutputStream.newInstance(bytes);
        out.writeUInt32NoTag(block.starts().length);
        write(block.starts(), out);
        for (int[] column : columns(block)) {
            write(column, out);
        }
        out.writeRawBytes(block.report());
        out.flush();
        return Compression.pack(bytes.toByteArray());
    }

    static Block decode(byte[] section) throws IOException {
        var in = CodedInputStream.newInstance(Compression.unpack(section));
        int[] starts = new int[in.readUInt32()];
        read(starts, in);
        Block block = Block.allocate(starts);
        for (int[] column : columns(block)) {
            read(column, in);
        }
        System.arraycopy(in.readRawBytes(block.rows()), 0, block.report(), 0, block.rows());
        return block;
    }

    private static int[][] columns(Block block) {
        return new int[][] {
            block.revision(), block.setpointWatts(), block.holdMillis(), block.deliveredWatts(), block.inForceMillis()
        };
    }

    private static void write(int[] column, CodedOutputStream out) throws IOException {
        for (int i = 0; i < column.length; i++) {
            out.writeSInt32NoTag(column[i] - (i == 0 ? 0 : column[i - 1]));
        }
    }

    private static void read(int[] column, CodedInputStream in) throws IOException {
        for (int i = 0; i < column.length; i++) {
            column[i] = in.readSInt32() + (i == 0 ? 0 : column[i - 1]);
        }
    }
}
