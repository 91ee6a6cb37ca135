package tidewell.simulator;

import java.util.ArrayList;
import java.util.List;

/** Runs tasks at whole milliseconds of simulated time. Those of one millisecond run in the order they were added. */
final class Timeline {
    static final long MILLISECOND = 1_000;
    static final long SECOND = 1_000_000;

    /** A timing wheel: a task that is more than one turn away waits in its slot. */
    private static final int SLOTS = 4096;

    /** What a task will work on. */
    interface Subject {
        Subject NONE = () -> 0;

        /** Reads the state that the task will need, changes none, and returns anything that depends on it. */
        long readAhead();
    }

    private record Task(long dueMillis, Subject subject, Runnable action) {}

    private final List<List<Task>> slots = new ArrayList<>();
    private long nowMillis;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the reads.
    private long readAhead;

    Timeline(long startMicros) {
        nowMillis = Math.floorDiv(startMicros, MILLISECOND);
        for (int i = 0; i < SLOTS; i++) {
            slots.add(new ArrayList<>());
        }
    }

    static long micros(double seconds) {
        return Math.round(seconds * SECOND);
    }

    long nowMicros() {
        return nowMillis * MILLISECOND;
    }

    /** A time that has passed means the next millisecond. */
    void at(long dueMicros, Runnable action) {
        at(dueMicros, Subject.NONE, action);
    }

    void at(long dueMicros, Subject subject, Runnable action) {
        long dueMillis = Math.max(Math.ceilDiv(dueMicros, MILLISECOND), nowMillis + 1);
        slots.get(Math.floorMod(dueMillis, SLOTS)).add(new Task(dueMillis, subject, action));
    }

    void every(long periodMicros, long firstMicros, Subject subject, Runnable action) {
        at(firstMicros, subject, new Runnable() {
            @Override
            public void run() {
                at(nowMicros() + periodMicros, subject, this);
                action.run();
            }
        });
    }

    void advanceTo(long micros) {
        while (nowMillis < Math.floorDiv(micros, MILLISECOND)) {
            nowMillis++;
            runDue(slots.get(Math.floorMod(nowMillis, SLOTS)));
        }
    }

    private void runDue(List<Task> slot) {
        // Units come in no order, so each waits for memory. Reading all of them first makes those waits overlap.
        for (int i = 0; i < slot.size(); i++) {
            readAhead += slot.get(i).subject.readAhead();
        }
        int waiting = 0;
        for (int i = 0; i < slot.size(); i++) {
            Task task = slot.get(i);
            if (task.dueMillis == nowMillis) {
                task.action.run();
            } else {
                slot.set(waiting++, task);
            }
        }
        slot.subList(waiting, slot.size()).clear();
    }
}
