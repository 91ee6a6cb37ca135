package tidewell.dispatch;

import com.google.protobuf.ByteString;
import tidewell.dispatch.fence.PeerTimeConverter;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.host.ZeroCopyParser;
import tidewell.dispatch.notices.NoticeOutlet;
import tidewell.dispatch.notices.NoticeWatchdog;
import tidewell.dispatch.overload.LoadShedder;
import tidewell.dispatch.overload.ReplicaTicks;
import tidewell.dispatch.peers.TargetForwarder;
import tidewell.dispatch.planning.CheckpointKeeper;
import tidewell.dispatch.state.PoolState;
import tidewell.dispatch.status.PoolFigures;
import tidewell.dispatch.verdict.OpenTargets;
import tidewell.dispatch.wire.PeerMessage;
import tidewell.dispatch.wire.Summary;
import tidewell.protocol.ReplicatedLog;
import tidewell.protocol.log.Notice;

/** Takes what the other replicas of a log send to this one. */
final class PeerReceiver {
    private final ReplicaEnvironment environment;
    private final PoolState state;
    private final PeerTimeConverter peerTimes;
    private final TargetForwarder forwarder;
    private final NoticeOutlet outlet;
    private final NoticeWatchdog watchdog;
    private final OpenTargets open;
    private final PoolFigures figures;
    private final CheckpointKeeper checkpointKeeper;
    private final LoadShedder shedder;
    private final ReplicaTicks ticks;

    PeerReceiver(
            ReplicaEnvironment environment,
            PoolState state,
            PeerTimeConverter peerTimes,
            TargetForwarder forwarder,
            NoticeOutlet outlet,
            NoticeWatchdog watchdog,
            OpenTargets open,
            PoolFigures figures,
            CheckpointKeeper checkpointKeeper,
            LoadShedder shedder,
            ReplicaTicks ticks) {
        this.environment = environment;
        this.state = state;
        this.peerTimes = peerTimes;
        this.forwarder = forwarder;
        this.outlet = outlet;
        this.watchdog = watchdog;
        this.open = open;
        this.figures = figures;
        this.checkpointKeeper = checkpointKeeper;
        this.shedder = shedder;
        this.ticks = ticks;
    }

    void receive(RunningParts now, int node, ByteString bytes) {
        PeerMessage message =
                ZeroCopyParser.parse(PeerMessage.parser(), bytes).orElse(PeerMessage.getDefaultInstance());
        wakeFor(message);
        now.plannerStarter().follow();
        switch (message.getKindCase()) {
            case SUMMARY -> summarized(now, node, message.getSummary());
            case FORWARD -> forwarder.received(node, message.getForward()).ifPresent(now.leadership()::offer);
            case REPLY -> forwarder.replied(message.getReply());
            case NOTICE -> offered(node, message.getNotice());
            case SETTLED_NOTICE -> outlet.settled(message.getSettledNotice());
            case LESSONS_FROM_SLOT -> teach(now, node, message.getLessonsFromSlot());
            case LESSONS -> checkpointKeeper.answered(node, message.getLessons());
            case KIND_NOT_SET -> {} // From a newer release.
        }
    }

    private void wakeFor(PeerMessage message) {
        switch (message.getKindCase()) {
            case SUMMARY -> {
                if (message.getSummary().getRelayedCount()
                                + message.getSummary().getOffersCount()
                        > 0) {
                    ticks.reported(environment.nowMillis());
                }
            }
            case LESSONS_FROM_SLOT, LESSONS -> {}
            default -> ticks.active();
        }
    }

    private void teach(RunningParts now, int follower, int fromSlot) {
        if (now.plannerStarter().isReady()) {
            checkpointKeeper.answer(follower, fromSlot);
        }
        if (fromSlot == 0) {
            figures.tellAgain();
        }
    }

    private void summarized(RunningParts now, int node, Summary summary) {
        now.peers().heard(node, summary);
        peerTimes.heard(summary);
        if (summary.getStarved()) {
            shedder.peerIsStarved(environment.nowMillis());
        }
        // One that has been deposed may not know which target is in force.
        int leader = now.log().leader();
        if (summary.hasAssurance() && (node == leader || leader == ReplicatedLog.NOBODY)) {
            watchdog.assured(summary.getAssurance(), peerTimes.earliestMillis(summary.getClock()));
            open.heard(summary.getAssurance());
            open.brief(environment.nowMillis());
        }
        if (summary.hasAlarmIds() && leader == environment.node()) {
            watchdog.episode().avoidEnded(summary.getAlarmIds());
        }
        if (node == leader) {
            shedder.turn().coordinatorSays(summary.getSetAside(), environment.nowMillis());
        }
        if (summary.getOffersToLead() && shedder.turn().isSetAside()) {
            now.leadership().handOver(node);
        }
        if (summary.hasFigures() && node == leader && state.roster().defined()) {
            figures.heard(
                    summary.getFigures(),
                    peerTimes.earliestMillis(summary.getClock()),
                    environment.nowMillis(),
                    summary.getStretchMs(),
                    now.log().caughtUp());
        }
        now.reception().summarized(node, summary);
    }

    private void offered(int node, Notice notice) {
        outlet.passOn(notice);
        if (outlet.isSettled(notice)) {
            environment.send(node, PeerMessage.newBuilder().setSettledNotice(notice));
        }
    }
}
