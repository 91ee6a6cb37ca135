package tidewell.settlement.segment;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;

/** Where a segment's file is: on this disk, or in memory because it came from another node. */
sealed interface SegmentBytes {
    long size() throws IOException;

    /** Fewer bytes where the file ends. */
    byte[] read(long offset, int length) throws IOException;

    void copyTo(OutputStream out) throws IOException;

    record OnDisk(Path path) implements SegmentBytes {
        @Override
        public long size() throws IOException {
            return Files.size(path);
        }

        @Override
        public byte[] read(long offset, int length) throws IOException {
            try (var file = new RandomAccessFile(path.toFile(), "r")) {
                byte[] bytes = new byte[Math.clamp(file.length() - offset, 0, length)];
                file.seek(offset);
                file.readFully(bytes);
                return bytes;
            }
        }

        @Override
        public void copyTo(OutputStream out) throws IOException {
            Files.copy(path, out);
        }
    }

    record InMemory(ByteString bytes) implements SegmentBytes {
        @Override
        public long size() {
            return bytes.size();
        }

        @Override
        public byte[] read(long offset, int length) {
            return bytes.substring((int) offset, (int) Math.min(size(), offset + length))
                    .toByteArray();
        }

        @Override
        public void copyTo(OutputStream out) throws IOException {
            bytes.writeTo(out);
        }
    }
}
