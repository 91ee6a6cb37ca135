package tidewell.common;

/** Something that a person gave is wrong. The message says where, why and what to do, and is shown as it is. */
public final class InputException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public InputException(String message) {
        super(message);
    }

    public InputException(String message, Throwable cause) {
        super(message, cause);
    }
}
