package tidewell.simulator;

import java.util.random.RandomGenerator;
import tidewell.agent.Agent;
import tidewell.scenario.Hardware;

/** A meter that is refreshed at its own phase and shows each value late, and the times at which its agent looks. */
final class Register {
    /** Stands for "always current" in a meter that is late or coarse. */
    private static final double SHORTEST_PERIOD_MILLIS = 10;

    private final PhasedPeriod refreshes;
    private final PhasedPeriod looks;
    private final long lagMicros;
    /** The values of the latest refreshes, by their number. */
    private final int[] watts;

    private long nextRefresh;
    private long nextLookMicros;
    private long refreshedMicros;
    private double refreshedJoules;

    Register(Hardware hardware, long startMicros, RandomGenerator random) {
        refreshes = PhasedPeriod.random(Math.max(hardware.meterMillis(), SHORTEST_PERIOD_MILLIS), startMicros, random);
        looks = PhasedPeriod.random(Agent.LOOK_PERIOD_MILLIS, startMicros, random);
        lagMicros = Math.round(hardware.meterLagMillis() * Timeline.MILLISECOND);
        watts = new int[(int) (lagMicros / refreshes.periodMicros()) + 2];
        nextLookMicros = looks.firstMicros();
        refreshedMicros = startMicros;
    }

    static boolean isNeededFor(Hardware hardware) {
        return hardware.meterMillis() > 0 || hardware.meterLagMillis() > 0 || hardware.meterStepWatts() > 1;
    }

    long nextRefreshMicros() {
        return refreshes.microsOf(nextRefresh);
    }

    /** The mean since the last refresh. The battery must stand at the time of this one. */
    double takeMeanWatts(Battery battery) {
        double joules = battery.deliveredJoules() - refreshedJoules;
        double seconds = (double) (battery.nowMicros() - refreshedMicros) / Timeline.SECOND;
        refreshedJoules = battery.deliveredJoules();
        refreshedMicros = battery.nowMicros();
        return joules / seconds;
    }

    void refresh(int value) {
        watts[Math.floorMod(nextRefresh++, watts.length)] = value;
    }

    int shownAt(long micros) {
        long refresh = refreshes.beatAt(micros - lagMicros);
        return refresh < 0 ? 0 : watts[Math.floorMod(refresh, watts.length)];
    }

    long nextLookMicros() {
        return nextLookMicros;
    }

    /** The looks before the next value shows would tell the agent nothing, so they are not simulated. */
    void looked() {
        long nextValue = refreshes.beatAt(nextLookMicros - lagMicros) + 1;
        nextLookMicros = looks.firstFrom(refreshes.microsOf(nextValue) + lagMicros);
    }
}
