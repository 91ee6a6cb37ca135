package tidewell.settlement.segment;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.util.Native;
import java.io.IOException;
import java.nio.file.Path;
import tidewell.common.Durable;
import tidewell.common.InputException;

/** One zstd frame. */
public final class Compression {
    private static final int LEVEL = 1;
    private static final int MAX_UNPACKED_BYTES = 1 << 29;
    /** Where zstd-jni unpacks its native library. */
    private static final String FOLDER_PROPERTY = "ZstdTempFolder";

    private Compression() {}

    /** Loads zstd through the temporary folder, or through this one if that is missing, full or {@code noexec}. True if it took this one. */
    public static boolean load(Path spareFolder) {
        try {
            Native.load();
            return false;
        } catch (LinkageError | RuntimeException first) {
            try {
                System.setProperty(
                        FOLDER_PROPERTY,
                        Durable.createFolder(spareFolder).toAbsolutePath().toString());
                Native.load();
                return true;
            } catch (IOException | LinkageError | RuntimeException second) {
                throw new InputException(
                        "the record needs zstd, whose native library loads neither from the temporary folder "
                                + System.getProperty("java.io.tmpdir") + " nor from " + spareFolder
                                + ". Set TIDEWELL_JAVA_OPTS=-Djava.io.tmpdir=DIR to a writable folder that is not mounted noexec. The cause: "
                                + String.valueOf(second.getMessage())
                                        .lines()
                                        .findFirst()
                                        .orElse(""),
                        second);
            }
        }
    }

    static byte[] pack(byte[] plain) {
        return pack(plain, LEVEL);
    }

    public static byte[] pack(byte[] plain, int level) {
        loadForCommand();
        return Zstd.compress(plain, level);
    }

    static byte[] unpack(byte[] frame) throws IOException {
        loadForCommand();
        long size = Zstd.getFrameContentSize(frame);
        if (size < 0 || size > MAX_UNPACKED_BYTES) {
            throw new IOException("a zstd frame claims " + size + " bytes");
        }
        return size == 0 ? new byte[0] : Zstd.decompress(frame, (int) size);
    }

    /** A node has loaded it at its start. */
    private static void loadForCommand() {
        if (!Native.isLoaded()) {
            load(Path.of("").toAbsolutePath());
        }
    }
}
