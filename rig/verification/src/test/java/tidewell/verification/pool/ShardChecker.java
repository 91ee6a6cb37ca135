package tidewell.verification.pool;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import tidewell.agent.Outcome;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Share;
import tidewell.protocol.unit.Commands;
import tidewell.verification.world.Check;
import tidewell.verification.world.Timeline;

/** What shards add to the promises: their own tokens, one owner for each unit, and setpoints that are logged apart. */
final class ShardChecker {
    private final Timeline timeline;
    private final PoolRecord pool;
    private final Truth truth;
    private final Consumer<String> count;
    private final Map<Integer, PoolRecord> recordByShard = new HashMap<>();
    private final Map<Integer, Long> highestTerms = new HashMap<>();
    private final Map<Integer, Commands> appliedBySlot = new HashMap<>();
    private final Set<Long> acceptedEpochs = new HashSet<>();

    ShardChecker(Timeline timeline, PoolRecord pool, Truth truth, Consumer<String> count) {
        this.timeline = timeline;
        this.pool = pool;
        this.truth = truth;
        this.count = count;
    }

    static int shardOf(Commands commands) {
        return commands.hasShard() ? commands.getShard() : Shards.NONE;
    }

    /** In the log that the commands are in. */
    static long termOf(Commands commands) {
        return commands.hasShard() ? commands.getShardToken() : commands.getToken();
    }

    void add(int shard, PoolRecord record) {
        recordByShard.put(shard, record);
    }

    void handled(int slot, Commands commands, Outcome outcome) {
        int shard = shardOf(commands);
        boolean deposed =
                commands.hasShard() && highestTerms.merge(shard, termOf(commands), Math::max) > termOf(commands);
        if (deposed) {
            count.accept("commands of a shard's deposed leader");
        }
        if (outcome != Outcome.APPLIED) {
            return;
        }
        timeline.require(!deposed, Check.FENCED, "unit %d applied a fenced-out token of shard %d", slot, shard);
        Commands before = appliedBySlot.put(slot, commands);
        if (before != null && shardOf(before) != shard) {
            count.accept("units that moved");
            timeline.require(
                    shardOf(before) < shard && before.getEpoch() < commands.getEpoch(),
                    Check.FENCED,
                    "unit %d is steered by logs %d and %d",
                    slot,
                    shardOf(before),
                    shard);
        }
    }

    void accepted(long epoch, Target target, boolean outdated) {
        acceptedEpochs.add(epoch);
        boolean pastDeadline = timeline.nowMicros() >= target.dueMicros() + truth.deadlineMicros();
        if (!shares(epoch).isEmpty()) {
            if (firstSplits(epoch).size() < shares(epoch).size()) {
                count.accept("targets accepted with a shard in doubt");
            }
            timeline.require(
                    isStored(epoch) || (!outdated && pastDeadline && isCarriedOnAndStored(target)),
                    Check.DURABLE,
                    "epoch %d was accepted without all its setpoints",
                    epoch);
        }
    }

    private boolean isCarriedOnAndStored(Target target) {
        return pool.targets().stream()
                .anyMatch(
                        first -> first.getKeptMs() > 0 && first.getSeq() == target.seq() && isStored(first.getEpoch()));
    }

    /** In one of its revisions, every shard that has a share has committed setpoints of it. */
    private boolean isStored(long epoch) {
        return pool.allocations().stream()
                .filter(revision -> revision.getEpoch() == epoch)
                .map(revision -> revision.getSetpoints().getSharesList())
                .anyMatch(shares -> !shares.isEmpty()
                        && shares.stream()
                                .allMatch(share -> Objects.requireNonNull(recordByShard.get(share.getShard()))
                                        .revision(epoch, 0)
                                        .isPresent()));
    }

    private List<Share> shares(long epoch) {
        return pool.revision(epoch, 0)
                .orElse(Entry.getDefaultInstance())
                .getAllocation()
                .getSetpoints()
                .getSharesList();
    }

    private List<Allocation> firstSplits(long epoch) {
        return shares(epoch).stream()
                .flatMap(share ->
                        Objects.requireNonNull(recordByShard.get(share.getShard())).revision(epoch, 0).stream())
                .map(Entry::getAllocation)
                .toList();
    }

    /** Promise 3, for the setpoints that the shards did log in place of those that the pool expected of them. */
    void finish() {
        for (long epoch : acceptedEpochs) {
            Allocation first =
                    pool.revision(epoch, 0).orElse(Entry.getDefaultInstance()).getAllocation();
            long allocatedWatts = first.getAllocatedW()
                    - shares(epoch).stream().mapToLong(Share::getAllocatedW).sum()
                    + firstSplits(epoch).stream()
                            .mapToLong(Allocation::getAllocatedW)
                            .sum();
            boolean summed = Math.abs(allocatedWatts - first.getTargetW()) <= truth.bandWatts(first.getTargetW());
            timeline.require(
                    summed
                            || shares(epoch).isEmpty()
                            || truth.warnings().stream()
                                    .anyMatch(told -> told.notice().getEpoch() == epoch),
                    Check.NEVER_SILENT,
                    "the shards' setpoints of epoch %d sum to %d W and not %d, with no notice",
                    epoch,
                    allocatedWatts,
                    first.getTargetW());
        }
    }
}
