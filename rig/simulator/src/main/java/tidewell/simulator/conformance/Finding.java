package tidewell.simulator.conformance;

/** Ends the test of one rule: the agent broke it, or something else kept it from being tested. */
final class Finding extends RuntimeException {
    private static final long serialVersionUID = 1;

    final boolean broken;

    private Finding(String message, boolean broken) {
        super(message);
        this.broken = broken;
    }

    static Finding broken(String how) {
        return new Finding(how, true);
    }

    static Finding untested(String why) {
        return new Finding(why, false);
    }

    static void require(boolean kept, String how) {
        if (!kept) {
            throw broken(how);
        }
    }
}
