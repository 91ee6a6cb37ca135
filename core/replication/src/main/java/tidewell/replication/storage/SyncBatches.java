package tidewell.replication.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tidewell.replication.storage.Frames.SECTOR_BYTES;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidewell.replication.model.Formats;
import tidewell.replication.storage.FileExtent.Place;

/**
 * What a shared file holds: a batch for each sync, which starts on a sector, and then zeros. A batch is a head, a table
 * of its extents, and their bytes. Head and table concern many logs, so each is there twice. Any other byte is one log's.
 */
final class SyncBatches {
    /** Format, own offset, bytes of the table, bytes of the extents, checksum of the table, checksum of these. */
    private static final int HEAD_BYTES = 6 * Integer.BYTES;

    /** Besides the log's name: its length, the three numbers of the place, and the extent's length and checksum. */
    private static final int ROW_BYTES = Short.BYTES + 3 * Long.BYTES + 2 * Integer.BYTES;

    /** Records that go on from a place. */
    record Run(Place place, List<ByteString> records) {}

    /** @param lostBatch one could not be read at all, so any log may lack its end */
    record Scan(List<FileExtent> extents, boolean damaged, boolean lostBatch) {}

    private record Batch(ByteString table, int extentsAt, int end, boolean copiesAgree) {}

    private SyncBatches() {}

    static ByteString encode(int at, List<Run> runs) {
        var names = new ArrayList<byte[]>(runs.size());
        int tableBytes = 0;
        int extentBytes = 0;
        for (Run run : runs) {
            names.add(run.place.log().getBytes(UTF_8));
            tableBytes += ROW_BYTES + names.getLast().length;
            extentBytes += Math.toIntExact(Frames.bytes(run.records));
        }
        int extentsAt = 2 * (HEAD_BYTES + tableBytes);
        var batch = new byte[toSector(extentsAt + extentBytes)];
        var table = ByteBuffer.wrap(batch).position(2 * HEAD_BYTES);
        var extents = ByteBuffer.wrap(batch).position(extentsAt);
        for (int i = 0; i < runs.size(); i++) {
            int from = extents.position();
            runs.get(i).records.forEach(record -> Frames.put(extents, record));
            int length = extents.position() - from;
            Place place = runs.get(i).place;
            table.putShort((short) names.get(i).length).put(names.get(i));
            table.putLong(place.fileId()).putLong(place.offset()).putLong(place.confirmedBytes());
            table.putInt(length).putInt(Frames.checksum(batch, from, length));
        }
        var head = ByteBuffer.wrap(batch);
        head.putInt(Formats.NEWEST).putInt(at).putInt(tableBytes).putInt(extentBytes);
        head.putInt(Frames.checksum(batch, 2 * HEAD_BYTES, tableBytes));
        head.putInt(Frames.checksum(batch, 0, head.position()));
        System.arraycopy(batch, 0, batch, HEAD_BYTES, HEAD_BYTES);
        System.arraycopy(batch, 2 * HEAD_BYTES, batch, 2 * HEAD_BYTES + tableBytes, tableBytes);
        return UnsafeByteOperations.unsafeWrap(batch);
    }

    static Scan scan(ByteString file) throws IOException {
        var batches = new ArrayList<Batch>();
        boolean lostBatch = false;
        int end = 0;
        int at = 0;
        while (at < file.size()) {
            Optional<Batch> found = batchAt(file, at);
            if (found.isPresent()) {
                lostBatch |= at != end;
                batches.add(found.get());
                end = found.get().end;
            }
            at = Math.max(end, at + SECTOR_BYTES);
        }
        lostBatch |= isGarbled(file, end);
        var extents = new ArrayList<FileExtent>();
        for (Batch batch : batches) {
            readExtents(file, batch, batch.end == end, extents);
        }
        boolean sound = batches.stream().allMatch(Batch::copiesAgree)
                && extents.stream().allMatch(FileExtent::sound);
        return new Scan(extents, lostBatch || !sound, lostBatch);
    }

    private static Optional<Batch> batchAt(ByteString file, int at) throws IOException {
        ByteBuffer head = headAt(file, at).orElse(null);
        if (head == null) {
            return Optional.empty();
        }
        int format = head.getInt();
        if (head.getInt() != at) {
            return Optional.empty();
        }
        if (!Formats.readable(format)) {
            throw new IOException("it is in format " + format + ". Run a newer release");
        }
        int tableBytes = head.getInt();
        int extentsAt = at + 2 * (HEAD_BYTES + tableBytes);
        int end = toSector(extentsAt + head.getInt());
        int checksum = head.getInt();
        List<ByteString> tables = copies(file, at + 2 * HEAD_BYTES, tableBytes)
                .filter(table -> Frames.checksum(table) == checksum)
                .toList();
        boolean agree = copies(file, at, HEAD_BYTES).distinct().count() == 1
                && (tables.size() == 2 || isUnwritten(file, at, extentsAt));
        return tables.stream().findFirst().map(table -> new Batch(table, extentsAt, end, agree));
    }

    private static Optional<ByteBuffer> headAt(ByteString file, int at) {
        int summed = HEAD_BYTES - Integer.BYTES;
        return copies(file, at, HEAD_BYTES)
                .filter(head -> Frames.checksum(head.substring(0, summed))
                        == ByteBuffer.wrap(head.toByteArray()).getInt(summed))
                .map(head -> ByteBuffer.wrap(head.toByteArray()))
                .findFirst();
    }

    /** A sector is written whole or not at all, so no loss of power leaves noise in place of both heads. */
    private static boolean isGarbled(ByteString file, int at) {
        return headAt(file, at).isEmpty()
                && copies(file, at, HEAD_BYTES)
                                .filter(head -> !Frames.isBlank(head))
                                .count()
                        == 2;
    }

    /** What is missing of a file's last batch was never synced, so nothing was promised of it. */
    private static void readExtents(ByteString file, Batch batch, boolean last, List<FileExtent> extents) {
        var table = ByteBuffer.wrap(batch.table.toByteArray());
        int at = batch.extentsAt;
        while (table.hasRemaining()) {
            var name = new byte[table.getShort()];
            table.get(name);
            var place = new Place(new String(name, UTF_8), table.getLong(), table.getLong(), table.getLong());
            int end = at + table.getInt();
            int checksum = table.getInt();
            ByteString bytes = end <= file.size() ? file.substring(at, end) : ByteString.EMPTY;
            boolean sound = !bytes.isEmpty() && Frames.checksum(bytes) == checksum;
            if (sound || !last || !isUnwritten(file, at, end)) {
                extents.add(new FileExtent(place, bytes, sound));
            }
            at = end;
        }
    }

    /** Of a write that was not synced, any sectors may be missing. */
    private static boolean isUnwritten(ByteString file, int from, int to) {
        return to > file.size()
                || IntStream.iterate(from - from % SECTOR_BYTES, at -> at < to, at -> at + SECTOR_BYTES)
                        .anyMatch(at -> Frames.isBlank(file.substring(at, Math.min(file.size(), at + SECTOR_BYTES))));
    }

    private static Stream<ByteString> copies(ByteString file, int at, int bytes) {
        return IntStream.of(at, at + bytes)
                .filter(from -> from + bytes <= file.size())
                .mapToObj(from -> file.substring(from, from + bytes));
    }

    private static int toSector(int bytes) {
        return Math.ceilDiv(bytes, SECTOR_BYTES) * SECTOR_BYTES;
    }
}
