package tidewell.common;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A file that is not whole yet. The descriptor that writes it also syncs it, since one that is opened later need not
 * be told of a failed write-back. What was written can be read at once, to check it.
 */
public final class DraftFile implements AutoCloseable {
    private final Path path;
    private final FileOutputStream out;

    public DraftFile(Path path) throws IOException {
        this.path = path;
        this.out = new FileOutputStream(path.toFile());
    }

    public Path path() {
        return path;
    }

    public OutputStream out() {
        return out;
    }

    /** Puts it in its place in one step, which outlasts a loss of power. */
    public void install(Path place) throws IOException {
        out.getChannel().force(true);
        Durable.rename(path, place);
    }

    /** One that was not installed is removed, or it would keep what little space a full disk has. */
    @Override
    public void close() throws IOException {
        try (out) {
            Files.deleteIfExists(path);
        }
    }
}
