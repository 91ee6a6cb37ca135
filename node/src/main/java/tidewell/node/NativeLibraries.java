package tidewell.node;

import java.nio.file.Path;
import tidewell.settlement.segment.Compression;

/** Where zstd cannot load its library, Netty cannot either. It would go on without, and no request's wait could be measured. */
final class NativeLibraries {
    private NativeLibraries() {}

    /** Call it before any socket is made. */
    static void load(Path spareFolder) {
        if (Compression.load(spareFolder)) {
            System.setProperty(
                    "io.netty.native.workdir", spareFolder.toAbsolutePath().toString());
        }
    }
}
