package tidewell.desk.record.cli;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import tidewell.common.InputException;
import tidewell.settlement.Document;
import tidewell.settlement.Question;
import tidewell.settlement.proof.Checkpoint;
import tidewell.settlement.query.PoolRecord;
import tidewell.settlement.query.Times;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.DamageException;
import tidewell.settlement.segment.Link;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.web.HttpException;
import tidewell.web.NodeClient;

/** Where a command reads records: from a node, or from segments on this machine. */
sealed interface RecordSource extends AutoCloseable {
    /**
     * @param segments the newest that is sealed
     * @param completeUntil the record has all that was commanded before this
     * @param current no other source can have more
     */
    record Basis(long segments, Instant completeUntil, boolean current) {}

    List<String> pools() throws IOException;

    /** One pool's record, which this machine reads. */
    interface Sealed extends Closeable {
        Basis basis();

        PoolRecord asOf(long segments) throws IOException;

        /** What is older is unlikely to be read again. */
        default void doneBefore(long micros) throws IOException {}

        @Override
        default void close() throws IOException {}
    }

    /**
     * A node first seals all that it has.
     *
     * @param scratch may be made, as a folder, until the record is closed
     */
    Sealed seal(String pool, Path scratch) throws IOException;

    /** Names the pool's record in a message. */
    String describe(String pool);

    void write(String pool, Document document, Question question, OutputStream out) throws IOException;

    @Override
    default void close() {}

    record Cluster(NodeClient client) implements RecordSource {
        @Override
        public List<String> pools() {
            return ClusterCommand.pools(client).stream()
                    .map(pool -> pool.path("pool").asString())
                    .toList();
        }

        @Override
        public Sealed seal(String pool, Path scratch) throws IOException {
            Instant asked = Instant.now();
            var remote = new RemotePool(client, pool);
            Checkpoint checkpoint = remote.seal();
            return new FetchedRecord(remote, checkpoint, new Basis(checkpoint.segments(), asked, true), scratch);
        }

        @Override
        public String describe(String pool) {
            return "the node's record of " + pool;
        }

        @Override
        public void write(String pool, Document document, Question question, OutputStream out) throws IOException {
            String path = document.path()
                    .replace("{epoch}", document == Document.EPOCH ? Long.toString(question.epoch()) : "");
            new RemotePool(client, pool).copy(path, question, out);
        }

        @Override
        public void close() {
            client.close();
        }
    }

    record Folder(Path root) implements RecordSource {
        @Override
        public List<String> pools() throws IOException {
            var pools = new ArrayList<String>();
            var names = new TreeSet<String>();
            BackupList.read(root).ifPresent(list -> names.addAll(list.pools().keySet()));
            BackupList.poolFolders(root)
                    .forEach(folder -> names.add(folder.path().getFileName().toString()));
            for (String name : names) {
                var folder = new SegmentFolder(root.resolve(name));
                if (!Files.isDirectory(folder.path()) || isPartial(folder) || segments(folder) > 0) {
                    pools.add(name);
                }
            }
            return pools;
        }

        @Override
        public Sealed seal(String pool, Path scratch) throws IOException {
            record Stored(SegmentFolder folder, Chain chain, Basis basis) implements Sealed {
                @Override
                public PoolRecord asOf(long segments) throws IOException {
                    return StoredRecord.open(folder, chain, Question.EVERYTHING.with("as_of", segments));
                }
            }
            Chain chain = chain(pool);
            Link head = chain.head();
            long completeMicros = BackupList.read(root)
                    .map(list -> list.pools().get(pool))
                    .map(BackupList.Entry::completeUs)
                    .filter(micros -> micros > head.lastMicros())
                    .orElse(head.lastMicros());
            return new Stored(folder(pool), chain, new Basis(head.number(), Times.instant(completeMicros), false));
        }

        @Override
        public String describe(String pool) {
            return root.resolve(pool).toString();
        }

        @Override
        public void write(String pool, Document document, Question question, OutputStream out) throws IOException {
            try {
                document.write(StoredRecord.open(folder(pool), chain(pool), question), question, out);
            } catch (DamageException | HttpException problem) {
                throw new InputException(root.resolve(pool) + ": " + problem.getMessage(), problem);
            }
        }

        private Chain chain(String pool) throws IOException {
            long segments = segments(folder(pool));
            if (segments == 0) {
                throw new InputException(root + " has no segment of pool " + pool + ": it had had no target");
            }
            return Chain.in(folder(pool)).asOf(segments);
        }

        /** A backup may hold more, from an update that was cut short. */
        private long segments(SegmentFolder folder) throws IOException {
            String pool = folder.path().getFileName().toString();
            Optional<BackupList> list = BackupList.read(root);
            if (list.isEmpty()) {
                return folder.highest();
            }
            if (isPartial(folder)) {
                throw new InputException(folder.path() + " has only a part of its record: run `tidewell backup` again");
            }
            return list.get()
                    .pools()
                    .getOrDefault(pool, BackupList.Entry.NEW)
                    .extent(pool)
                    .segments();
        }

        private boolean isPartial(SegmentFolder folder) throws IOException {
            return folder.highest() > 0
                    && BackupList.read(root)
                            .map(list ->
                                    list.pools().get(folder.path().getFileName().toString()))
                            .filter(entry -> entry.uncopied() != null)
                            .isPresent();
        }

        private SegmentFolder folder(String pool) {
            if (!Files.isDirectory(root.resolve(pool))) {
                throw new InputException(root + " has no folder " + pool
                        + ": name a backup, or the archive folder of a node that replicates this pool");
            }
            return new SegmentFolder(root.resolve(pool));
        }
    }
}
