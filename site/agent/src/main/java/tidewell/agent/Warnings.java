package tidewell.agent;

/** A fault that lasts is met many times a second, and the log may be on flash. */
final class Warnings {
    private static final System.Logger LOG = System.getLogger(Agent.class.getName());
    private static final int FAILURES_PER_WARNING = 1_000;

    private long failures;

    void failed(String what, Object cause) {
        if (failures++ % FAILURES_PER_WARNING == 0) {
            LOG.log(System.Logger.Level.WARNING, "could not {0} (failure {1}): {2}", what, failures, cause);
        }
    }
}
