package tidewell.simulator.conformance;

import java.util.OptionalDouble;

/** The agent under test, as something that can be switched on and off. */
interface Subject {
    /** Starts it, with the host:port of the node to say Hello to. */
    void powerOn(String node);

    /** Stops it with no chance to tidy up, and returns once it is off. */
    void powerOff();

    /** Stops its inverter and not the agent, or lets the inverter run again. */
    default void trip(boolean tripped) {
        throw Finding.skipped("nothing can trip its inverter: see --trip");
    }

    /** What its inverter delivers, if a meter shows that without the agent. */
    default OptionalDouble trueWatts() {
        return OptionalDouble.empty();
    }

    /** How long it may take from being switched on to its first report. */
    long bootMillis();

    /** How long it may stay out once a trip has ended. */
    default long returnMillis() {
        return bootMillis();
    }

    /** Throws a finding if it is known to have stopped by itself. */
    default void requireRunning() {}
}
