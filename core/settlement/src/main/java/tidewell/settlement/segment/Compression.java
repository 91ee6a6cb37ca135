package tidewell.settlement.segment;

import com.github.luben.zstd.Zstd;
import java.io.IOException;

/** One zstd frame. */
final class Compression {
    private static final int LEVEL = 1;
    private static final int MAX_UNPACKED_BYTES = 1 << 29;

    private Compression() {}

    static byte[] pack(byte[] plain) {
        return Zstd.compress(plain, LEVEL);
    }

    static byte[] unpack(byte[] frame) throws IOException {
        long size = Zstd.getFrameContentSize(frame);
        if (size < 0 || size > MAX_UNPACKED_BYTES) {
            throw new IOException("a zstd frame claims " + size + " bytes");
        }
        return size == 0 ? new byte[0] : Zstd.decompress(frame, (int) size);
    }
}
