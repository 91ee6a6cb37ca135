package tidewell.settlement.ledger;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;
import java.util.zip.CRC32C;
import tidewell.settlement.segment.Hash;
import tidewell.settlement.segment.Link;

/**
 * The links that this replica has traced back from the newest seal, in a file so that memory does not grow with age.
 * It is a cache, made anew at each start. One thread writes, and each reader has an instance of its own.
 */
final class LinkIndex {
    private static final int LINK_BYTES = 7 * Long.BYTES + 3 * Hash.BYTES;
    private static final int RECORD_BYTES = LINK_BYTES + Integer.BYTES;
    private static final int LINKS_PER_READ = 256;

    private final Path file;
    private final String pool;
    private final ByteBuffer page = ByteBuffer.allocate(LINKS_PER_READ * RECORD_BYTES);
    private long pageNumber = -1;

    LinkIndex(Path file, String pool) {
        this.file = file;
        this.pool = pool;
    }

    void put(Link link) throws IOException {
        var record = ByteBuffer.allocate(RECORD_BYTES)
                .putLong(link.number())
                .put(link.previous().bytes())
                .putLong(link.afterStamp())
                .putLong(link.throughStamp())
                .putLong(link.reachStamp())
                .putLong(link.firstMicros())
                .putLong(link.lastMicros())
                .putLong(link.rows())
                .put(link.contents().bytes())
                .put(link.units().bytes());
        record.putInt(crc(record.slice(0, LINK_BYTES)));
        pageNumber = -1;
        try (var out = new RandomAccessFile(file.toFile(), "rw")) {
            out.seek(link.number() * RECORD_BYTES);
            out.write(record.array());
        }
    }

    Optional<Link> get(long number) throws IOException {
        if (number / LINKS_PER_READ != pageNumber) {
            load(number / LINKS_PER_READ);
        }
        int offset = (int) (number % LINKS_PER_READ) * RECORD_BYTES;
        if (offset + RECORD_BYTES > page.limit()
                || crc(page.slice(offset, LINK_BYTES)) != page.getInt(offset + LINK_BYTES)) {
            return Optional.empty();
        }
        ByteBuffer in = page.slice(offset, LINK_BYTES);
        return Optional.of(new Link(
                pool,
                in.getLong(),
                Hash.read(in),
                in.getLong(),
                in.getLong(),
                in.getLong(),
                in.getLong(),
                in.getLong(),
                in.getLong(),
                Hash.read(in),
                Hash.read(in)));
    }

    private void load(long number) throws IOException {
        page.limit(0);
        if (file.toFile().isFile()) {
            try (var in = new RandomAccessFile(file.toFile(), "r")) {
                int length = Math.clamp(in.length() - number * page.capacity(), 0, page.capacity());
                in.seek(number * page.capacity());
                in.readFully(page.array(), 0, length);
                page.limit(length);
            }
        }
        pageNumber = number;
    }

    private static int crc(ByteBuffer bytes) {
        var crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
