package tidewell.settlement;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import tidewell.protocol.Clock;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Notice;
import tidewell.settlement.export.CsvExport;
import tidewell.settlement.ledger.CutRule;
import tidewell.settlement.ledger.LedgerView;
import tidewell.settlement.ledger.PoolLedger;
import tidewell.settlement.query.Scan;
import tidewell.settlement.query.Selection;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.settlement.statement.Edition;
import tidewell.settlement.wire.Bookkeeping;
import tidewell.settlement.wire.LedgerMessage;
import tidewell.testkit.SteadyLog;
import tidewell.testkit.VirtualTime;

/** Three real ledgers on real files, around a perfect log, a lossy wire and virtual time. Node 0 coordinates. */
final class Replicas {
    static final String POOL = "p01";
    /** 2027-01-15T08:00Z. */
    static final long START_MICROS = 1_800_000_000_000_000L;

    private final List<PoolLedger> ledgers = new ArrayList<>();
    private final List<SegmentFolder> folders = new ArrayList<>();
    private final Random random = new Random(1);
    final String log;
    private final Path root;
    private final CutRule rule;
    Duration retention;
    private int disks;
    private boolean still;

    final VirtualTime time = new VirtualTime(START_MICROS);
    /** Those that the log has now. */
    final List<Integer> members = new ArrayList<>(List.of(0, 1, 2));

    final Set<Integer> cutOff = new HashSet<>();
    double lossShare;
    long delayMillis;
    /** By node, for how long a task waits for the archive's thread. */
    final long[] backlogMillis = new long[3];

    int piecesSent;
    int unsealedPiecesSent;
    Meddler wire = (_, message) -> message;

    interface Meddler {
        LedgerMessage pass(int to, LedgerMessage message) throws IOException;
    }

    /** As a coordinator of 0.3.0 did. */
    boolean cutsFormatOne;
    /** As a coordinator of 0.4.0 did. */
    boolean cutsWithoutTerms;

    boolean memoryIsShort;
    Clock.Trust wallTrust = time.wallTrust();

    private final Clock clock = new Clock() {
        @Override
        public long nowMillis() {
            return time.nowMillis();
        }

        @Override
        public long wallMicros() {
            return time.wallMicros();
        }

        @Override
        public Trust wallTrust() {
            return wallTrust;
        }
    };

    Replicas(Path root, CutRule rule) {
        this(root, rule, Duration.ZERO);
    }

    Replicas(Path root, CutRule rule, Duration retention) {
        this(root, POOL, rule, retention);
    }

    Replicas(Path root, String log, CutRule rule, Duration retention) {
        this.log = log;
        this.root = root;
        this.rule = rule;
        this.retention = retention;
        for (int node = 0; node < 3; node++) {
            folders.add(newDisk());
            ledgers.add(start(node));
        }
        time.schedule(this::propose, 1_000);
    }

    PoolLedger ledger(int node) {
        return ledgers.get(node);
    }

    SegmentFolder folder(int node) {
        return folders.get(node);
    }

    LedgerView view(int node) {
        var view = ledger(node).view();
        pass(0);
        return view.join().orElseThrow();
    }

    Scan scan(int node, Selection selection) throws IOException {
        LedgerView view = view(node);
        return new Scan(view, Optional.of(view.tail()), selection);
    }

    /** Without the header. */
    List<String> rows(int node, Selection selection) throws IOException {
        var out = new ByteArrayOutputStream();
        CsvExport.commands(scan(node, selection), CsvExport.Rows.ALL, Edition.CURRENT, out);
        return out.toString(UTF_8).lines().skip(1).toList();
    }

    synchronized void commit(Entry entry) {
        ledgers.forEach(ledger -> ledger.record(entry, entry.toByteString()));
    }

    /** Logs a `short`, so that the record reaches this time with no revision. */
    void warn(long epoch, long atMicros) {
        commit(Entry.newBuilder()
                .setNotice(Notice.newBuilder()
                        .setEpoch(epoch)
                        .setKind(Notice.Kind.SHORT)
                        .setRaisedUs(atMicros))
                .build());
    }

    void sealAll() {
        ledger(1).hurry(view(1));
        pass(6_000);
    }

    void restart(int node) {
        List<ByteString> snapshot = ledger(node).snapshot();
        ledger(node).stop();
        ledgers.set(node, start(node));
        ledger(node).restore(snapshot);
    }

    void replaceDisk(int node) {
        folders.set(node, newDisk());
        restart(node);
    }

    synchronized void pass(long millis) {
        time.pass(millis);
    }

    /** The coordinator has no turn meanwhile. */
    synchronized void standStill(long millis) {
        still = true;
        time.pass(millis);
        still = false;
    }

    private SegmentFolder newDisk() {
        return new SegmentFolder(root.resolve("disk" + disks++).resolve(log));
    }

    private void propose() {
        (still ? Optional.<ByteString>empty() : ledger(0).proposal())
                .ifPresent(step ->
                        commit(Entry.newBuilder().setLedger(asCutThen(step)).build()));
        time.schedule(this::propose, 1_000);
    }

    private ByteString asCutThen(ByteString encoded) {
        try {
            var step = Bookkeeping.newBuilder().mergeFrom(encoded);
            if (step.hasCut() && cutsWithoutTerms) {
                step.getCutBuilder().clearTerms();
            }
            if (step.hasCut() && cutsFormatOne) {
                step.getCutBuilder()
                        .clearFormat()
                        .clearSecret()
                        .clearRollCalls()
                        .clearTerms();
            }
            return step.build().toByteString();
        } catch (InvalidProtocolBufferException problem) {
            throw new AssertionError(problem);
        }
    }

    private PoolLedger start(int node) {
        var ledger = new PoolLedger(new PoolLedger.Surroundings(
                log,
                node,
                folder(node),
                retention,
                rule,
                clock,
                time,
                (to, message) -> send(node, to, message),
                task -> time.schedule(task, backlogMillis[node]),
                () -> memoryIsShort));
        time.execute(() -> ledger.start(new SteadyLog(node, members, _ -> {
            throw new AssertionError("a ledger proposes only through the coordinator");
        })));
        return ledger;
    }

    private LedgerMessage meddled(int to, ByteString message) {
        try {
            return wire.pass(to, LedgerMessage.parseFrom(message));
        } catch (IOException problem) {
            throw new AssertionError(problem);
        }
    }

    private void send(int from, int to, ByteString sent) {
        LedgerMessage message = meddled(to, sent);
        piecesSent += message.getPiece().getNumber() > 0 ? 1 : 0;
        unsealedPiecesSent += message.getPiece().getCandidate().isEmpty() ? 0 : 1;
        if (!cutOff.contains(from) && !cutOff.contains(to) && random.nextDouble() >= lossShare) {
            time.schedule(() -> ledger(to).receive(from, message.toByteString()), delayMillis + 1 + random.nextInt(20));
        }
    }
}
