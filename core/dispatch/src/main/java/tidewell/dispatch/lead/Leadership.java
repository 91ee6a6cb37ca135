package tidewell.dispatch.lead;

import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.host.Attempt;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.notices.NoticeOutlet;
import tidewell.dispatch.overload.LoadShedder;
import tidewell.dispatch.peers.ReplicaPeers;
import tidewell.dispatch.planning.PlannerStarter;
import tidewell.dispatch.planning.TargetInForce;
import tidewell.dispatch.records.RecordRouter;
import tidewell.dispatch.shares.PoolPlanner;
import tidewell.dispatch.state.PoolState;
import tidewell.dispatch.state.Proposer;
import tidewell.dispatch.verdict.Notices;
import tidewell.dispatch.verdict.PoolJudge;
import tidewell.dispatch.wire.ShardNews;
import tidewell.protocol.ReplicatedLog;
import tidewell.protocol.ReportRow;
import tidewell.protocol.log.Enrolment;
import tidewell.protocol.log.Entry;

/** Makes a leader, and its routine entries, for each term in which this replica leads, and drops them when the term ends. */
public final class Leadership {
    /** What is made anew for each term. */
    public record Term(
            Proposer proposer, SuccessionWait succession, Reviser reviser, Leader leader, RoutineEntries routine) {}

    private final ReplicaEnvironment environment;
    private final ReplicatedLog log;
    private final PoolState state;
    private final PoolPlanner planner;
    private final ReplicaPeers peers;
    private final TargetInForce target;
    private final Notices notices;
    private final LoadShedder shedder;
    private final PlannerStarter plannerStarter;
    private final Supplier<Term> terms;
    private final BooleanSupplier leapIsDue;
    private int successor = ReplicatedLog.NOBODY;
    private boolean handingOver;
    private long lastTokenHeld;
    private boolean stopped;
    private @Nullable Term term;

    public Leadership(
            ReplicaEnvironment environment,
            ReplicatedLog log,
            PoolState state,
            PoolPlanner planner,
            ReplicaPeers peers,
            TargetInForce target,
            Notices notices,
            LoadShedder shedder,
            PlannerStarter plannerStarter,
            Supplier<Term> terms,
            BooleanSupplier leapIsDue) {
        this.environment = environment;
        this.log = log;
        this.state = state;
        this.planner = planner;
        this.peers = peers;
        this.target = target;
        this.notices = notices;
        this.shedder = shedder;
        this.plannerStarter = plannerStarter;
        this.terms = terms;
        this.leapIsDue = leapIsDue;
    }

    public boolean isHeld() {
        return term != null;
    }

    /** Catches up with the log's view of who leads. */
    public void follow() {
        if (log.leader() != environment.node() || log.term() != lastTokenHeld) {
            resign();
        }
        plannerStarter.follow();
        // A token is taken up only once, since a second coordinator would not know what the first has in flight.
        if (!stopped && log.leads() && log.term() > lastTokenHeld) {
            lastTokenHeld = log.term();
            takeOver();
        }
    }

    private void takeOver() {
        term = terms.get();
        SuccessionWait succession = term.succession();
        succession.tick();
        wakeAt(succession.endMillis());
    }

    private void wakeAt(long atMillis) {
        environment.loop().schedule(this::wake, Math.max(0, atMillis - environment.nowMillis()) + 1);
    }

    /** @param newLeader it has no grant yet, and should not have to wait for the next renewal */
    void heard(int node, ShardNews news, boolean newLeader) {
        follow();
        if (term != null && (term.succession().heard(node, news) || newLeader)) {
            wakeAt(term.succession().endMillis());
        }
    }

    private void wake() {
        follow();
        if (term != null) {
            term.leader().tick();
        }
    }

    public void offer(Attempt attempt) {
        shedder.offered(attempt, state, environment.nowMillis());
        follow();
        if (term == null || !(term.leader() instanceof Coordinator coordinator) || !peers.majorityInReach()) {
            attempt.refuseForWantOfCoordinator();
        } else if (!state.roster().defined()) {
            attempt.refuse(Answer.Cause.UNAVAILABLE, "the pool is still being set up: try again");
        } else if (leapIsDue.getAsBoolean()) {
            attempt.refuse(
                    Answer.Cause.UNAVAILABLE, "the pool's log has yet to leap past the epochs that it lost: try again");
        } else {
            coordinator.offer(attempt);
        }
    }

    /** Present while this replica coordinates its pool, once it has a planner. */
    public Optional<PoolJudge> judge() {
        return term != null && plannerStarter.isReady() && term.leader() instanceof Coordinator coordinator
                ? Optional.of(coordinator.judge())
                : Optional.empty();
    }

    Optional<ShardLeader> shardLeader() {
        follow();
        return term != null && term.leader() instanceof ShardLeader leader ? Optional.of(leader) : Optional.empty();
    }

    /** Only after a leap does the log know that it may have lost records, so until then it takes none. Units repeat them. */
    public void takeRecords(ReportRow report, String maker) {
        if (term != null && !leapIsDue.getAsBoolean()) {
            term.routine().records().take(report, maker);
        }
    }

    Optional<RecordRouter> records() {
        return Optional.ofNullable(term)
                .filter(_ -> !leapIsDue.getAsBoolean())
                .map(leading -> leading.routine().records());
    }

    /** @param inTime whether it was an allocation whose commands could still be applied */
    public void committed(Entry entry, boolean inTime) {
        Term leading = term;
        if (leading == null || leading.proposer().token() != entry.getToken()) {
            return;
        }
        if (inTime && entry.getAllocation().getRevision() == 0) {
            environment.loop().execute(this::handOverIfAsked);
        }
        leading.proposer().committed(entry);
        if (entry.hasAllocation()) {
            leading.reviser().committed(entry.getAllocation());
            leading.leader().committed(entry.getAllocation());
        }
    }

    /** The log has the rows of unread and kept loads that this leader's planner wanted at this time. */
    public long rowsLoggedMillis() {
        return term == null ? Long.MIN_VALUE : term.routine().rowsLoggedMillis();
    }

    public void tick(Enrolment wanted, long nowMillis) {
        Term leading = term;
        if (leading == null) {
            return;
        }
        long ageMillis = nowMillis - target.dueMillis().orElse(nowMillis - Integer.MAX_VALUE);
        if (ageMillis > 2L * state.settings().getPeriodMs()) {
            handOverIfAsked();
        }
        leading.succession().tick();
        leading.leader().tick();
        notices.retry(notice -> leading.routine().log(NoticeOutlet.published(notice)));
        if (!leading.reviser().hushed(nowMillis)) {
            boolean waits = leading.leader() instanceof Coordinator coordinator
                    && coordinator.owesTheEnd()
                    && !leapIsDue.getAsBoolean();
            leading.routine().tick(waits ? Enrolment.getDefaultInstance() : wanted, nowMillis);
        }
    }

    public void handOver(int node) {
        successor = term == null || node == environment.node() ? ReplicatedLog.NOBODY : node;
    }

    private void handOverIfAsked() {
        Term leading = term;
        if (successor == ReplicatedLog.NOBODY || leading == null || handingOver) {
            return;
        }
        handingOver = true;
        long delayMillis = leading.reviser().closeWindows() - environment.nowMillis();
        if (delayMillis > 0) {
            environment.loop().schedule(() -> giveUp(leading), delayMillis);
        } else {
            giveUp(leading);
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private void giveUp(Term closed) {
        if (term != closed) {
            return;
        }
        closed.reviser().reopenWindows();
        handingOver = false;
        if (successor != ReplicatedLog.NOBODY) {
            log.handOver(successor);
            successor = ReplicatedLog.NOBODY;
        }
    }

    /** A successor's entry can be committed before the next tick would show that this term is over. */
    public void resignIfBefore(long token) {
        if (lastTokenHeld < token) {
            resign();
        }
    }

    public void resign() {
        Term ended = term;
        term = null;
        successor = ReplicatedLog.NOBODY;
        handingOver = false;
        if (ended != null) {
            ended.leader().resign();
            planner.endTerm();
            target.withdrawProposal();
        }
    }

    public void stop() {
        stopped = true;
        resign();
    }
}
