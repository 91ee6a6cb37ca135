package tidewell.replication.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** One file of {@link SyncBatches}, and the logs that rely on it. One job at a time uses it. */
final class SharedFile {
    static final String SUFFIX = ".shared";

    private static final Pattern NUMBERED = Pattern.compile("^(\\d{1,18})" + Pattern.quote(SUFFIX));

    /** A file is full at a share for each log in it, within these bounds. */
    private static final int LEAST_SHARES = 4;

    private static final int MOST_SHARES = 512;

    final String name;
    final boolean damaged;
    final Set<LogTail> tails = new LinkedHashSet<>();
    /** Under the lock of the {@link SharedFileInventory}. */
    boolean struckOff;

    private int usedBytes;
    private int blankUntilBytes;

    SharedFile(String name, boolean damaged) {
        this.name = name;
        this.damaged = damaged;
    }

    /** Of one that was set aside too, so that no name is used twice. Any other file has 0. */
    static long number(String name) {
        var numbered = NUMBERED.matcher(name);
        return numbered.find() ? Long.parseLong(numbered.group(1)) : 0;
    }

    /** Zeros are written ahead, since a sync that changes a file's length must commit the file system's own journal too. */
    void append(Disk disk, List<SyncBatches.Run> runs, int shareBytes) throws IOException {
        ByteString batch = SyncBatches.encode(usedBytes, runs);
        int end = usedBytes + batch.size();
        if (end > blankUntilBytes) {
            batch = batch.concat(UnsafeByteOperations.unsafeWrap(new byte[2 * shareBytes]));
            blankUntilBytes = usedBytes + batch.size();
        }
        disk.overwrite(name, usedBytes, batch);
        disk.sync(name);
        usedBytes = end;
    }

    boolean isEmpty() {
        return usedBytes == 0;
    }

    boolean isFull(int shareBytes) {
        return usedBytes >= shareBytes * Math.clamp(tails.size(), LEAST_SHARES, MOST_SHARES);
    }
}
