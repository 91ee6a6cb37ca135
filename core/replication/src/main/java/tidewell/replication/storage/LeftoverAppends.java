package tidewell.replication.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;

/**
 * What an earlier replica of a log appended, and its own file may lack.
 *
 * @param incomplete a whole batch was lost, which may have held more
 */
public record LeftoverAppends(List<FileExtent> extents, boolean incomplete) {
    public static final LeftoverAppends NONE = new LeftoverAppends(List.of(), false);

    /** Stands for each byte that is lost. No record is made of these, so {@link LogRecovery} finds the damage in this log. */
    private static final byte LOST = -1;

    /** The file as it would be, had every write gone straight to it. Any other file is left as it is. */
    ByteString layOver(ByteString own) throws IOException {
        long fileId = Frames.fileId(own);
        List<FileExtent> mine = extents.stream()
                .filter(extent -> extent.place().fileId() == fileId)
                .sorted(Comparator.comparingLong(extent -> extent.place().offset()))
                .toList();
        boolean endInDoubt = incomplete && fileId != 0;
        if ((mine.isEmpty() && !endInDoubt) || own.endsWith(Frames.wholeMark(fileId))) {
            return own;
        }
        long confirmedBytes = mine.stream()
                .mapToLong(extent -> extent.place().confirmedBytes())
                .reduce(0, Math::max);
        long mostBytes = mine.stream().mapToLong(FileExtent::end).reduce(own.size(), Math::max);
        var whole = new byte[Math.toIntExact(mostBytes + Frames.HEAD_BYTES)];
        own.copyTo(whole, 0);
        markLost(whole, own.size());
        int end = own.size();
        for (FileExtent extent : mine) {
            if (extent.place().offset() > end && confirmedBytes <= end) {
                // Its sync overtook one that never ended, so nothing was promised of either.
                break;
            }
            if (extent.sound()) {
                extent.bytes().copyTo(whole, (int) extent.place().offset());
            }
            end = Math.max(end, (int) extent.end());
        }
        return UnsafeByteOperations.unsafeWrap(whole, 0, endInDoubt ? end + Frames.HEAD_BYTES : end);
    }

    /** By copies. A node's logs all do this at once as it starts, and a loop that is still being profiled is then very slow. */
    private static void markLost(byte[] bytes, int from) {
        bytes[from] = LOST;
        for (int marked = 1; marked < bytes.length - from; marked *= 2) {
            System.arraycopy(bytes, from, bytes, from + marked, Math.min(marked, bytes.length - from - marked));
        }
    }
}
