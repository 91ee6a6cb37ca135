package tidewell.simulator;

import java.util.logging.Level;
import java.util.logging.Logger;
import tidewell.agent.Agent;

/** What agents log. Each warns of its own site's faults, which in a simulated fleet are the scenario's. */
public final class AgentLog {
    /** A logger that nothing refers to forgets its level. */
    private static final Logger LOG = Logger.getLogger(Agent.class.getPackageName());

    private AgentLog() {}

    public static void dropWarnings() {
        LOG.setLevel(Level.SEVERE);
    }
}
