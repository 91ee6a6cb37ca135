package tidewell.dispatch;

import tidewell.dispatch.wire.Lessons;
import tidewell.dispatch.wire.PeerMessage;
import tidewell.planner.Planner;

/**
 * Gives a restarted replica what the coordinator has learned of the units' responses. Learning that from the meters
 * takes half a minute or more, and a successor that takes slow units for quick ones steers power out of the corridor.
 */
final class Tutor {
    /** About 80 KB, which does not hold up the log. */
    private static final int UNITS_AT_ONCE = 1_024;

    private static final int ASK_AGAIN_MILLIS = 500;

    private final Surroundings world;
    private final PoolState state;
    private final Planner planner;
    private int nextSlot;
    private long askMillis;
    private boolean taught;

    Tutor(Surroundings world, PoolState state, Planner planner) {
        this.world = world;
        this.state = state;
        this.planner = planner;
        askMillis = world.nowMillis();
    }

    /** Asks for the next units, until it has had them all once. */
    void ask(int coordinator, long nowMillis) {
        if (!taught && nowMillis >= askMillis && state.roster().defined()) {
            askMillis = nowMillis + ASK_AGAIN_MILLIS;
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
            for (float value : planner.lessons(fromSlot, toSlot)) {
                lessons.addValues(value);
            }
            world.send(pupil, PeerMessage.newBuilder().setLessons(lessons));
        }
    }

    /** Under another roster a slot may have another battery in it. */
    void learn(Lessons lessons) {
        if (taught
                || lessons.getFromSlot() != nextSlot
                || lessons.getRosterVersion() != state.roster().version()
                || lessons.getToSlot() > state.roster().size()) {
            return;
        }
        float[] values = new float[lessons.getValuesCount()];
        for (int i = 0; i < values.length; i++) {
            values[i] = lessons.getValues(i);
        }
        planner.learn(nextSlot, lessons.getToSlot(), values);
        nextSlot = lessons.getToSlot();
        taught = nextSlot == state.roster().size();
        askMillis = world.nowMillis();
    }
}
