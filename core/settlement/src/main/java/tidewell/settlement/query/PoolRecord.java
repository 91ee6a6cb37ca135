package tidewell.settlement.query;

import java.io.IOException;
import java.lang.ref.SoftReference;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.DamageException;
import tidewell.settlement.segment.Hash;
import tidewell.settlement.segment.Link;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.wire.Contents;
import tidewell.settlement.wire.ShardHead;

/** A pool's whole record: its own log's, and then each of its shards'. One thread reads it. */
public final class PoolRecord implements Scanner {
    /** Finds what a shard has recorded, wherever that is kept. Threads may ask for different ones at once. */
    public interface ShardOpener {
        LogRecord open(String shard) throws IOException;
    }

    /** Finds a shard's chain, up to a head that the pool's has noted. */
    public interface ChainOpener {
        Chain open(ShardHead head) throws IOException;
    }

    /** Returns once the reading may go on. Threads may call it at once. */
    public interface Pause {
        void await() throws IOException;
    }

    private record PausingChain(Chain chain, Pause pause) implements Chain {
        @Override
        public Link head() {
            return chain.head();
        }

        @Override
        public Link link(long number) throws IOException {
            return chain.link(number);
        }

        @Override
        public SegmentFile file(long number) throws IOException {
            pause.await();
            return chain.file(number);
        }
    }

    private final LogRecord own;
    private final List<String> shards;
    private final ShardOpener opener;
    /** The unsealed entries of all shards together may not fit the memory, and can be fetched again. */
    private final Map<String, SoftReference<LogRecord>> opened = new HashMap<>();

    public PoolRecord(LogRecord own, List<String> shards, ShardOpener opener) {
        this.own = own;
        this.shards = shards;
        this.opener = opener;
    }

    /** All that the chain's head vouches for. */
    public static PoolRecord sealed(Chain own, List<ShardHead> heads, ChainOpener chains) {
        Map<String, ShardHead> byName = new LinkedHashMap<>();
        heads.stream().filter(head -> head.getSegments() > 0).forEach(head -> byName.put(head.getName(), head));
        return new PoolRecord(LogRecord.sealed(own), List.copyOf(byName.keySet()), shard -> {
            ShardHead noted = Objects.requireNonNull(byName.get(shard));
            Chain chain = chains.open(noted);
            if (!chain.head().hash().equals(Hash.from(noted.getHead()))) {
                throw new DamageException(
                        noted.getSegments(), "of " + shard + " is not the one that its pool's chain vouches for");
            }
            return LogRecord.sealed(chain);
        });
    }

    /** What the head of a pool's chain notes of its shards. */
    public static List<ShardHead> shardHeads(Chain own) throws IOException {
        return headContents(own).getShardsList();
    }

    /** Empty for a chain without a segment. */
    public static Contents headContents(Chain chain) throws IOException {
        return chain.head().number() == 0
                ? Contents.getDefaultInstance()
                : chain.open(chain.head().number()).contents();
    }

    /** The same record, whose reader pauses before each segment. */
    public PoolRecord pausing(Pause pause) {
        return new PoolRecord(pausing(own, pause), shards, shard -> pausing(opener.open(shard), pause));
    }

    private static LogRecord pausing(LogRecord log, Pause pause) {
        return new LogRecord(new PausingChain(log.chain(), pause), log.tail());
    }

    public LogRecord own() {
        return own;
    }

    /** The pool's name, and then those of its shards. */
    public List<String> logs() {
        return Stream.concat(Stream.of(own.name()), shards.stream()).toList();
    }

    public LogRecord log(String name) throws IOException {
        if (name.equals(own.name())) {
            return own;
        }
        LogRecord record = opened.containsKey(name) ? opened.get(name).get() : null;
        if (record == null) {
            record = opener.open(name);
            opened.put(name, new SoftReference<>(record));
        }
        return record;
    }

    /** With every so many of its shards, for another thread. */
    PoolRecord share(int number, int shares) {
        return new PoolRecord(
                own,
                IntStream.range(0, shards.size())
                        .filter(i -> i % shares == number)
                        .mapToObj(shards::get)
                        .toList(),
                opener);
    }

    /** A shard's log that never had the unit, if one is selected, need not be read. */
    public boolean concerns(String name, Selection selection) throws IOException {
        return name.equals(own.name())
                || selection.unit().isEmpty()
                || log(name).mayHave(selection.unit().get());
    }

    @Override
    public Scan scan(Selection selection) {
        return new Scan(this, selection);
    }
}
