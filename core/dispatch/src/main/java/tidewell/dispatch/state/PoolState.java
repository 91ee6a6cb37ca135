package tidewell.dispatch.state;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tidewell.dispatch.host.ZeroCopyParser;
import tidewell.dispatch.wire.AcceptedTarget;
import tidewell.dispatch.wire.FormerMaker;
import tidewell.dispatch.wire.PoolSnapshot;
import tidewell.protocol.Clock;
import tidewell.protocol.EnergySchedule;
import tidewell.protocol.Ledger;
import tidewell.protocol.LoggedRecords;
import tidewell.protocol.Orders;
import tidewell.protocol.Prequalifications;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Stamp;
import tidewell.protocol.Timeline;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Enrolment;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.Order;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Shard;
import tidewell.protocol.log.Unit;
import tidewell.protocol.log.UnreadUnit;

/** What all replicas of a pool agree on. Only committed entries and snapshots change it. */
public final class PoolState {
    /** How far back a retry still finds its epoch: over an hour of targets. */
    private static final int MAX_RECENT_TARGETS = 2_048;

    /** A higher seq leaves no room to count on. An earlier release took such ones. */
    public static final long MAX_SEQ = Long.MAX_VALUE - (1L << 40);

    private static final int HOUR_MILLIS = 3_600_000;
    private static final int SNAPSHOT_FORMAT = 1;

    /** A release that knows no energy schedule must not take over a pool that has one. */
    private static final int SCHEDULED_SNAPSHOT_FORMAT = 2;

    private final Roster roster = new Roster();
    private final FormerMakers formerMakers = new FormerMakers();
    /** As the roster has it, where each look would wait for memory. */
    private final BitSet namingFormerMakers = new BitSet();

    private final RowPrefetch ahead = new RowPrefetch();
    private final StoredRecords records = new StoredRecords();
    private final IssuedCommands issued = new IssuedCommands();
    private final Reenrolments reenrolments = new Reenrolments();
    private final Retirements retirements = new Retirements();
    private final EpochTokens tokens = new EpochTokens();
    private final UnreadUnits unread = new UnreadUnits();
    private final DeclaredBaselines declared = new DeclaredBaselines();
    private final NavigableMap<Long, AcceptedTarget> recentBySeq = new TreeMap<>();
    private final RunningSums recentWatts = new RunningSums(MAX_RECENT_TARGETS);
    private Allocation last = Allocation.getDefaultInstance();
    private Order order = Order.getDefaultInstance();
    private boolean orderIsUntold;
    private long refusedSeq;
    /** Where the target ran out, until a notice of that follows. No snapshot has it, since the notice is only a commit behind. */
    private long untoldEndEpoch;

    private HeirShards heirs = HeirShards.in(PoolSettings.getDefaultInstance());
    private int largestFenceMillis;
    private long[] storedThrough = new long[0];

    /** Rebuilds the same state on every replica, however old the entry. {@code enrol} must apply an enrolment here too. */
    public void apply(Entry entry, Consumer<Enrolment> enrol) {
        long epochBefore = last.getEpoch();
        switch (entry.getKindCase()) {
            case ENROLMENT -> enrol.accept(entry.getEnrolment());
            case ALLOCATION -> apply(entry.getAllocation());
            case DELIVERIES -> apply(LoggedRecords.in(entry.toByteString()));
            case NOTICE -> apply(entry.getNotice());
            case UNREAD -> unread.apply(entry.getUnread());
            case REFUSED_SEQ -> refusedSeq = entry.getRefusedSeq();
            case LEDGER -> {}
            case KIND_NOT_SET -> throw new IllegalStateException("the log has an entry of a newer release: upgrade");
        }
        if (entry.hasAllocation() && entry.getAllocation().getRevision() == 0) {
            tokens.began(epochBefore, last.getEpoch(), entry.getToken());
        }
    }

    public void apply(Enrolment enrolment) {
        enrolment.getUnitsList().forEach(this::noteFormerMaker);
        reenrolments.apply(enrolment, roster);
        roster.apply(enrolment);
        unread.enrolled();
        retirements.apply(enrolment.getUnitsList(), roster.size(), lastStamp());
        heirs = HeirShards.in(settings());
        storedThrough = Arrays.copyOf(storedThrough, roster.size());
        records.grow(roster.size());
        issued.grow(roster.size());
    }

    private void noteFormerMaker(Unit next) {
        int slot = next.getSlot();
        namingFormerMakers.set(slot, next.getFormerMakersCount() > 0);
        if (roster.has(slot) && !roster.unit(slot).getMaker().equals(next.getMaker())) {
            String maker = roster.unit(slot).getMaker();
            // One that had the unit before has a mark by name already, and the unit's may be that of the maker between.
            if (formerMakersOf(slot).noneMatch(maker::equals)) {
                stored(slot, storedThrough[slot], maker);
            }
            formerMakers.add(FormerMaker.newBuilder()
                    .setSlot(slot)
                    .setMaker(maker)
                    .setUntil(lastStamp())
                    .setStoredThrough(storedThrough[slot])
                    .build());
        }
    }

    public void apply(Allocation allocation) {
        if (Stamp.of(allocation.getEpoch(), allocation.getRevision()) <= lastStamp()) {
            throw new IllegalStateException("epoch %d revision %d is out of order in the log"
                    .formatted(allocation.getEpoch(), allocation.getRevision()));
        }
        reenrolments.apply(allocation);
        retirements.apply(allocation);
        unread.apply(allocation.getSetpoints());
        issued.add(allocation);
        declared.apply(allocation.getDeclared());
        if (allocation.hasOrder() && !settings().hasShard()) {
            orderIsUntold |= allocation.getOrder().getNumber() != order.getNumber();
            order = allocation.getOrder();
        }
        boolean newTarget = allocation.getRevision() == 0 && allocation.getKeptMs() == 0 && !allocation.hasOrder();
        if (newTarget && allocation.getSeq() <= last.getSeq()) {
            // Up to 0.5.0 an operator could start counting again, so the former count's seqs will mean other targets.
            recentBySeq.clear();
        }
        boolean stood = newTarget || !last.hasRunOut();
        var next = allocation.toBuilder()
                .clearSetpoints()
                .clearEchoes()
                .clearStoredEpochs()
                .clearDeclared();
        last = Timeline.complete(next.build(), settings(), last);
        if (stood) {
            untoldEndEpoch = last.hasRunOut() && !last.getOutdated() ? last.getEpoch() : 0;
        }
        largestFenceMillis = Math.max(largestFenceMillis, allocation.getFenceMs());
        if (newTarget) {
            refusedSeq = 0;
            remember(AcceptedTarget.newBuilder()
                    .setSeq(allocation.getSeq())
                    .setEpoch(allocation.getEpoch())
                    .setTargetW(allocation.getTargetW())
                    .setSetpointId(allocation.getSetpointId())
                    .setStored(allocation.getSetpoints().getSharesCount() == 0)
                    .build());
        }
        for (long epoch : allocation.getStoredEpochsList()) {
            targetOf(epoch)
                    .ifPresent(target ->
                            remember(target.toBuilder().setStored(true).build()));
        }
    }

    private void apply(Notice notice) {
        if (notice.getKind() == noticeOf(order) && notice.getEpoch() >= order.getNumber()) {
            orderIsUntold = false;
        }
        boolean tellsTheEnd = last.getRunOut().getGivenUp() || notice.getKind() == Notice.Kind.OPERATOR_SILENT;
        if (tellsTheEnd && notice.getEpoch() >= untoldEndEpoch) {
            untoldEndEpoch = 0;
        }
        if (notice.getKind() == Notice.Kind.OPERATOR_SILENT
                && notice.getEpoch() == last.getEpoch()
                && !last.hasRunOut()) {
            last = Timeline.endedByNotice(last, notice.getRaisedUs());
        }
    }

    /** A snapshot of 0.6.0 does not say which records are stored. So nor do its entries here, and all replicas agree. */
    public void apply(LoggedRecords logged) {
        String maker = logged.formerMaker();
        int[] slots = logged.slots();
        long[] stamps = logged.stamps();
        int[] followsNewest = logged.followsNewest();
        int[] extents = StoredRecords.extentsOf(logged, followsNewest.length);
        for (int i = 0; i < slots.length; i++) {
            if (i % RowPrefetch.AT_ONCE == 0) {
                fetch(ahead.take(slots, i));
            }
            if (i < followsNewest.length) {
                records.add(slots[i], stamps[i], extents[i], followsNewest[i] != 0, storedThrough[slots[i]]);
            }
            issued.answered(slots[i]);
            stored(slots[i], stamps[i], maker);
        }
        slots = logged.inheritedSlots();
        stamps = logged.inheritedStamps();
        extents = logged.inheritedExtents();
        for (int i = 0; i < slots.length; i++) {
            if (i < extents.length) {
                records.addAlone(slots[i], stamps[i], extents[i]);
            }
            stored(slots[i], stamps[i], maker);
        }
    }

    private void stored(int slot, long stamp, String maker) {
        if (maker.equals(FormerMakers.BY_STAMP)) {
            storedThrough[slot] = Math.max(storedThrough[slot], stamp);
            formerMakers.stored(slot, stamp);
        } else {
            formerMakers.stored(new FormerMakers.Name(slot, maker), stamp);
        }
    }

    private void remember(AcceptedTarget target) {
        if (recentBySeq.put(target.getSeq(), target) == null) {
            recentWatts.add(target.getTargetW());
        }
        if (recentBySeq.size() > MAX_RECENT_TARGETS) {
            recentBySeq.pollFirstEntry();
        }
    }

    public Roster roster() {
        return roster;
    }

    public Reenrolments reenrolments() {
        return reenrolments;
    }

    /**
     * Shards count an epoch's revisions apart. So a new slot is first steered when its unit has handed in all records,
     * and this log's stamps have passed them: its first command then parts the two slots' records.
     */
    public boolean isLeavingFormerSlot(ReportRow report) {
        return reenrolments.isUncommanded(report.getSlot())
                && (report.getRecordsCount() > 0 || storedThrough(report.getSlot()) > lastStamp());
    }

    public Map<Integer, UnreadUnit> unread() {
        return unread.bySlot();
    }

    /** How long past its hold a unit in an area may keep a setpoint, of those whose agents state more than is enrolled. */
    public long statedOutlastMillis() {
        return unread.statedOutlastMillis(roster);
    }

    public DeclaredBaselines declared() {
        return declared;
    }

    public Retirements retirements() {
        return retirements;
    }

    /** Whether a retired slot's report shows a load that is not this log's to take off: it has ended, or another log sent it. */
    public boolean showsBygoneLoad(ReportRow report) {
        return retirements.has(report.getSlot())
                && report.getHoldLeftMs() > 0
                && (isNotKnownToRetiredSlot(report.getSlot(), report.getEpoch())
                        || report.stamp() <= storedThrough(report.getSlot()));
    }

    /** Whether this slot is retired, and the command with this stamp must have gone to a later slot of its unit. */
    public boolean isOfLaterSlot(int slot, long stamp, long restoredEpoch) {
        return retirements.endedBefore(slot, stamp)
                && Stamp.epoch(stamp) > restoredEpoch
                && !isNotKnownToRetiredSlot(slot, Stamp.epoch(stamp));
    }

    /**
     * Whether a retired slot's report has records that its unit must hand in under its later slot. A restored log does
     * not know when a slot ended, but the later one finds its own first command, and passes back what is older.
     */
    public boolean hasRecordsForLaterSlot(ReportRow report, long restoredEpoch) {
        int slot = report.getSlot();
        if (!retirements.has(slot)
                || report.getRecordsCount() == 0
                || Stamp.epoch(report.oldestRecordStamp()) > restoredEpoch) {
            return false;
        }
        var unit = roster.unit(slot);
        // A catalog of 0.4.0 tied no slot to another.
        return unit.getHasLaterSlot()
                || roster.named(unit.getName())
                        .filter(later ->
                                later.getSlot() > slot && later.getMaker().equals(unit.getMaker()))
                        .isPresent();
    }

    /**
     * Whether this slot is retired, and only its parent or its unit's former slot can tell whose a command of this epoch
     * was. An earlier slot's stamps can lie beyond the end of one that never had a command.
     */
    public boolean isNotKnownToRetiredSlot(int slot, long epoch) {
        return retirements.has(slot) && (epoch <= afterEpoch() || reenrolments.isUncommanded(slot));
    }

    public HeirShards heirs() {
        return heirs;
    }

    public PoolSettings settings() {
        return roster.settings();
    }

    /** The newest revision, without its setpoints. Its epoch is 0 before the first target. */
    public Allocation last() {
        return last;
    }

    /** The control room's newest. Its number is 0 before the first. */
    public Order order() {
        return order;
    }

    /** A restored log has its backup's order, until its first epoch repeats that. */
    public Order newestOrder(Ledger ledger) {
        return last().getEpoch() == 0 ? ledger.restoredOrder() : order();
    }

    /** After each of the ledger's entries: a restored log begins with the baselines that its backup had declared. */
    public void takeRestored(Ledger ledger) {
        if (last.getEpoch() == 0) {
            declared.apply(ledger.restoredBaselines());
        }
    }

    /** Until a prequalification test is over the log goes on making revisions, whatever has become of its target. */
    public Prequalifications.Stage prequalificationStage(Clock clock, Ledger ledger) {
        var stage = Prequalifications.stageAt(settings().getPrequalification(), clock.wallSeconds());
        // A log that awaits its backup must stay blank.
        return stage == Prequalifications.Stage.OVER || (ledger.refusal().isEmpty() && !isStopped())
                ? stage
                : Prequalifications.Stage.OVER;
    }

    /** It holds for a shard too, which knows only the order of its newest revision. */
    public boolean isStopped() {
        return last.getOrder().getKind() == Order.Kind.STOP;
    }

    public long lastStamp() {
        return Stamp.of(last.getEpoch(), last.getRevision());
    }

    /** A shard commands nothing up to this epoch, nor at all until its units are its own. */
    public long afterEpoch() {
        Shard shard = settings().getShard();
        return roster.defined() && shard.getStage() == Shard.Stage.OWNING ? shard.getAfterEpoch() : Long.MAX_VALUE;
    }

    public Optional<AcceptedTarget> accepted(long seq) {
        return Optional.ofNullable(recentBySeq.get(seq));
    }

    /** An energy schedule makes epochs before any operator has. */
    public boolean hasHadTarget() {
        return !recentBySeq.isEmpty();
    }

    /** The operator's last, even if it has run out. */
    public long lastTargetWatts() {
        return accepted(last.getSeq()).map(AcceptedTarget::getTargetW).orElse(0L);
    }

    /** Over the last hour, if the operator has kept to its period. */
    public long meanTargetWatts() {
        int count = Math.clamp(HOUR_MILLIS / Math.max(1, settings().getPeriodMs()), 1, MAX_RECENT_TARGETS);
        return recentWatts.ofNewest(Math.min(count, recentBySeq.size())) / count;
    }

    /** The seq that a new target must be above, if there is one. */
    public OptionalLong newestSeq() {
        return hasHadTarget() && last.getSeq() <= MAX_SEQ ? OptionalLong.of(last.getSeq()) : OptionalLong.empty();
    }

    /** The operator's newest that was refused under an order. It is 0 once a target has been accepted since. */
    public long refusedSeq() {
        return refusedSeq;
    }

    /** No notice in the log tells of the newest order. */
    public boolean isOrderUntold() {
        return orderIsUntold;
    }

    /** A revision has ended the target, and no notice in the log says so. */
    public boolean isEndUntold() {
        return untoldEndEpoch > 0 && hasHadTarget();
    }

    /** The newest epoch began after its target had run out, so it is made for the schedule. */
    public boolean hasOutlivedTarget() {
        return last.hasRunOut() && last.getKeptMs() > last.getRunOut().getKeepTargetMs();
    }

    /** That of the target which a notice of this epoch speaks of. */
    public OptionalLong seqOf(long epoch) {
        return epoch == last.getEpoch() && hasHadTarget() && !hasOutlivedTarget() && !last.hasOrder()
                ? OptionalLong.of(last.getSeq())
                : targetOf(epoch).stream().mapToLong(AcceptedTarget::getSeq).findFirst();
    }

    /** Whether the log says that all the setpoints of a recent target's first epoch are stored. */
    public boolean isStored(long epoch) {
        return targetOf(epoch).filter(AcceptedTarget::getStored).isPresent();
    }

    /** Whether a notice of a committed epoch is known to speak of what that epoch went to, and not of a lost proposal. */
    public boolean isOfItsEpoch(Notice notice) {
        long epoch = notice.getEpoch();
        if (notice.hasProposalToken() && !(notice.hasSeq() && targetOf(epoch).isPresent())) {
            return tokens.of(epoch).equals(OptionalLong.of(notice.getProposalToken()));
        }
        // One with no token was raised after its commit, unless an earlier release has kept it.
        return !notice.hasSeq()
                || newestTargetBy(epoch).stream().allMatch(target -> target.getSeq() == notice.getSeq());
    }

    private Optional<AcceptedTarget> targetOf(long epoch) {
        return newestTargetBy(epoch).filter(target -> target.getEpoch() == epoch);
    }

    private Optional<AcceptedTarget> newestTargetBy(long epoch) {
        for (AcceptedTarget target : recentBySeq.reversed().values()) {
            if (target.getEpoch() <= epoch) {
                return Optional.of(target);
            }
        }
        return Optional.empty();
    }

    /** Whether this epoch was in force within the last deadline, if the operator keeps to its period. */
    public boolean isRecent(long epoch) {
        return last.getEpoch() - epoch
                <= settings().getDeadlineMs() / Math.max(1, settings().getPeriodMs());
    }

    public int largestFenceMillis() {
        return largestFenceMillis;
    }

    public void fetch(RowPrefetch units) {
        units.fetch(storedThrough, 1);
        records.fetch(units);
        issued.fetch(units);
    }

    public StoredRecords records() {
        return records;
    }

    /** How many more of the slot's records can be true. */
    public long recordBudget(int slot, long restoredEpoch) {
        return issued.budget(slot, restoredEpoch > 0);
    }

    /** Whether only this log can have sent the slot a command with this stamp, and is known to have had no such revision. */
    public boolean isOfNoRevision(int slot, long stamp, long restoredEpoch) {
        return issued.skipped(stamp)
                && !isBeforeOwnCommands(slot, stamp, restoredEpoch)
                && Stamp.epoch(stamp) <= heirs.lastEpochOf(slot);
    }

    /** The stamp of the unit's newest record in the log. Only {@link #records} can tell whether an earlier one is there. */
    public long storedThrough(int slot) {
        return storedThrough[slot];
    }

    /** The same among the records of the maker that the command with this stamp went to. */
    public long storedThrough(int slot, long stamp) {
        var former = formerMakers.at(slot, stamp);
        return former.isPresent() ? former.get().getStoredThrough() : storedThrough[slot];
    }

    /** The same under a former maker's name, or {@link FormerMakers#BY_STAMP}. */
    public long storedThrough(int slot, long stamp, String maker) {
        return maker.equals(FormerMakers.BY_STAMP)
                ? storedThrough(slot, stamp)
                : formerMakers.storedThrough(new FormerMakers.Name(slot, maker));
    }

    /** Whether the command with this stamp is from before a split, a restore or the slot, so that its maker is not known here. */
    public boolean isBeforeOwnCommands(int slot, long stamp, long restoredEpoch) {
        return Stamp.epoch(stamp) <= Math.max(restoredEpoch, afterEpoch())
                || reenrolments.isUncommanded(slot)
                || reenrolments
                        .of(slot)
                        .filter(each -> stamp < each.getFirstStamp())
                        .isPresent();
    }

    public boolean hasFormerMakers(int slot) {
        return namingFormerMakers.get(slot) || !formerMakers.of(slot).isEmpty();
    }

    /** A catalog of 0.4.0 names none, and only a log that saw the change then knows it. */
    public Stream<String> formerMakersOf(int slot) {
        return Stream.concat(
                roster.unit(slot).getFormerMakersList().stream(),
                formerMakers.of(slot).stream().map(FormerMaker::getMaker));
    }

    public FormerMakers formerMakers() {
        return formerMakers;
    }

    public List<ByteString> snapshot() {
        var head = PoolSnapshot.newBuilder()
                .setFormat(EnergySchedule.exists(settings()) ? SCHEDULED_SNAPSHOT_FORMAT : SNAPSHOT_FORMAT)
                .setEnrolmentChunks(roster.chunks().size())
                .setLast(last)
                .addAllFormerMakers(formerMakers.all())
                .addAllNamedMarks(formerMakers.namedMarks())
                .addAllRecent(recentBySeq.values())
                .addAllReenrolments(reenrolments.all())
                .addAllRetiredStamps(retirements.lastStamps())
                .setStoredRuns(records.snapshot())
                .setIssued(issued.snapshot())
                .addAllUnread(unread().values())
                .setRefusedSeq(refusedSeq)
                .setLargestFenceMs(largestFenceMillis);
        if (order.getNumber() > 0) {
            head.setOrder(order).setOrderIsUntold(orderIsUntold);
        }
        if (!declared.isEmpty()) {
            head.setDeclared(declared.snapshot());
        }
        tokens.addTo(head);
        Arrays.stream(storedThrough).forEach(head::addStoredThrough);
        return Stream.concat(Stream.of(head.build().toByteString()), roster.chunks().stream())
                .toList();
    }

    /**
     * Moves on to a snapshot. A roster only ever grows, so the snapshot's enrolments are simply applied over it.
     *
     * @return the chunks that follow this state's own
     */
    public List<ByteString> restore(List<ByteString> chunks, Consumer<Enrolment> enrol) {
        var head = ZeroCopyParser.trusted(PoolSnapshot.parser(), chunks.getFirst());
        if (head.getFormat() != SNAPSHOT_FORMAT && head.getFormat() != SCHEDULED_SNAPSHOT_FORMAT) {
            throw new IllegalStateException("the snapshot has format %d, and this release reads %d: upgrade this node"
                    .formatted(head.getFormat(), SCHEDULED_SNAPSHOT_FORMAT));
        }
        int end = 1 + head.getEnrolmentChunks();
        chunks.subList(1, end).forEach(chunk -> enrol.accept(ZeroCopyParser.trusted(Enrolment.parser(), chunk)));
        last = Timeline.complete(head.getLast(), settings(), Allocation.getDefaultInstance());
        untoldEndEpoch = 0;
        order = head.getOrder();
        refusedSeq = head.getRefusedSeq();
        orderIsUntold = head.getOrderIsUntold();
        formerMakers.restore(head.getFormerMakersList(), head.getNamedMarksList());
        reenrolments.restore(head.getReenrolmentsList());
        retirements.restore(head.getRetiredStampsList(), lastStamp());
        recentBySeq.clear();
        for (AcceptedTarget target : head.getRecentList()) {
            boolean stored =
                    target.hasStored() ? target.getStored() : settings().getShardsCount() == 0;
            remember(target.toBuilder().setStored(stored).build());
        }
        largestFenceMillis = head.getLargestFenceMs();
        Arrays.setAll(storedThrough, head::getStoredThrough);
        records.restore(head.getStoredRuns());
        issued.restore(head.getIssued());
        tokens.restore(head);
        declared.restore(head.getDeclared());
        unread.restore(head.getUnreadList());
        return chunks.subList(end, chunks.size());
    }

    public static Notice.Kind noticeOf(Order order) {
        return Orders.overrides(order) ? Notice.Kind.OVERRIDDEN : Notice.Kind.OPERATOR_SILENT;
    }
}
