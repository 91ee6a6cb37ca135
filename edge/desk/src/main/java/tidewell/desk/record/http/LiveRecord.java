package tidewell.desk.record.http;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import tidewell.common.InputException;
import tidewell.protocol.Shards;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Shard;
import tidewell.protocol.log.Unit;
import tidewell.settlement.Question;
import tidewell.settlement.ledger.LedgerTail;
import tidewell.settlement.ledger.LedgerView;
import tidewell.settlement.ledger.PoolLedger;
import tidewell.settlement.ledger.ShardNotes;
import tidewell.settlement.proof.Checkpoint;
import tidewell.settlement.query.LogRecord;
import tidewell.settlement.query.Parallel;
import tidewell.settlement.query.PoolRecord;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.DamageException;
import tidewell.settlement.wire.ShardHead;
import tidewell.settlement.wire.ShardHeads;
import tidewell.settlement.wire.SigningKey;
import tidewell.web.HttpException;

/** Puts a pool's record together from its own log, which is on this node, and its shards', which may be on any. */
final class LiveRecord {
    private final Logs logs;
    private final LedgerView view;
    private final List<LedgerView> shardsRead = new CopyOnWriteArrayList<>();

    LiveRecord(Logs logs, LedgerView view) {
        this.logs = logs;
        this.view = view;
    }

    /**
     * Has the pool's chain take in all that its shards have sealed. With {@code seal}, all logs first seal what was
     * committed before the call.
     */
    static void bringUpToDate(Logs logs, PoolLedger ledger, boolean seal) throws IOException, InterruptedException {
        LedgerView asked = LedgerCalls.view(ledger);
        // A pool that has had no target must stay blank, so that a backup can be restored into it.
        ShardHeads heads = ShardNotes.request(
                asked.tail().shardHeads(),
                asked.isBlank() ? List.of() : Parallel.map(shardsOf(asked), shard -> head(logs, shard, seal)));
        LedgerCalls.insist(
                ledger,
                () -> {
                    ledger.note(heads);
                    if (seal) {
                        ledger.hurry(asked);
                    }
                },
                view -> (!seal || view.hasSealed(asked))
                        && ShardNotes.meet(view.tail().shardHeads(), heads));
    }

    private static ShardHead head(Logs logs, String shard, boolean seal) throws IOException, InterruptedException {
        Optional<PoolLedger> here = logs.here(shard);
        try {
            if (here.isPresent()) {
                return LedgerCalls.head(here.get(), seal);
            }
        } catch (HttpException notFromHere) {
            if (logs.others(shard).isEmpty()) {
                throw notFromHere;
            }
        }
        return new RemoteLog(logs, shard).head(seal);
    }

    /** One that waits has no record, and may have no log yet. It gets no unit until this log knows that it has stopped waiting. */
    private static List<String> shardsOf(LedgerView view) {
        return view.tail().settings().getShardsList().stream()
                .filter(shard -> shard.getStage() != Shard.Stage.WAITING)
                .map(shard -> Shards.group(view.head().pool(), shard.getNumber()))
                .toList();
    }

    /** Damage names only a segment's number, so each shard that was read here checks its own of that number. */
    void report(DamageException damage) {
        shardsRead.forEach(shard -> shard.report(damage));
    }

    String pool() {
        return view.head().pool();
    }

    boolean hasShardHeads() {
        return !view.tail().shardHeads().isEmpty();
    }

    SigningKey key() {
        return view.key().orElseThrow(() -> HttpException.unavailable("the pool has no key yet: try again"));
    }

    /** With all that is committed. {@code epoch} is the only one that will be read, if there is such a one. */
    PoolRecord current(OptionalLong epoch) {
        return new PoolRecord(new LogRecord(view, Optional.of(view.tail())), shardsOf(view), shard -> {
            Optional<LedgerView> here = viewHere(shard);
            return here.isPresent()
                    ? new LogRecord(here.get(), Optional.of(here.get().tail()))
                    : new RemoteLog(logs, shard).current(epoch);
        });
    }

    /** With all that this one log has committed, and nothing of any other. */
    PoolRecord alone() {
        var log = new LogRecord(view, Optional.of(view.tail()));
        return new PoolRecord(log, List.of(), _ -> log);
    }

    /** As of the segment that the question names, or of the newest. */
    PoolRecord sealed(Question question) throws IOException {
        Chain own = question.cut(view);
        return PoolRecord.sealed(own, shardHeads(own), head -> {
            Optional<LedgerView> here = viewHere(head.getName());
            return here.isPresent()
                    ? here.get().asOf(head.getSegments())
                    : new RemoteLog(logs, head.getName()).asOf(head.getSegments());
        });
    }

    Checkpoint checkpoint(Question question) throws IOException {
        Chain own = question.cut(view);
        return Checkpoint.sign(own, shardHeads(own), key());
    }

    private List<ShardHead> shardHeads(Chain own) throws IOException {
        if (own.head().equals(view.head()) || view.tail().shardHeads().isEmpty()) {
            return view.tail().shardHeads();
        }
        if (own.head().number() > 0 && own.open(own.head().number()).isStub()) {
            throw new InputException(
                    "segment " + own.head().number() + " is past retention: ask as of a later one, or read a backup");
        }
        return PoolRecord.shardHeads(own);
    }

    /** Empty if another replica would do better. */
    private Optional<LedgerView> viewHere(String shard) throws InterruptedIOException {
        Optional<PoolLedger> ledger = logs.here(shard).filter(PoolLedger::whole);
        try {
            if (ledger.isEmpty()) {
                return Optional.empty();
            }
            shardsRead.add(LedgerCalls.view(ledger.get()));
            return Optional.of(shardsRead.getLast());
        } catch (HttpException unsure) {
            return Optional.empty();
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the query was given up");
        }
    }

    /** By the pool's slots. */
    List<Unit> units() throws IOException {
        List<Shard> shards = view.tail().settings().getShardsList();
        if (shards.isEmpty()) {
            return view.tail().units();
        }
        var unsettled = HttpException.unavailable("units are on their way to the pool's shards: try again");
        if (Shards.isBeingSplit(view.tail().settings())) {
            throw unsettled;
        }
        PoolRecord record = current(OptionalLong.of(0));
        var units = new ArrayList<Unit>();
        // Those that were split last have all the slots.
        for (Shard shard : shards) {
            if (shard.getModulus() == shards.getLast().getModulus()) {
                LedgerTail tail = record.log(Shards.group(view.head().pool(), shard.getNumber()))
                        .tail()
                        .orElseThrow();
                if (!tail.settings().hasShard() || tail.settings().getShard().getStage() != Shard.Stage.OWNING) {
                    throw unsettled;
                }
                tail.units()
                        .forEach(unit -> units.add(unit.toBuilder()
                                .setSlot(Shards.poolSlot(shard, unit.getSlot()))
                                .build()));
            }
        }
        units.sort(Comparator.comparingInt(Unit::getSlot));
        if (!units.isEmpty() && units.getLast().getSlot() != units.size() - 1) {
            throw unsettled;
        }
        return units;
    }

    PoolSettings settings() {
        return view.tail().settings();
    }
}
