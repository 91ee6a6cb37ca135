package tidewell.protocol;

import java.util.concurrent.Executor;

/** Runs the tasks that own a replica's state, one at a time, and not always on one thread. Any may hand it work. */
public interface Loop extends Executor {
    void schedule(Runnable task, long delayMillis);

    /** How long its present turn on a thread has lasted, or 0 if it has none. Any thread may ask. */
    default long busyMillis() {
        return 0;
    }

    /** How long it has been waiting for a thread, or 0 if it is not. Any thread may ask. */
    default long waitingMillis() {
        return 0;
    }

    /** For work that can wait. On a full machine it is late, so that the other tasks of all loops are not. */
    default void scheduleRoutine(Runnable task, long delayMillis) {
        schedule(task, delayMillis);
    }

    /** While it gives way, all of its work is routine. */
    default void giveWay(boolean givesWay) {}

    /** While it does, its tasks need many turns, so those go before other loops' turns. Its routine work does not. */
    default void carriesMuch(boolean carriesMuch) {}

    /** Its thread has lately had a small part of a core while it had work. A task that is only long does not count. */
    default boolean waitsForProcessor() {
        return false;
    }

    /** As {@link #scheduleRoutine}, with no delay of its own. */
    default void executeRoutine(Runnable task) {
        execute(task);
    }

    /** Routine work that takes less time than a turn of its own would. With processor to spare, it goes with the present one. */
    default void executeBrief(Runnable task) {
        executeRoutine(task);
    }
}
