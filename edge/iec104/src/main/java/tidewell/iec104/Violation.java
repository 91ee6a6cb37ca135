package tidewell.iec104;

/** The master broke the protocol or fell silent. It costs that connection and nothing else. */
final class Violation extends RuntimeException {
    private static final long serialVersionUID = 1;

    Violation(String message) {
        super(message, null, false, false);
    }
}
