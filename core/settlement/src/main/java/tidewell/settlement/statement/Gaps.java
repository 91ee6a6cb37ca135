package tidewell.settlement.statement;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidewell.protocol.unit.Counters.Flag;
import tidewell.settlement.segment.OpenLoads;
import tidewell.settlement.segment.RecordLimits;
import tidewell.settlement.wire.OpenLoad;

/** Finds what one unit may have given between its records. It takes the unit's commands in order, each with whose it is. */
final class Gaps {
    private static final double OVER_SETPOINT = 1.1;

    private final long begunMillis;
    private final BiConsumer<String, Uncounted> taker;
    private final Consumer<Uncounted> once;

    /** Since the last record. The unit may have changed hands at any time of that. */
    private final Set<String> accounts = new LinkedHashSet<>(2);

    /** The last that had a record. */
    private @Nullable Command last;

    private @Nullable OpenLoad open;
    private int spanWatts;

    /** @param begunMillis no gap reaches back beyond this */
    Gaps(long begunMillis, BiConsumer<String, Uncounted> taker, Consumer<Uncounted> once) {
        this.begunMillis = begunMillis;
        this.taker = taker;
        this.once = once;
    }

    void add(Command command, String account) {
        accounts.add(account);
        if (!command.hasRecord()) {
            return;
        }
        long latestMillis = command.proposedMillis() + Arrivals.LATEST_ARRIVAL_MILLIS;
        // A boot that lives on states what its inverter went on to give.
        if (!command.continuesRecords()) {
            passOpenUntil(latestMillis);
        }
        open = null;
        long watts = (long) RecordLimits.mostWatts(command.spanWatts(), Math.abs((long) command.setpointWatts()));
        for (int sign = -1; sign <= 1; sign += 2) {
            if (doubtsGap(command, sign)) {
                long toMillis = latestMillis + command.inForceMillis();
                pass(new Uncounted(lastEndMillis(), toMillis, sign * watts, command.statedWattMillis()));
            }
        }
        last = command;
        accounts.removeIf(former -> !former.equals(account));
    }

    /**
     * After its command is added.
     *
     * @param span the unit's nameplate from full charge to full discharge
     */
    void open(OpenLoad load, int span, String account) {
        spanWatts = Math.max(spanWatts, span);
        accounts.add(account);
        if (open != null && open.getUntilMs() < load.getFromMs()) {
            passOpenUntil(load.getFromMs());
            open = null;
        }
        open = open == null ? load : OpenLoads.both(open, load);
    }

    /** No record has come since. */
    void finish() {
        passOpenUntil(OpenLoads.FOR_EVER_MILLIS);
    }

    /** A record that does not say what so large a doubt is of may mean that the last load went on. */
    private boolean doubtsGap(Command command, int sign) {
        return command.counted().doubtsGap(sign)
                || (command.doubtsBeyondItself()
                        && !command.counted().doubtsGap()
                        && !command.counted().has(Flag.DOUBTS_EARLIER)
                        && (last == null || Integer.signum(last.setpointWatts()) == sign)
                        && command.proposedMillis() > lastEndMillis()
                        && !beganAsTheLastEnded(command));
    }

    private boolean beganAsTheLastEnded(Command command) {
        return last != null && command.gapAfter(last).orElse(1) == 0;
    }

    /**
     * An inverter keeps the baseline and the load as one power, so what it delivers moves with its house, and may pass zero. No
     * record has that baseline.
     */
    private void passOpenUntil(long millis) {
        if (open == null) {
            return;
        }
        long untilMillis = Math.min(millis, open.getUntilMs());
        long leastWatts = Math.min(-spanWatts, Math.round(OVER_SETPOINT * open.getLeastW()));
        long mostWatts = Math.max(spanWatts, Math.round(OVER_SETPOINT * open.getMostW()));
        for (long watts : new long[] {leastWatts, mostWatts}) {
            if (watts != 0 && untilMillis > open.getFromMs()) {
                pass(new Uncounted(open.getFromMs(), untilMillis, watts, Long.MAX_VALUE));
            }
        }
    }

    /** At the earliest. */
    private long lastEndMillis() {
        return last == null ? begunMillis : last.proposedMillis() + last.inForceMillis();
    }

    private void pass(Uncounted energy) {
        once.accept(energy);
        accounts.forEach(account -> taker.accept(account, energy));
    }
}
