package tidewell.simulator;

import java.util.random.RandomGenerator;
import tidewell.agent.Agent;
import tidewell.scenario.Hardware;

/** A meter that is refreshed at its own phase and shows each value late, and the times at which its agent looks. */
final class Register extends LateValues {
    /** Stands for "always current" in a meter that is late or coarse. */
    private static final double SHORTEST_PERIOD_MILLIS = 10;

    private final PhasedPeriod looks;

    private long nextLookMicros;
    private long refreshedMicros;
    private double refreshedJoules;

    Register(Hardware hardware, long startMicros, RandomGenerator random) {
        super(Math.max(hardware.meterMillis(), SHORTEST_PERIOD_MILLIS), hardware.meterLagMillis(), startMicros, random);
        looks = PhasedPeriod.random(Agent.LOOK_PERIOD_MILLIS, startMicros, random);
        nextLookMicros = looks.firstMicros();
        refreshedMicros = startMicros;
    }

    static boolean isNeededFor(Hardware hardware) {
        return hardware.meterMillis() > 0 || hardware.meterLagMillis() > 0 || hardware.meterStepWatts() > 1;
    }

    /** The mean since the last refresh. The battery must stand at the time of this one. */
    double takeMeanWatts(Battery battery) {
        double joules = battery.deliveredJoules() - refreshedJoules;
        double seconds = (double) (battery.nowMicros() - refreshedMicros) / Timeline.SECOND;
        refreshedJoules = battery.deliveredJoules();
        refreshedMicros = battery.nowMicros();
        return joules / seconds;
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
