package tidewell.replication.storage;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Says which shared files there must be, under an id that the logs which rely on them have in their headers. If it or
 * one of its files is gone, the next has another id, so those logs know that they may lack entries.
 *
 * <p>It is all in the name of an empty file. So it changes atomically, has no byte to flip, and needs no room on a
 * full disk. All but {@link #id} may wait for the disk.
 */
public final class SharedFileInventory {
    public static final long NONE = 0;
    private static final String SUFFIX = ".inventory";
    private static final Pattern NAME = Pattern.compile("\\d{1,18}(-\\d{1,18})*" + Pattern.quote(SUFFIX));
    /** Twice as many as can be written at once, and few enough for a file's name. The newest are named. */
    private static final int MAX_NAMED = 20;

    private final Disk disk;
    private final NavigableSet<Long> files = new TreeSet<>();
    private long wantedId;
    private String storedName = "";
    private volatile long id = NONE;
    private boolean ended;

    SharedFileInventory(Disk disk) {
        this.disk = disk;
    }

    /** {@link #NONE} until it has been stored. */
    long id() {
        return id;
    }

    /** @param names of all that is in the folder */
    synchronized void take(List<String> names, long wallMicros) {
        names.stream()
                .filter(name -> name.endsWith(SharedFile.SUFFIX))
                .forEach(name -> files.add(SharedFile.number(name)));
        storedName = among(names).orElse("");
        wantedId = Math.max(NONE + 1, wallMicros);
        if (!storedName.isEmpty()) {
            List<Long> stated = Arrays.stream(storedName.replace(SUFFIX, "").split("-", -1))
                    .map(Long::valueOf)
                    .toList();
            boolean complete = files.containsAll(stated.subList(1, stated.size()));
            id = complete ? stated.getFirst() : NONE;
            wantedId = complete ? id : Math.max(stated.getFirst() + 1, wallMicros);
        }
    }

    /** Once the file is durable. */
    synchronized void add(SharedFile file) throws IOException {
        if (!file.struckOff) {
            files.add(SharedFile.number(file.name));
            store();
        }
    }

    /** Before the file is deleted. */
    synchronized void strikeOff(SharedFile file) throws IOException {
        file.struckOff = true;
        files.remove(SharedFile.number(file.name));
        store();
    }

    synchronized void store() throws IOException {
        String name = files.reversed().stream()
                .limit(MAX_NAMED)
                .map(number -> "-" + number)
                .collect(Collectors.joining("", Long.toString(wantedId), SUFFIX));
        if (ended || name.equals(storedName)) {
            return;
        }
        // A rename that failed may have taken effect.
        storedName = "";
        String present = among(disk.list()).orElse(name);
        if (present.equals(name)) {
            disk.write(name, 0, ByteString.EMPTY);
            disk.sync(name);
        } else {
            disk.rename(present, name);
        }
        storedName = name;
        id = wantedId;
    }

    private static Optional<String> among(List<String> names) {
        return names.stream().filter(NAME.asMatchPredicate()).max(String::compareTo);
    }

    /** Once no log relies on it. */
    synchronized void end() throws IOException {
        ended = true;
        if (!storedName.isEmpty()) {
            disk.delete(storedName);
        }
    }
}
