package tidewell.verification.log;

import static tidewell.verification.log.Stage.open;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import tidewell.replication.format.Envelope;
import tidewell.verification.world.Cluster.Packet;
import tidewell.verification.world.Run;

/** For each step of the restart rule, the history in which only that step stands between an old disk and a loss. */
public final class RestartStories {
    private static final int LEADER = 0;
    private static final int OTHER = 1;
    private static final int FORGETFUL = 2;

    private RestartStories() {}

    /** Only the leader still has a committed entry, and it is out of reach. */
    public static Run onlyHolderIsSilent() {
        return forgetAnEntry(packet -> packet.from() != LEADER, false);
    }

    /** The same, but an answer that the leader gave to an earlier start turns up. */
    public static Run oldAnswerTurnsUp() {
        return forgetAnEntry(packet -> packet.from() != LEADER, true);
    }

    /** The only holder answers and says no more. The replica that never had the entry stands. */
    public static Run laggardStands() {
        return forgetAnEntry(answersAndCanvassingBy(OTHER), false);
    }

    /** The only holder answers and says no more. The replica that forgot the entry stands. */
    public static Run forgetfulStands() {
        return forgetAnEntry(answersAndCanvassingBy(FORGETFUL), false);
    }

    /** The forgetful replica had helped to elect a successor, and the deposed leader still sends it entries. */
    public static Run deposedLeaderReturns() {
        var stage = new Stage(3);
        var backup = stage.cluster.volume(FORGETFUL).image();
        stage.cluster.filter(answersAndCanvassingBy(OTHER).and(packet -> packet.to() != LEADER));
        stage.cluster.replica(LEADER).life.pause(2_000);
        stage.writeFor(1_900);
        stage.cluster.filter(
                packet -> packet.from() == OTHER ? open(packet).hasStanding() : !isBetween(packet, LEADER, OTHER));
        stage.restart(FORGETFUL, () -> stage.cluster.volume(FORGETFUL).replaceWith(backup));
        stage.writeFor(2_000);
        return heal(stage);
    }

    /** The forgetful replica's vote is still on its way when a second candidate asks for it in the same term. */
    public static Run secondCandidateAsks() {
        var stage = new Stage(3);
        var backup = stage.cluster.volume(FORGETFUL).image();
        stage.cluster.filter(_ -> false);
        stage.time.run(2_000);
        var votes = new ArrayList<Packet>();
        stage.cluster.filter(packet -> open(packet).getVoteGranted()
                ? !votes.add(packet)
                : isBetween(packet, OTHER, FORGETFUL) && canvassingBy(OTHER, packet));
        stage.await(() -> !votes.isEmpty(), 2_000);

        stage.cluster.filter(
                packet -> open(packet).hasAskWithNonce() || open(packet).hasStanding());
        stage.restart(FORGETFUL, () -> stage.cluster.volume(FORGETFUL).replaceWith(backup));
        stage.time.run(5);
        stage.cluster.deliver(votes.getFirst());
        stage.cluster.filter(packet -> isBetween(packet, LEADER, FORGETFUL) && canvassingBy(LEADER, packet));
        stage.writeFor(2_000);
        return heal(stage);
    }

    /**
     * A group grows from two voters to three. Only the leader and the learner get an entry, only the leader has the
     * promotion that follows it, and then the leader's disk turns old.
     */
    public static Run learnerIsPromoted() {
        int learner = 2;
        var stage = new Stage(2);
        stage.cluster.filter(packet -> packet.from() != learner || !open(packet).hasAppended());
        stage.cluster.want(List.of(LEADER, OTHER, learner));
        stage.cluster.start(learner);
        stage.time.run(1_000);
        var backup = stage.cluster.volume(LEADER).image();

        long indexOfEntry = stage.log(LEADER).status().lastIndex() + 1;
        stage.cluster.filter(packet -> open(packet).getEntriesList().stream()
                .allMatch(entry -> packet.to() == learner && entry.getIndex() <= indexOfEntry));
        stage.cluster.replica(LEADER).tenant.write();
        stage.await(() -> stage.log(LEADER).voters().contains(learner), 1_000);
        stage.time.run(100);

        stage.cluster.filter(_ -> true);
        stage.restart(LEADER, () -> stage.cluster.volume(LEADER).replaceWith(backup));
        return heal(stage);
    }

    private static Run forgetAnEntry(Predicate<Packet> afterwards, boolean replayOldAnswers) {
        var stage = new Stage(3);
        List<Packet> oldAnswers = new ArrayList<>();
        stage.cluster.filter(
                packet -> packet.from() != LEADER || !open(packet).hasStanding() || oldAnswers.add(packet));
        stage.restart(FORGETFUL, () -> {});
        stage.await(stage.cluster::settled, 2_000);
        var backup = stage.cluster.volume(FORGETFUL).image();

        stage.cluster.filter(packet -> packet.to() != OTHER);
        stage.commit(1);
        stage.cluster.filter(afterwards);
        stage.time.run(10);
        stage.restart(FORGETFUL, () -> stage.cluster.volume(FORGETFUL).replaceWith(backup));
        if (replayOldAnswers) {
            oldAnswers.forEach(stage.cluster::deliver);
        }
        stage.writeFor(5_000);
        return heal(stage);
    }

    private static Predicate<Packet> answersAndCanvassingBy(int candidate) {
        return packet -> packet.from() == LEADER ? open(packet).hasStanding() : canvassingBy(candidate, packet);
    }

    private static boolean canvassingBy(int candidate, Packet packet) {
        return packet.from() == candidate || open(packet).getKindCase() != Envelope.KindCase.PRE_VOTE;
    }

    private static boolean isBetween(Packet packet, int one, int other) {
        return List.of(one, other).containsAll(List.of(packet.from(), packet.to()));
    }

    private static Run heal(Stage stage) {
        stage.cluster.filter(_ -> true);
        stage.writeFor(5_000);
        return stage.end();
    }
}
