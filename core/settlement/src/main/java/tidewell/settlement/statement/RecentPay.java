package tidewell.settlement.statement;

import java.util.ArrayDeque;
import java.util.Deque;

/** What a unit's latest records were paid beyond their doubt, by the minute. A doubt that is stated late is carried back to those. */
final class RecentPay {
    private static final int MINUTE_MILLIS = 60_000;

    /** An owner's account stays open for only a little longer: see {@link UnitStream}. */
    private static final int MAX_MINUTES = 10;

    private static final class Minute {
        final long number;
        final long fromMillis;
        final Command.Payee payee;
        long toMillis;

        // Upward, and then downward. The power is that of the strongest record.
        final long[] wattMillis = new long[2];
        final double[] watts = new double[2];

        Minute(long number, long fromMillis, Command.Payee payee) {
            this.number = number;
            this.fromMillis = fromMillis;
            this.payee = payee;
        }
    }

    private final Deque<Minute> newestFirst = new ArrayDeque<>(2);

    /** @param sureWattMillis in the direction of its sign */
    void add(Command command, long fromMillis, long toMillis, long sureWattMillis) {
        long number = command.proposedMillis() / MINUTE_MILLIS;
        if (newestFirst.isEmpty() || newestFirst.getFirst().number != number) {
            newestFirst.removeIf(minute -> minute.number < number - MAX_MINUTES);
            newestFirst.addFirst(new Minute(number, fromMillis, command.payee()));
        }
        Minute minute = newestFirst.getFirst();
        minute.toMillis = toMillis;
        int way = sureWattMillis < 0 ? 1 : 0;
        long sure = Math.abs(sureWattMillis);
        minute.wattMillis[way] += sure;
        minute.watts[way] = Math.max(minute.watts[way], (double) sure / (double) Math.max(1, toMillis - fromMillis));
    }

    /** So much of each direction may not have been delivered. */
    void doubt(long wattMillis, UnitPower.Sink sink) {
        for (int way = 0; way < 2 && wattMillis > 0; way++) {
            long left = wattMillis;
            for (Minute minute : newestFirst) {
                long taken = Math.min(left, minute.wattMillis[way]);
                if (taken > 0) {
                    double watts = minute.watts[way] * (double) taken / (double) minute.wattMillis[way];
                    long milliwatts = Math.round(watts * 1_000);
                    sink.doubt(
                            minute.fromMillis, minute.toMillis, way == 0 ? milliwatts : 0, way == 0 ? 0 : milliwatts);
                    minute.payee.mayBeLess(sign(way) * taken);
                    minute.watts[way] -= watts;
                    minute.wattMillis[way] -= taken;
                    left -= taken;
                }
            }
        }
    }

    void clear() {
        newestFirst.clear();
    }

    private static int sign(int way) {
        return 1 - 2 * way;
    }
}
