package tidewell.settlement.statement;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The energy of one unit that later records put in doubt. Its records are gone through twice, in the same order: first to
 * {@link #learn}, and then to {@link #take}. A doubt reaches back only to those that are not taken yet.
 */
final class LaterDoubts {
    /** Of the running sum of what was paid beyond each record's own doubt. */
    private record Stretch(long fromWattMillis, long toWattMillis) {}

    private static final class Direction {
        private final Deque<Stretch> doubted = new ArrayDeque<>(1);
        private long learntWattMillis;
        private long takenWattMillis;

        /** The newest energy that is not in doubt already. */
        void doubt(long wattMillis) {
            if (wattMillis <= 0) {
                return;
            }
            long from = learntWattMillis - wattMillis;
            while (!doubted.isEmpty() && doubted.getLast().toWattMillis() >= from) {
                Stretch known = doubted.removeLast();
                from -= known.toWattMillis() - known.fromWattMillis();
            }
            doubted.addLast(new Stretch(Math.max(takenWattMillis, from), learntWattMillis));
        }

        long take(long wattMillis) {
            long from = takenWattMillis;
            takenWattMillis += wattMillis;
            long sum = 0;
            while (!doubted.isEmpty() && doubted.getFirst().fromWattMillis() < takenWattMillis) {
                Stretch next = doubted.getFirst();
                sum += Math.min(next.toWattMillis(), takenWattMillis) - Math.max(next.fromWattMillis(), from);
                if (next.toWattMillis() > takenWattMillis) {
                    break;
                }
                doubted.removeFirst();
            }
            return sum;
        }
    }

    private final Direction up = new Direction();
    private final Direction down = new Direction();

    /** The same for what the unit could have moved, by which the truth may be more. */
    private final Direction room = new Direction();

    void learn(Command command) {
        Energy shown = command.shown();
        long statedWattMillis = command.doubtOfRecordsWattMillis();
        up.learntWattMillis += sureWattMillis(command, 1);
        down.learntWattMillis += sureWattMillis(command, -1);
        room.learntWattMillis += roomWattMillis(command);
        if (command.doubtsBeyondItself()) {
            room.doubt(statedWattMillis - mostOwnWattMillis(command));
        }
        up.doubt(statedWattMillis - shown.grossWattMillis());
        down.doubt(statedWattMillis - shown.grossWattMillis());
    }

    /** How much of the next record's energy in this direction they put in doubt. */
    long take(Command command, int sign) {
        return (sign > 0 ? up : down).take(sureWattMillis(command, sign));
    }

    /** How much more than the next record says they allow for, in either direction. */
    long takeMore(Command command) {
        return room.take(roomWattMillis(command));
    }

    /** The most of a doubt that can be about its own record. */
    static long mostOwnWattMillis(Command command) {
        return Math.max(
                command.mostWattMillis(command.inForceMillis()), command.shown().grossWattMillis());
    }

    private static long roomWattMillis(Command command) {
        return command.hasRecord() ? Math.max(0, mostOwnWattMillis(command) - command.doubtOfRecordsWattMillis()) : 0;
    }

    private static long sureWattMillis(Command command, int sign) {
        return Math.max(0, command.shown().wattMillis(sign) - command.doubtOfRecordsWattMillis());
    }
}
