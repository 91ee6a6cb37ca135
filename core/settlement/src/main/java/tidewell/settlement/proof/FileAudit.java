package tidewell.settlement.proof;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Compares an exported file with what its evidence gives, as that is written, and names the first difference. */
public final class FileAudit {
    /** Writes what the file should hold. */
    public interface Source {
        void writeTo(OutputStream out) throws IOException;
    }

    private abstract static class Comparison extends OutputStream {
        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public abstract void write(byte[] bytes, int offset, int length) throws IOException;

        abstract void end() throws IOException;
    }

    private FileAudit() {}

    public static void check(Path file, Source source) throws IOException {
        String name = file.getFileName().toString();
        if (!Files.isRegularFile(file)) {
            throw new AuditFailure(name + " is missing");
        }
        try (Comparison comparison = name.endsWith(".csv") ? new Lines(file, name) : new Bytes(file, name)) {
            source.writeTo(comparison);
            comparison.end();
        } catch (UncheckedIOException wrapped) {
            throw Objects.requireNonNull(wrapped.getCause());
        }
    }

    /** Bytes are taken one for one as characters, so that no decoding can hide a change. */
    private static final class Lines extends Comparison {
        private final BufferedReader file;
        private final String name;
        private final StringBuilder pending = new StringBuilder();
        private long line;
        /** The first line that differs. What to call the difference depends on the line that should follow. */
        private @Nullable String wanted;

        private @Nullable String found;

        Lines(Path path, String name) throws IOException {
            this.file = Files.newBufferedReader(path, ISO_8859_1);
            this.name = name;
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            pending.append(new String(bytes, offset, length, ISO_8859_1));
            int start = 0;
            for (int end = pending.indexOf("\n"); end >= 0; end = pending.indexOf("\n", start)) {
                expect(pending.substring(start, end));
                start = end + 1;
            }
            pending.delete(0, start);
        }

        private void expect(String text) throws IOException {
            if (wanted != null) {
                throw failure(wanted, text);
            }
            line++;
            found = file.readLine();
            wanted = text.equals(found) ? null : text;
        }

        @Override
        void end() throws IOException {
            if (wanted != null) {
                throw failure(wanted, null);
            }
            if (file.readLine() != null) {
                throw new AuditFailure(name + " line " + (line + 1) + " was added: the evidence has no such row");
            }
        }

        private AuditFailure failure(String text, @Nullable String nextText) throws IOException {
            String place = name + " line " + line;
            boolean skipped = found == null || found.equals(nextText);
            long distance = 1;
            for (String later = file.readLine(); later != null; later = file.readLine(), distance++) {
                if (later.equals(text)) {
                    return new AuditFailure(
                            distance == 1 && !skipped
                                    ? place + " was added: the evidence has no such row here"
                                    : place + " is reordered: its row stands in line " + (line + distance));
                }
            }
            return new AuditFailure(place + (skipped ? " is missing" : " is altered") + ": it should be " + text);
        }

        @Override
        public void close() throws IOException {
            file.close();
        }
    }

    private static final class Bytes extends Comparison {
        private final InputStream file;
        private final String name;
        private long position;

        Bytes(Path path, String name) throws IOException {
            this.file = new BufferedInputStream(Files.newInputStream(path));
            this.name = name;
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            byte[] found = file.readNBytes(length);
            int differs = Arrays.mismatch(bytes, offset, offset + length, found, 0, found.length);
            if (differs >= 0) {
                throw new AuditFailure(name + (differs == found.length ? " is cut short" : " is altered") + " at byte "
                        + (position + differs));
            }
            position += length;
        }

        @Override
        void end() throws IOException {
            if (file.read() >= 0) {
                throw new AuditFailure(name + " has bytes added after byte " + position);
            }
        }

        @Override
        public void close() throws IOException {
            file.close();
        }
    }
}
