package tidewell.drill.support;

/** The drill cannot go on, through no fault of its input. The message is shown as it is. */
public final class DrillFailure extends RuntimeException {
    private static final long serialVersionUID = 1;

    public DrillFailure(String message) {
        super(message);
    }

    public DrillFailure(String message, Throwable cause) {
        super(message, cause);
    }
}
