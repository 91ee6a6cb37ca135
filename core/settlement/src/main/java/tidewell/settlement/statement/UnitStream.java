package tidewell.settlement.statement;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tidewell.protocol.Counted;
import tidewell.protocol.unit.Counters.Flag;
import tidewell.settlement.segment.Revisions;

/**
 * One unit's commands, in order. They are dated, fitted and drawn a window of the clock at a time, so that no figure
 * depends on where segments were cut, or on when {@link #advanceTo} is called.
 */
final class UnitStream {
    private static final long WINDOW_MILLIS = 60_000;
    /** A window waits for the commands that tell how its last ones ended, and how late they were. */
    private static final long LOOK_AHEAD_MILLIS = 60_000;
    /** One with an undated counter waits longer, since a unit that is seldom loaded takes minutes to find its lead. */
    private static final long UNDATED_LOOK_AHEAD_MILLIS = 180_000;
    /**
     * So long a fall waits for the record whose counters have it. With a window and its look-ahead that is under the
     * quarter-hour for which an owner's account stays open.
     */
    private static final long AT_REST_MILLIS = 600_000;

    private final List<Command> waiting = new ArrayList<>();
    private final ResponseFit fit;
    private final UnitPower power;
    /** Empty if they have been read ahead. Otherwise they are learnt here, a minute or two before their records are drawn. */
    private final Optional<LaterDoubts> learning;

    private Command newest;

    UnitStream(Command first, ResponseFit fit, UnitPower.Sink sink, Optional<LaterDoubts> readAhead) {
        LaterDoubts doubts = readAhead.orElseGet(LaterDoubts::new);
        this.fit = fit;
        this.power = new UnitPower(sink, doubts);
        this.learning = readAhead.isPresent() ? Optional.empty() : Optional.of(doubts);
        this.newest = first;
    }

    /** Gives the command before it, or itself if it is the first. */
    Command add(Command command) {
        Command previous = newest;
        if (command.proposedMillis() < previous.proposedMillis() - Revisions.CLOCK_STEP_MICROS / 1_000) {
            finish();
        }
        advanceTo(command.proposedMillis());
        waiting.add(command);
        learning.ifPresent(doubts -> doubts.learn(command));
        newest = command;
        return previous;
    }

    /** No command that is still to come was proposed before this time. */
    void advanceTo(long millis) {
        while (!waiting.isEmpty() && isWindowDue(millis)) {
            drawWindow();
        }
        if (newest.proposedMillis() + AT_REST_MILLIS <= millis) {
            power.rest();
        }
    }

    void finish() {
        advanceTo(Long.MAX_VALUE);
    }

    private boolean isWindowDue(long millis) {
        long endMillis = windowEndMillis();
        return endMillis + LOOK_AHEAD_MILLIS <= millis
                && (endMillis + UNDATED_LOOK_AHEAD_MILLIS <= millis || !isUndatedBefore(endMillis));
    }

    private boolean isUndatedBefore(long millis) {
        for (int i = 0; i < waiting.size() && waiting.get(i).proposedMillis() < millis; i++) {
            if (waiting.get(i).counted().has(Flag.UNDATED)) {
                return true;
            }
        }
        return false;
    }

    private long windowEndMillis() {
        return (waiting.getFirst().proposedMillis() / WINDOW_MILLIS + 1) * WINDOW_MILLIS;
    }

    private void drawWindow() {
        long endMillis = windowEndMillis();
        int count = 0;
        while (count < waiting.size() && waiting.get(count).proposedMillis() < endMillis) {
            count++;
        }
        List<Arrivals.Dated> window = Arrivals.of(waiting, count, power.last());
        boolean foundPrompt = isFoundPrompt();
        waiting.subList(0, count).clear();
        fit.learn(window);
        window.forEach(dated -> power.add(dated, fit.result(), foundPrompt));
    }

    /** An agent learns its counter's lead only from its first loads, and that then holds for them too. */
    private boolean isFoundPrompt() {
        for (int i = waiting.size() - 1; i >= 0; i--) {
            Counted counted = waiting.get(i).counted();
            if (counted.hasCounters() && !counted.isBridged()) {
                return counted.mostLateMillis() == 0;
            }
        }
        return false;
    }
}
