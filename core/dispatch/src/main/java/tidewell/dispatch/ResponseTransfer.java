package tidewell.dispatch;

import tidewell.dispatch.wire.Lessons;
import tidewell.dispatch.wire.PeerMessage;
import tidewell.planner.Planner;
import tidewell.protocol.AnswerWait;

/**
 * Keeps a follower supplied with what its leader has learned of the units' responses. A follower that skims, or has just
 * started, learns far less by itself, and a successor that takes slow units for quick ones steers out of the corridor.
 */
final class ResponseTransfer {
    /** About 80 KB, which does not hold up the log. */
    static final int UNITS_AT_ONCE = 1_024;

    static final int ASK_AGAIN_MILLIS = 500;

    /** From the end of one round of all units to the start of the next. */
    static final int REST_MILLIS = 20_000;

    private final Surroundings world;
    private final PoolState state;
    private final Planner planner;
    private final AnswerWait wait = new AnswerWait(ASK_AGAIN_MILLIS);
    private boolean asking;
    private int nextSlot;
    private long askMillis;

    ResponseTransfer(Surroundings world, PoolState state, Planner planner) {
        this.world = world;
        this.state = state;
        this.planner = planner;
        askMillis = world.nowMillis();
    }

    /** Asks for the next units, if it is time to. */
    void ask(int coordinator, long nowMillis) {
        if (nowMillis >= askMillis && state.roster().defined()) {
            askMillis = wait.asked(nowMillis);
            asking = true;
            world.send(coordinator, PeerMessage.newBuilder().setLessonsFromSlot(nextSlot));
        }
    }

    void teach(int pupil, int fromSlot) {
        int toSlot = Math.min(state.roster().size(), fromSlot + UNITS_AT_ONCE);
        if (state.roster().defined() && fromSlot >= 0 && fromSlot <= toSlot) {
            var lessons = Lessons.newBuilder()
                    .setRosterVersion(state.roster().version())
                    .setFromSlot(fromSlot)
                    .setToSlot(toSlot);
            lessons.setValues(planner.lessons(fromSlot, toSlot, 1, world.nowMillis()));
            world.send(pupil, PeerMessage.newBuilder().setLessons(lessons));
        }
    }

    /** Under another roster a slot may have another battery in it. */
    void learn(Lessons lessons) {
        if (!asking || lessons.getFromSlot() != nextSlot) {
            wait.answeredLate();
            return;
        }
        asking = false;
        wait.answered(world.nowMillis());
        if (lessons.getRosterVersion() != state.roster().version()
                || lessons.getToSlot() > state.roster().size()) {
            return;
        }
        planner.learn(nextSlot, lessons.getToSlot(), lessons.getValues(), world.nowMillis());
        boolean roundEnds = lessons.getToSlot() == state.roster().size();
        nextSlot = roundEnds ? 0 : lessons.getToSlot();
        askMillis = world.nowMillis() + (roundEnds ? REST_MILLIS : 0);
    }
}
