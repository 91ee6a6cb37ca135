package tidewell.dispatch.planning;

import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.replay.PlannerCheckpoint;
import tidewell.dispatch.replay.PlannerCheckpoint.Piece;
import tidewell.dispatch.state.Roster;
import tidewell.dispatch.wire.Lessons;
import tidewell.dispatch.wire.PeerMessage;
import tidewell.planner.Planner;
import tidewell.planner.model.Figures;
import tidewell.protocol.AnswerWait;

/** Keeps a follower's {@link PlannerCheckpoint} young. It asks its leader for one piece at a time, so no link is flooded. */
public final class CheckpointKeeper {
    /** About 100 KB, which does not hold up the log. */
    static final int UNITS_AT_ONCE = 512;

    static final int ASK_AGAIN_MILLIS = 500;

    /** A piece of this age is asked for anew while the replica is young, or if a unit is slow. Its lesson has its commands. */
    static final int RENEWED_MILLIS = 20_000;

    /** Otherwise a piece lasts for as long as the replica had run before it, up to this. See journal/decisions/unread-reports.md. */
    static final int RENEWED_SELDOM_MILLIS = 60_000;

    /** The same for one from before a change of the usable power, as by a sudden loss. The reports that are kept show what came since. */
    static final int RENEWED_SOON_MILLIS = 4_000;

    private static final double CHANGE_SHARE = 0.01;

    /** A move of this share of the usable power within a second teaches much, and for this long. */
    private static final double JUMP_SHARE = 0.05;

    private static final int TEACHES_MILLIS = 6_000;

    private final ReplicaEnvironment environment;
    private final Roster roster;
    private final Planner planner;
    private final PlannerCheckpoint checkpoint;
    private final AnswerWait wait = new AnswerWait(ASK_AGAIN_MILLIS);

    private final long startedMillis;

    private boolean asking;
    private int nextSlot;
    private long askMillis;
    private Figures changedTo = Figures.NONE;
    private long notedWatts;
    private long changedMillis = Long.MIN_VALUE;

    public CheckpointKeeper(
            ReplicaEnvironment environment, Roster roster, Planner planner, PlannerCheckpoint checkpoint) {
        this.environment = environment;
        this.roster = roster;
        this.planner = planner;
        this.checkpoint = checkpoint;
        startedMillis = environment.nowMillis();
        askMillis = startedMillis;
    }

    /** Takes the figures that this replica has just worked out or been told. */
    public void note(Figures figures) {
        if (differ(figures.up(), changedTo.up()) || differ(figures.down(), changedTo.down())) {
            changedTo = figures;
            changedMillis = Math.max(changedMillis, environment.nowMillis());
        }
        if (Math.abs(figures.deliveredWatts() - notedWatts)
                > JUMP_SHARE * (double) figures.up().usableWatts()) {
            changedMillis = environment.nowMillis() + TEACHES_MILLIS;
        }
        notedWatts = figures.deliveredWatts();
    }

    private static boolean differ(Figures.Direction now, Figures.Direction before) {
        return Math.abs(now.usableWatts() - before.usableWatts()) > CHANGE_SHARE * (double) before.usableWatts();
    }

    /** A piece's age, as a share of that at which it is asked for anew. */
    private double wear(long takenMillis, long nowMillis) {
        return (double) (nowMillis - takenMillis) / lastsMillis(takenMillis);
    }

    private int lastsMillis(long takenMillis) {
        if (takenMillis < changedMillis) {
            return RENEWED_SOON_MILLIS;
        }
        return roster.hasSlowUnits()
                ? RENEWED_MILLIS
                : Math.clamp(takenMillis - startedMillis, RENEWED_MILLIS, RENEWED_SELDOM_MILLIS);
    }

    /** Asks for the next piece, if it is time to. */
    public void ask(int leader, long nowMillis) {
        if (nowMillis >= askMillis
                && roster.has(nextSlot)
                && checkpoint
                        .takenMillis(nextSlot)
                        .filter(takenMillis -> wear(takenMillis, nowMillis) < 1)
                        .isEmpty()) {
            askMillis = wait.asked(nowMillis);
            asking = true;
            environment.send(leader, PeerMessage.newBuilder().setLessonsFromSlot(nextSlot));
        }
    }

    /** On a leader with a planner. Followers that are given the same piece want the next together, so one taking serves all. */
    public void answer(int follower, int fromSlot) {
        if (!roster.has(fromSlot)) {
            return;
        }
        long nowMillis = environment.nowMillis();
        int toSlot = Math.min(roster.size(), fromSlot + UNITS_AT_ONCE);
        Piece piece = checkpoint
                .pieceFrom(fromSlot)
                .filter(kept -> kept.toSlot() == toSlot && wear(kept.takenMillis(), nowMillis) < 0.75)
                .orElseGet(
                        () -> new Piece(fromSlot, toSlot, planner.lessons(fromSlot, toSlot, 1, nowMillis), nowMillis));
        checkpoint.put(piece);
        var lessons = Lessons.newBuilder()
                .setAgeMs((int) (nowMillis - piece.takenMillis()))
                .setFromSlot(fromSlot)
                .setToSlot(toSlot)
                .setValues(piece.lessons());
        environment.send(follower, PeerMessage.newBuilder().setLessons(lessons));
    }

    public void answered(int leader, Lessons lessons) {
        if (!asking || lessons.getFromSlot() != nextSlot) {
            wait.answeredLate();
            return;
        }
        long nowMillis = environment.nowMillis();
        asking = false;
        wait.answered(nowMillis);
        checkpoint.put(new Piece(nextSlot, lessons.getToSlot(), lessons.getValues(), nowMillis - lessons.getAgeMs()));
        nextSlot = roster.has(nextSlot + UNITS_AT_ONCE) ? nextSlot + UNITS_AT_ONCE : 0;
        // The leader may not have seen the change yet, and so have given the same piece again.
        askMillis = nowMillis + (nextSlot == 0 ? RENEWED_SOON_MILLIS / 2 : 0);
        ask(leader, nowMillis);
    }
}
