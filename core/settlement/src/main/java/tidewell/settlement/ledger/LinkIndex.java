package tidewell.settlement.ledger;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.zip.CRC32C;
import tidewell.settlement.segment.Hash;
import tidewell.settlement.segment.Link;

/**
 * The links that this replica has traced back from the newest seal, in a file so that memory does not grow with age.
 * It is a cache, and all its links are of one chain. One thread writes, and each reader has an instance of its own.
 */
final class LinkIndex {
    private static final int LINK_BYTES = Link.BYTES;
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
        var record = ByteBuffer.allocate(RECORD_BYTES).put(link.packed());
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
        return Optional.of(Link.read(pool, page.slice(offset, LINK_BYTES)));
    }

    private boolean hasAllThrough(long number, Hash hash) throws IOException {
        if (!get(number).map(Link::hash).equals(Optional.of(hash))) {
            return false;
        }
        for (long earlier = 1; earlier < number; earlier++) {
            if (get(earlier).isEmpty()) {
                return false;
            }
        }
        return true;
    }

    /** If it has all links before this one, it drops what may be of another chain. That needs no free space. */
    boolean keepLeadingTo(Link head) throws IOException {
        if (!hasAllThrough(head.number() - 1, head.previous())) {
            return false;
        }
        long end = head.number() + (get(head.number()).equals(Optional.of(head)) ? 1 : 0);
        pageNumber = -1;
        try (var out = new RandomAccessFile(file.toFile(), "rw")) {
            out.setLength(end * RECORD_BYTES);
        }
        return true;
    }

    /** Copies the links up to this one from another index, if that has them all and ends them with this hash. */
    boolean adopt(LinkIndex other, long number, Hash hash) throws IOException {
        if (!other.hasAllThrough(number, hash)) {
            return false;
        }
        pageNumber = -1;
        try (var from = FileChannel.open(other.file);
                var to = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            long end = (number + 1) * RECORD_BYTES;
            for (long at = 0; at < end; ) {
                at += from.transferTo(at, end - at, to);
            }
        }
        return true;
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
