package tidewell.settlement.ledger;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.common.DraftFile;
import tidewell.common.Replicas;
import tidewell.protocol.Clock;
import tidewell.settlement.segment.DamageException;
import tidewell.settlement.segment.Hash;
import tidewell.settlement.segment.Link;
import tidewell.settlement.segment.Revisions;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.segment.SegmentFolder;

/**
 * Knows which of a pool's sealed segments this disk holds. It trusts only the newest seal in the log, and follows the
 * chain back from there. It runs on the archive's thread.
 */
final class Shelf {
    private static final Logger LOG = LoggerFactory.getLogger(Shelf.class);
    private static final int MAX_LINKS_PER_TRACE = 1_000;

    /** Twice round the most peers that a replica can have. */
    private static final int MAX_ASKS_FOR_ROWS = 2 * Replicas.MOST;

    private static final long SCRUB_GAP_MILLIS = 1_000;
    private static final long SCRUB_REST_MILLIS = 60_000;
    private static final long LONGEST_UNCONFIRMED_GAP_MICROS =
            Duration.ofHours(1).toNanos() / 1_000;

    private final SegmentFolder folder;
    private final LinkIndex index;
    private final Clock clock;
    private final Duration retention;
    /** The hashes of segments that are missing, damaged or not yet looked at. Each hides those behind it. */
    private final NavigableMap<Long, Hash> wanted = new TreeMap<>();

    /** What was traced before the last start. It may be of another history, or incomplete. */
    private @Nullable LinkIndex former;

    /** A stub whose rows this node would keep. The peers are asked for them, and the disk is whole without. */
    private @Nullable Link sought;

    /** How often peers have been asked for rows that they may all have given up. */
    private int asks;

    /** Up to this segment, stubs are all that the peers were found to have. */
    private long givenUpThrough;

    private Link head;
    private long scrubbed;
    private volatile long nextScrubMillis;

    /** A retention of zero keeps everything. */
    Shelf(String pool, SegmentFolder folder, Clock clock, Duration retention) {
        this.folder = folder;
        this.index = new LinkIndex(indexFile(folder), pool);
        this.clock = clock;
        this.retention = retention;
        this.head = Link.origin(pool);
        this.nextScrubMillis = clock.nowMillis();
    }

    static Path indexFile(SegmentFolder folder) {
        return folder.path().resolve("links.cache");
    }

    void sealed(Link newHead) throws IOException {
        if (newHead.number() <= head.number()) {
            return;
        }
        if (head.number() == 0) {
            // In place if it can be, since retention goes by it and the disk may be full.
            if (index.keepLeadingTo(newHead)) {
                wantMissing(newHead.number() - 1);
            } else if (Files.exists(indexFile(folder))) {
                Files.move(indexFile(folder), formerFile(), StandardCopyOption.REPLACE_EXISTING);
                former = new LinkIndex(formerFile(), head.pool());
            }
        } else if (index.get(head.number()).isEmpty()) {
            // The new head leads to it again, and a disk that stays broken must not fill the map.
            wanted.remove(head.number());
        }
        head = newHead;
        wanted.put(head.number(), head.hash());
    }

    /** The newest segment if this disk holds it and all before it, and otherwise -1. */
    long wholeThrough() {
        return wanted.isEmpty() ? head.number() : -1;
    }

    /** Looks for wanted segments on the disk, and gives those that a peer must send, newest first. */
    List<Long> trace() throws IOException {
        var lacking = new TreeMap<Long, Hash>();
        try {
            for (int looked = 0; looked < MAX_LINKS_PER_TRACE && !wanted.isEmpty(); looked++) {
                var next = wanted.lastEntry();
                if (!admit(next.getKey(), next.getValue())) {
                    lacking.put(next.getKey(), next.getValue());
                }
                wanted.remove(next.getKey());
            }
        } finally {
            wanted.putAll(lacking);
        }
        if (sought != null && wanted.isEmpty()) {
            if (++asks <= MAX_ASKS_FOR_ROWS) {
                return List.of(sought.number());
            }
            sought = null;
            asks = 0;
        }
        return List.copyOf(lacking.descendingKeySet());
    }

    private boolean admit(long number, Hash hash) throws IOException {
        SegmentFile file;
        try {
            file = folder.open(number);
            check(file, number, hash);
            if (index.get(number).isPresent()) {
                // It was found damaged, so only a file that is sound throughout ends the search.
                file.checkSums();
            }
        } catch (DamageException lacking) {
            return false;
        }
        index.put(file.link());
        if (number > 1
                && index.get(number - 1).isEmpty()
                && !resume(number - 1, file.link().previous())) {
            wanted.put(number - 1, file.link().previous());
        }
        return true;
    }

    /** Spares a restart the opening of every old file. Those that are missing are wanted, and scrubbing reads the rest. */
    private boolean resume(long number, Hash hash) throws IOException {
        if (former == null || former.get(number).isEmpty()) {
            return false;
        }
        boolean adopted = index.adopt(former, number, hash);
        former = null;
        Files.deleteIfExists(formerFile());
        if (adopted) {
            wantMissing(number);
        }
        return adopted;
    }

    private void wantMissing(long through) throws IOException {
        BitSet present = folder.present();
        for (int missing = present.nextClearBit(1); missing <= through; missing = present.nextClearBit(missing + 1)) {
            wanted.put((long) missing, index.get(missing).orElseThrow().hash());
        }
    }

    private Path formerFile() {
        return folder.path().resolve("links.former");
    }

    /** Takes a file that a peer sent, if it is the segment in every row. False if another peer may have more of it. */
    boolean accept(long number, DraftFile draft) throws IOException {
        boolean seeking = sought != null && sought.number() == number && !wanted.containsKey(number);
        Hash hash = sought != null && seeking ? sought.hash() : wanted.get(number);
        if (hash == null) {
            return true;
        }
        var file = new SegmentFile(draft.path(), number);
        check(file, number, hash);
        file.checkHashes();
        if (lacksRowsEarly(file)) {
            if (seeking || (number > givenUpThrough && ++asks <= MAX_ASKS_FOR_ROWS)) {
                return false;
            }
            givenUpThrough = Math.max(givenUpThrough, number);
        }
        draft.install(folder.file(number));
        sought = null;
        asks = 0;
        LOG.debug("pool {}: fetched segment {} from a peer", head.pool(), number);
        return true;
    }

    /** From any thread. */
    long nextScrubMillis() {
        return nextScrubMillis;
    }

    /** Reads one segment through, now and then, so that damage is mended while the other copies are good. */
    void scrub() throws IOException {
        for (int read = 0;
                read < MAX_LINKS_PER_TRACE && clock.nowMillis() >= nextScrubMillis && head.number() > 0;
                read++) {
            long number = scrubbed + 1;
            // To pass over one that is not traced yet would let retention take a newer segment before it.
            if (!wanted.isEmpty() && index.get(number).isEmpty()) {
                return;
            }
            scrubbed = number % head.number();
            nextScrubMillis = clock.nowMillis() + (scrubbed == 0 ? SCRUB_REST_MILLIS : SCRUB_GAP_MILLIS);
            // After a restart, years of stubs would keep retention from a full disk for days.
            if (inspect(number) && scrubbed > 0) {
                nextScrubMillis = clock.nowMillis();
            }
        }
    }

    /** Says whether it was a stub already, and rightly so. */
    boolean inspect(long number) throws IOException {
        Optional<Link> link = index.get(number);
        if (link.isEmpty()) {
            if (wanted.isEmpty() && number <= head.number()) {
                // The index itself is damaged, so it is made again.
                Files.deleteIfExists(indexFile(folder));
                wanted.put(head.number(), head.hash());
            }
            return false;
        }
        try {
            SegmentFile file = folder.open(number);
            check(file, number, link.get().hash());
            file.checkSums();
            if (!file.isStub() && isPastRetention(link.get())) {
                folder.cutToStub(link.get());
            } else if (lacksRowsEarly(file) && sought == null) {
                sought = link.get();
            }
            return file.isStub() && !lacksRowsEarly(file);
        } catch (DamageException damage) {
            if (wanted.put(number, link.get().hash()) == null) {
                LOG.warn("pool {}: {}; fetching it from a peer", head.pool(), damage.getMessage());
            }
            return false;
        }
    }

    private void check(SegmentFile file, long number, Hash hash) throws DamageException {
        if (!file.link().hash().equals(hash)) {
            throw new DamageException(number, "is not the one that was sealed");
        }
        if (file.withholdsOwners()) {
            throw new DamageException(number, "lacks its owners");
        }
    }

    /** Retention took its rows under another setting, here or on a peer. So some peer may have them, or none. */
    private boolean lacksRowsEarly(SegmentFile file) {
        return file.isStub() && !file.link().isUndated() && !expired(file.link());
    }

    /**
     * A link has only the times of revisions. Its changes and notices may be as new as the next revision, and its last
     * target, order and settings stand until then. So it goes with the first segment that ends later, by more than clocks
     * differ.
     */
    private boolean isPastRetention(Link link) throws IOException {
        Optional<Link> later = Optional.of(link).filter(this::expired);
        while (later.isPresent() && later.get().lastMicros() <= link.lastMicros() + Revisions.CLOCK_STEP_MICROS) {
            long next = later.get().number() + 1;
            later = next < head.number() ? index.get(next) : Optional.of(head).filter(_ -> next == head.number());
        }
        return later.isPresent() && expired(later.get()) && outlived(later.get());
    }

    /**
     * A clock that no other confirms may have leapt. Then only the time counts for which the record has gone on since,
     * with little of any gap between segments.
     */
    private boolean outlived(Link link) throws IOException {
        if (clock.wallTrust() == Clock.Trust.CONFIRMED) {
            return true;
        }
        long livedMicros = 0;
        long beforeMicros = link.lastMicros();
        for (long number = link.number() + 1;
                number <= head.number() && livedMicros / 1_000 <= retention.toMillis();
                number++) {
            long lastMicros = index.get(number).map(Link::lastMicros).orElse(beforeMicros);
            livedMicros += Math.min(lastMicros - beforeMicros, LONGEST_UNCONFIRMED_GAP_MICROS);
            beforeMicros = lastMicros;
        }
        return livedMicros / 1_000 > retention.toMillis();
    }

    /** Both the clock and the record's own time must say so. */
    private boolean expired(Link link) {
        long nowMicros = Math.min(clock.wallMicros(), head.lastMicros());
        return !retention.isZero() && (nowMicros - link.lastMicros()) / 1_000 > retention.toMillis();
    }
}
