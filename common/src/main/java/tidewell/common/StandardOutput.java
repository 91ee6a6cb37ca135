package tidewell.common;

import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Ends quietly when its reader has had enough, as {@code head} does. Any other failure is still an error. */
public final class StandardOutput extends FilterOutputStream {
    private static final int FILE_TYPE_BITS = 0xF000;
    private static final int PIPE = 0x1000;

    public interface Source {
        void writeTo(OutputStream out) throws IOException;
    }

    private boolean failed;

    private StandardOutput() {
        super(new FileOutputStream(FileDescriptor.out));
    }

    /** Whether text that went through {@code System.out}, which throws nothing, was lost. */
    public static boolean lostText() {
        return System.out.checkError() && !isPipe();
    }

    public static void write(Source source) throws IOException {
        var standard = new StandardOutput();
        try {
            OutputStream buffered = new BufferedOutputStream(standard);
            source.writeTo(buffered);
            buffered.flush();
        } catch (IOException | RuntimeException failure) {
            if (!standard.failed || !isPipe()) {
                throw failure;
            }
        }
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        failed = true;
        out.write(bytes, offset, length);
        failed = false;
    }

    /** Java names the cause of a failed write only in words, which depend on the locale. A pipe has no other. */
    private static boolean isPipe() {
        try {
            return ((int) Files.getAttribute(Path.of("/dev/stdout"), "unix:mode") & FILE_TYPE_BITS) == PIPE;
        } catch (IOException | UnsupportedOperationException unknown) {
            return false;
        }
    }
}
