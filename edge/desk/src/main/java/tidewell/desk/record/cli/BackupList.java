package tidewell.desk.record.cli;

import java.io.IOException;
import java.lang.module.ModuleDescriptor.Version;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tidewell.common.Durable;
import tidewell.common.Names;
import tidewell.settlement.proof.AuditFailure;
import tidewell.settlement.proof.Extent;
import tidewell.settlement.segment.Hash;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.web.Json;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/**
 * Says what a backup is. It is replaced by one rename, once all that it names is on the disk, and nothing that a
 * restore needs is ever written over. So a folder is always the backup that its list says.
 *
 * @param updating the readable copies are being replaced, and need not have their hashes
 * @param pools empty until the first backup has ended
 * @param revoked the serial numbers of all certificates that any backup into this folder found revoked
 */
record BackupList(int format, boolean updating, SortedMap<String, Entry> pools, SortedSet<String> revoked) {
    /** No pool's name starts so. */
    static final String FILE = "_backup.json";

    /**
     * In 2, the fleet may have the times of changes and the slots that were given anew. In 3, a revocation may name its issuer.
     * In 4, units may have revert times and dated labels, which an earlier release would drop.
     * In 5, they may say that they are moving, and which load they may still have. A record says until when it is complete.
     */
    private static final int FORMAT = 5;

    private static final Version FIRST_RELEASE_OF_FORMAT = Version.parse("0.9.0");

    private static final String CHECKSUM = "checksum";
    private static final String FLEET = "fleet-";

    /**
     * @param logs the pool's own and its shards', by name, if they have segments
     * @param completeUs they have all that was commanded before this, by a node's clock. Null if that is not known
     * @param fleet the hash of the pool's settings and units. Null while the tables of an earlier release stand for it
     * @param savedUs when those were read, by the node's clock, or 0
     * @param copies the hashes of the files for people, which a restore does not need
     * @param uncopied why the record has never been copied, if it has not
     * @param caveat what may be out of date or lacking
     */
    record Entry(
            SortedMap<String, Extent> logs,
            @Nullable Long completeUs,
            @Nullable String fleet,
            long savedUs,
            SortedMap<String, String> copies,
            @Nullable String uncopied,
            @Nullable String caveat) {
        static final Entry NEW =
                new Entry(new TreeMap<>(), null, null, 0, new TreeMap<>(), "the backup did not get to it", null);

        Extent extent(String log) {
            return logs.getOrDefault(log, Extent.NOTHING);
        }

        Entry withRecord(SortedMap<String, Extent> copied) {
            return new Entry(copied, completeUs, fleet, savedUs, copies, null, caveat);
        }

        Entry completeUntil(long micros) {
            return new Entry(logs, micros, fleet, savedUs, copies, uncopied, caveat);
        }

        /** An earlier copy of the record stays good. */
        Entry withFailure(String problem) {
            return new Entry(logs, completeUs, fleet, savedUs, copies, uncopied == null ? null : problem, caveat);
        }

        Entry withFleet(String hash, long atMicros, @Nullable String newCaveat) {
            return new Entry(logs, completeUs, hash, atMicros, copies, uncopied, newCaveat);
        }

        Entry withCopies(SortedMap<String, String> hashes) {
            return new Entry(logs, completeUs, fleet, savedUs, hashes, uncopied, caveat);
        }
    }

    BackupList(boolean updating, SortedMap<String, Entry> pools, SortedSet<String> revoked) {
        this(FORMAT, updating, pools, revoked);
    }

    /** Empty for a new folder, or one of an earlier release. */
    static Optional<BackupList> read(Path root) throws IOException {
        Path file = root.resolve(FILE);
        if (!Files.exists(file)) {
            for (SegmentFolder folder : poolFolders(root)) {
                if (!fleetFiles(folder.path()).isEmpty()) {
                    throw new AuditFailure(FILE + " is missing");
                }
            }
            return Optional.empty();
        }
        try {
            if (Json.MAPPER.readTree(Files.readAllBytes(file)) instanceof ObjectNode json
                    && StringNode.valueOf(checksum(json)).equals(json.remove(CHECKSUM))) {
                BackupList list = Json.MAPPER.treeToValue(json, BackupList.class);
                if (list.format >= 1
                        && list.format <= FORMAT
                        && list.pools != null
                        && list.revoked != null
                        && list.pools.entrySet().stream().allMatch(BackupList::isWellFormed)) {
                    return Optional.of(list);
                }
            }
        } catch (JacksonException problem) {
            throw new AuditFailure(FILE + " is altered: " + problem.getOriginalMessage());
        }
        throw new AuditFailure(FILE + " is altered, or of a newer version than this program");
    }

    /** Of all its other fields, in their order and with no space between them. */
    private static String checksum(ObjectNode json) {
        return Hash.of(Json.MAPPER.writeValueAsBytes(json.deepCopy().without(CHECKSUM)))
                .toString();
    }

    private static boolean isWellFormed(Map.Entry<String, Entry> pool) {
        Entry entry = pool.getValue();
        return Names.poolProblem(pool.getKey()).isEmpty()
                && entry != null
                && entry.logs != null
                && entry.copies != null
                && entry.logs.values().stream()
                        .allMatch(log -> log != null && log.head() != null && log.stubs() != null);
    }

    /** Whether that release reads what this one writes. */
    static boolean canBeReadBy(String release) {
        return Version.parse(release).compareTo(FIRST_RELEASE_OF_FORMAT) >= 0;
    }

    void write(Path root) throws IOException {
        ObjectNode json = Json.MAPPER.valueToTree(this);
        json.put(CHECKSUM, checksum(json));
        Durable.write(
                root.resolve(FILE + ".part"),
                Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(json),
                root.resolve(FILE));
    }

    /** Not those of shards, nor such as {@code lost+found}. */
    static List<SegmentFolder> poolFolders(Path root) throws IOException {
        return SegmentFolder.allIn(root).stream()
                .filter(folder -> Names.poolProblem(folder.path().getFileName().toString())
                        .isEmpty())
                .toList();
    }

    /** Named after its content, so that a new one never takes the place of one that is listed. */
    static String fleetFile(String hash) {
        return FLEET + hash;
    }

    static List<Path> fleetFiles(Path pool) throws IOException {
        try (var files = Files.list(pool)) {
            return files.filter(file -> file.getFileName().toString().startsWith(FLEET))
                    .toList();
        }
    }
}
