package tidewell.gateway.journal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import tidewell.common.Durable;

/**
 * A {@link Store} in one file. Each batch has a mark, its length and its checksum before it. A last one that a power cut tore
 * is dropped, and other damage is refused.
 */
public record FileStore(Path file) implements Store {
    private static final byte[] HEADER = "tidewell gateway journal 2\n".getBytes(StandardCharsets.US_ASCII);

    /** Version 2 only adds kinds of entry. */
    private static final byte[] FIRST_HEADER = "tidewell gateway journal 1\n".getBytes(StandardCharsets.US_ASCII);

    private static final int MARK = 0xF7A1_D3E5;
    private static final int FRAME_BYTES = 3 * Integer.BYTES;

    @Override
    public List<byte[]> read() throws IOException {
        if (Files.notExists(file)) {
            return List.of();
        }
        byte[] bytes = Files.readAllBytes(file);
        byte[] header = Arrays.copyOf(bytes, HEADER.length);
        if (!Arrays.equals(HEADER, header) && !Arrays.equals(FIRST_HEADER, header)) {
            throw new IOException(file + " is not a gateway's journal of this version");
        }
        var batches = new ArrayList<byte[]>();
        int at = HEADER.length;
        for (byte[] batch = batchAt(bytes, at); batch != null; batch = batchAt(bytes, at)) {
            batches.add(batch);
            at += FRAME_BYTES + batch.length;
        }
        // The first batch came with the file, in one step, so it cannot be torn.
        if (batches.isEmpty() || IntStream.range(at, bytes.length).anyMatch(later -> batchAt(bytes, later) != null)) {
            throw new IOException(
                    file + " is damaged at byte " + at
                            + ". Keep it as evidence, release the batteries at the maker, and move it aside to start with an empty one.");
        }
        return batches;
    }

    private static byte @Nullable [] batchAt(byte[] bytes, int at) {
        ByteBuffer frame = ByteBuffer.wrap(bytes, at, bytes.length - at);
        if (frame.remaining() < FRAME_BYTES || frame.getInt() != MARK) {
            return null;
        }
        int length = frame.getInt();
        int checksum = frame.getInt();
        if (length < 0 || length > frame.remaining()) {
            return null;
        }
        byte[] batch = new byte[length];
        frame.get(batch);
        return checksum(batch) == checksum ? batch : null;
    }

    @Override
    public void append(byte[] batch) throws IOException {
        Durable.append(file, framed(new byte[0], batch));
    }

    @Override
    public void replace(byte[] batch) throws IOException {
        Durable.write(Path.of(file + ".new"), framed(HEADER, batch), file);
    }

    private static byte[] framed(byte[] before, byte[] batch) {
        return ByteBuffer.allocate(before.length + FRAME_BYTES + batch.length)
                .put(before)
                .putInt(MARK)
                .putInt(batch.length)
                .putInt(checksum(batch))
                .put(batch)
                .array();
    }

    private static int checksum(byte[] batch) {
        var checksum = new CRC32C();
        checksum.update(batch);
        return (int) checksum.getValue();
    }
}
