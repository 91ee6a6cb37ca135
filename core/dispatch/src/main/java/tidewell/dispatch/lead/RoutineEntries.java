package tidewell.dispatch.lead;

import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.peers.ReplicaPeers;
import tidewell.dispatch.peers.SiblingGroups;
import tidewell.dispatch.planning.PlannerStarter;
import tidewell.dispatch.records.BootChanges;
import tidewell.dispatch.records.RecordQueue;
import tidewell.dispatch.records.RecordRouter;
import tidewell.dispatch.shares.PoolPlanner;
import tidewell.dispatch.state.PoolState;
import tidewell.dispatch.state.Proposer;
import tidewell.protocol.Clock;
import tidewell.protocol.Ledger;
import tidewell.protocol.ReplicatedLog;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Enrolment;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Notice;

/** Gets all but revisions into the log, for one term: enrolments, records, unread units, notices and seals. */
public final class RoutineEntries {
    private static final int RECORDS_EVERY_MILLIS = 500;
    private static final int UNREAD_EVERY_MILLIS = 500;
    private static final int LEDGER_EVERY_MILLIS = 1_000;

    /** A planner that has more rows than fit one entry gives far more than this. */
    private static final int FEW_ROWS = 2_000;

    private final PoolState state;
    private final Ledger ledger;
    private final PoolPlanner planner;
    private final PlannerStarter plannerStarter;
    private final ReplicaPeers peers;
    private final int node;
    private final Clock clock;
    private final Proposer proposer;
    private final RecordQueue records;
    private final RecordRouter router;
    private long recordsDueMillis;
    private long unreadDueMillis;
    private long ledgerDueMillis;
    private long rowsProposedMillis = Long.MIN_VALUE;
    private long rowsLoggedMillis = Long.MIN_VALUE;

    public RoutineEntries(
            ReplicaEnvironment environment,
            ReplicatedLog log,
            PoolState state,
            PoolPlanner planner,
            Ledger ledger,
            ReplicaPeers peers,
            SiblingGroups groups,
            BootChanges boots,
            PlannerStarter plannerStarter,
            Proposer proposer,
            long nowMillis) {
        this.state = state;
        this.planner = planner;
        this.ledger = ledger;
        this.peers = peers;
        this.plannerStarter = plannerStarter;
        this.proposer = proposer;
        node = environment.node();
        clock = environment.clock();
        this.records = new RecordQueue(state, ledger, boots);
        router = new RecordRouter(environment, log, state, planner, ledger, groups, records);
        recordsDueMillis = nowMillis;
        unreadDueMillis = nowMillis;
        ledgerDueMillis = nowMillis;
    }

    RecordRouter records() {
        return router;
    }

    /** A restored log has been given a record, or the ledger has a roll call, with no revision to store it under. */
    public boolean awaitsRevision() {
        return (records.wasOffered() && state.lastStamp() == Stamp.NONE && ledger.epochBase() > 0)
                || ledger.awaitsRevision();
    }

    void log(Notice notice) {
        proposer.propose(Entry.newBuilder().setNotice(notice));
    }

    void tick(Enrolment wanted, long nowMillis) {
        router.tick();
        if (proposer.idle(Entry.KindCase.ENROLMENT)) {
            state.roster()
                    .stepToward(wanted, clock.wallMicros())
                    .ifPresent(step -> proposer.propose(Entry.newBuilder().setEnrolment(marked(step))));
        }
        // Where ticks are long, records wait a while for a revision, whose request and sync they then share.
        long waitMillis = proposer.idle(Entry.KindCase.ALLOCATION) ? 2L * peers.stretchMillis(node) : 0;
        if (proposer.idle(Entry.KindCase.DELIVERIES)
                && (nowMillis >= recordsDueMillis + waitMillis || records.hasFullEntry())) {
            recordsDueMillis = nowMillis + RECORDS_EVERY_MILLIS;
            records.drainOne(deliveries -> ledger.hasRoomForRecords()
                    && proposer.propose(Entry.newBuilder().setDeliveries(deliveries)));
        }
        if (proposer.idle(Entry.KindCase.UNREAD)
                && nowMillis >= unreadDueMillis
                && plannerStarter.isReady()
                && state.roster().defined()) {
            unreadDueMillis = nowMillis + UNREAD_EVERY_MILLIS;
            proposeRows(nowMillis);
        }
        if (proposer.idle(Entry.KindCase.LEDGER) && nowMillis >= ledgerDueMillis) {
            ledgerDueMillis = nowMillis + LEDGER_EVERY_MILLIS;
            ledger.proposal()
                    .ifPresent(bytes -> proposer.propose(Entry.newBuilder().setLedger(bytes)));
        }
    }

    private void proposeRows(long nowMillis) {
        rowsLoggedMillis = rowsProposedMillis;
        boolean all = planner.unreadChanges(nowMillis)
                .map(changes -> proposer.propose(Entry.newBuilder().setUnread(changes))
                        && changes.getUnitsCount() + changes.getEndedSlotsCount() <= FEW_ROWS)
                .orElse(true);
        if (all) {
            rowsProposedMillis = nowMillis;
        }
    }

    long rowsLoggedMillis() {
        return rowsLoggedMillis;
    }

    private Enrolment marked(Enrolment step) {
        var marked = step.toBuilder();
        marked.getChangesBuilderList().forEach(change -> change.setTimeInDoubt(clock.isInDoubt()));
        return marked.build();
    }
}
