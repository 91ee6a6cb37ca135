package tidewell.desk.record.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import tidewell.common.Folders;
import tidewell.common.InputException;
import tidewell.protocol.Shards;
import tidewell.settlement.Question;
import tidewell.settlement.export.SegmentBundle;
import tidewell.settlement.proof.Checkpoint;
import tidewell.settlement.query.PoolRecord;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.Link;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.settlement.segment.StoredSegments;

/** A pool's sealed record on a node, whose segments are fetched into a scratch folder as they are needed. One thread reads it. */
final class FetchedRecord implements RecordSource.Sealed {
    private static final int SEGMENTS_AT_ONCE = 16;

    private final RemotePool remote;
    private final Checkpoint checkpoint;
    private final RecordSource.Basis basis;
    private final Path scratch;
    private final Map<String, Log> logs = new HashMap<>();

    /** @param scratch a new folder, which is made once it is needed */
    FetchedRecord(RemotePool remote, Checkpoint checkpoint, RecordSource.Basis basis, Path scratch) {
        this.remote = remote;
        this.checkpoint = checkpoint;
        this.basis = basis;
        this.scratch = scratch;
    }

    @Override
    public RecordSource.Basis basis() {
        return basis;
    }

    @Override
    public PoolRecord asOf(long segments) throws IOException {
        Chain own = chain(remote.name(), segments);
        return PoolRecord.sealed(
                own,
                segments == checkpoint.segments() || checkpoint.shards().isEmpty()
                        ? checkpoint.shards()
                        : PoolRecord.shardHeads(own),
                head -> chain(head.getName(), head.getSegments()));
    }

    private Chain chain(String name, long segments) throws IOException {
        if (!logs.containsKey(name)) {
            logs.put(name, new Log(name));
        }
        Log log = logs.get(name);
        if (segments > log.head().number()) {
            throw new InputException("the record of " + name + " has no segment " + segments);
        }
        return log.asOf(segments);
    }

    @Override
    public void doneBefore(long micros) throws IOException {
        for (Log log : logs.values()) {
            log.dropBefore(micros);
        }
    }

    @Override
    public void close() throws IOException {
        Folders.delete(scratch);
    }

    private final class Log implements Chain {
        private final Question question;
        private final SegmentFolder folder;
        private final StoredSegments links;
        private final Link head;
        private final BitSet held = new BitSet();

        Log(String name) throws IOException {
            question = Question.EVERYTHING
                    .with("as_of", checkpoint.segments())
                    .with("shard", Shards.isShard(name) ? Shards.numberOf(name) : null);
            Folders.makePrivate(Files.createDirectories(scratch), true);
            folder = new SegmentFolder(Files.createDirectories(scratch.resolve(name)));
            try (InputStream in = remote.segments(question.with("links", "only"))) {
                SegmentBundle.read(in, folder, _ -> {});
            }
            links = new StoredSegments(folder);
            head = checkpoint.segments() == 0 ? Link.origin(name) : links.link(links.last());
        }

        @Override
        public Link head() {
            return head;
        }

        @Override
        public Link link(long number) throws IOException {
            return links.link(number);
        }

        @Override
        public SegmentFile file(long number) throws IOException {
            if (!held.get((int) number)) {
                int nextHeld = held.nextSetBit((int) number);
                long last = Math.min(number + SEGMENTS_AT_ONCE - 1, nextHeld < 0 ? head.number() : nextHeld - 1);
                try (InputStream in =
                        remote.segments(question.with("after", number - 1).with("through", last))) {
                    SegmentBundle.unpack(in, number, last, folder);
                }
                held.set((int) number, (int) last + 1);
            }
            return folder.open(number);
        }

        void dropBefore(long micros) throws IOException {
            for (int number : held.stream().toArray()) {
                if (link(number).lastMicros() < micros) {
                    held.clear(number);
                    Files.delete(folder.file(number));
                }
            }
        }
    }
}
