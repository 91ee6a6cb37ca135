package tidewell.simulator;

import java.util.Arrays;

/** Runs tasks at whole milliseconds of simulated time. Those of one millisecond run in the order they were added. */
final class Timeline {
    static final long MILLISECOND = 1_000;
    static final long SECOND = 1_000_000;

    /** A timing wheel: a task that is more than one turn away waits in its slot. */
    private static final int SLOTS = 1024;

    private static final int READ_AHEAD_DEPTH = 3;
    private static final long BETWEEN_TASKS = Long.MAX_VALUE;

    /** It may be added again once it has begun to run. */
    abstract static class Task {
        private long addedMillis;

        abstract void run();

        /** Reads the state that the task will need and that is this many references away, and returns anything that depends on it. */
        long readAhead(int depth) {
            return 0;
        }
    }

    private final Task[][] slots = new Task[SLOTS][4];
    private final long[][] dueMillis = new long[SLOTS][4];
    private final int[] counts = new int[SLOTS];
    private long nowMillis;
    private long runningAddedMillis = BETWEEN_TASKS;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the reads.
    private long readAhead;

    Timeline(long startMicros) {
        nowMillis = Math.floorDiv(startMicros, MILLISECOND);
    }

    static long micros(double seconds) {
        return Math.round(seconds * SECOND);
    }

    long nowMicros() {
        return nowMillis * MILLISECOND;
    }

    /** When something that is added now for this time runs. A time that has passed means the next millisecond. */
    long runsAtMicros(long dueMicros) {
        return Math.max(Math.ceilDiv(dueMicros, MILLISECOND), nowMillis + 1) * MILLISECOND;
    }

    /** Whether a task would have run by now, had it been added. Among equals, those that were added come first. */
    boolean isPast(long runsAtMicros, long addedMicros) {
        return runsAtMicros < nowMicros()
                || (runsAtMicros == nowMicros() && Math.floorDiv(addedMicros, MILLISECOND) < runningAddedMillis);
    }

    void at(long dueMicros, Runnable action) {
        at(dueMicros, new Task() {
            @Override
            void run() {
                action.run();
            }
        });
    }

    void at(long dueMicros, Task task) {
        long runsAtMillis = runsAtMicros(dueMicros) / MILLISECOND;
        task.addedMillis = nowMillis;
        int slot = Math.floorMod(runsAtMillis, SLOTS);
        if (counts[slot] == slots[slot].length) {
            slots[slot] = Arrays.copyOf(slots[slot], 2 * counts[slot]);
            dueMillis[slot] = Arrays.copyOf(dueMillis[slot], 2 * counts[slot]);
        }
        dueMillis[slot][counts[slot]] = runsAtMillis;
        slots[slot][counts[slot]++] = task;
    }

    void every(long periodMicros, long firstMicros, Runnable action) {
        at(firstMicros, new Task() {
            @Override
            void run() {
                at(nowMicros() + periodMicros, this);
                action.run();
            }
        });
    }

    void advanceTo(long micros) {
        while (nowMillis < Math.floorDiv(micros, MILLISECOND)) {
            nowMillis++;
            runDue(Math.floorMod(nowMillis, SLOTS));
        }
        runningAddedMillis = BETWEEN_TASKS;
    }

    /** Units come in no order, so each waits for memory. Reading all of them first makes those waits overlap. */
    private void readAhead(int slot) {
        var due = new Task[counts[slot]];
        int count = 0;
        long sum = 0;
        for (int i = 0; i < due.length; i++) {
            due[count] = slots[slot][i];
            count += dueMillis[slot][i] == nowMillis ? 1 : 0;
        }
        // No call can be made before its task's class is known, so those come first and by themselves.
        for (int i = 0; i < count; i++) {
            sum += due[i].addedMillis;
        }
        for (int depth = 0; depth < READ_AHEAD_DEPTH; depth++) {
            for (int i = 0; i < count; i++) {
                sum += due[i].readAhead(depth);
            }
        }
        readAhead += sum;
    }

    private void runDue(int slot) {
        readAhead(slot);
        int waiting = 0;
        for (int i = 0; i < counts[slot]; i++) {
            Task task = slots[slot][i];
            if (dueMillis[slot][i] == nowMillis) {
                runningAddedMillis = task.addedMillis;
                task.run();
            } else {
                dueMillis[slot][waiting] = dueMillis[slot][i];
                slots[slot][waiting++] = task;
            }
        }
        if (waiting < counts[slot]) {
            // The collector must track each reference that is stored in an old array, and none in a new one.
            var fresh = new Task[slots[slot].length];
            System.arraycopy(slots[slot], 0, fresh, 0, waiting);
            slots[slot] = fresh;
        }
        counts[slot] = waiting;
    }
}
