package tidewell.simulator.conformance;

/** Ends the test of one rule: the agent broke it, does not claim it, or something else kept it from being tested. */
final class Finding extends RuntimeException {
    private static final long serialVersionUID = 1;

    final Examination.Result result;

    private Finding(String message, Examination.Result result) {
        super(message);
        this.result = result;
    }

    static Finding broken(String how) {
        return new Finding(how, Examination.Result.BROKEN);
    }

    static Finding untested(String why) {
        return new Finding(why, Examination.Result.UNTESTED);
    }

    /** The rule is about an ability that an agent need not have. */
    static Finding skipped(String why) {
        return new Finding(why, Examination.Result.SKIPPED);
    }

    static void require(boolean kept, String how) {
        if (!kept) {
            throw broken(how);
        }
    }
}
