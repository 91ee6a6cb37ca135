package tidewell.simulator;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tidewell.scenario.SimUnit;

/** A setpoint's way from the agent to the power stage: the inverter's cycle, then its waking, then its dead time. */
final class SetpointPath {
    private static final double IDLE_WATTS = 20;
    private static final long SLEEP_MICROS = 60 * Timeline.SECOND;
    /** A unit that has been woken goes back to sleep unless its power rises within this time of being free to. */
    private static final long RISE_MICROS = Timeline.SECOND;

    private static final long LONG_AGO = Long.MIN_VALUE / 2;

    private final @Nullable PhasedPeriod cycle;
    private final long wakeMicros;
    private final long deadMicros;
    /** When each arrives, and its watts, oldest first. Objects would make the collector look at this unit. */
    private long[] waiting = new long[4];

    private int used;
    private long nextMicros = Long.MAX_VALUE;
    private long busyMicros;
    private long wokenMicros = LONG_AGO;

    SetpointPath(SimUnit unit, long startMicros, RandomGenerator random) {
        double cycleMillis = unit.hardware().cycleMillis();
        cycle = cycleMillis > 0 ? PhasedPeriod.random(cycleMillis, startMicros, random) : null;
        wakeMicros = Math.round(unit.hardware().wakeMillis() * Timeline.MILLISECOND);
        deadMicros = Math.round(unit.deadMillis() * Timeline.MILLISECOND);
        busyMicros = unit.houseKw() == 0 ? LONG_AGO : startMicros;
    }

    void add(int watts, long nowMicros) {
        long pickedUpMicros = cycle == null ? nowMicros : cycle.firstFrom(nowMicros);
        boolean asleep = pickedUpMicros >= busyMicros + SLEEP_MICROS;
        if (asleep && watts != 0 && pickedUpMicros > wokenMicros + deadMicros + RISE_MICROS) {
            wokenMicros = pickedUpMicros + wakeMicros;
        }
        waiting = used < waiting.length ? waiting : Arrays.copyOf(waiting, 2 * used);
        waiting[used++] = Math.max(pickedUpMicros, wokenMicros) + deadMicros;
        waiting[used++] = watts;
        nextMicros = waiting[0];
    }

    /** When the oldest setpoint reaches the power stage. */
    long nextMicros() {
        return nextMicros;
    }

    long readAhead() {
        return waiting[0];
    }

    int take() {
        int watts = (int) waiting[1];
        used -= 2;
        System.arraycopy(waiting, 2, waiting, 0, used);
        nextMicros = used == 0 ? Long.MAX_VALUE : waiting[0];
        return watts;
    }

    void sawTotal(double watts, long nowMicros) {
        if (Math.abs(watts) >= IDLE_WATTS) {
            busyMicros = nowMicros;
        }
    }

    void cutPower() {
        used = 0;
        nextMicros = Long.MAX_VALUE;
        wokenMicros = LONG_AGO;
    }
}
