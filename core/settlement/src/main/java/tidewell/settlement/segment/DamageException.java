package tidewell.settlement.segment;

import java.io.IOException;

/** A segment is missing, or is not what was sealed. */
public final class DamageException extends IOException {
    private static final long serialVersionUID = 1;

    private final long number;

    public DamageException(long number, String problem) {
        super("segment " + number + " " + problem);
        this.number = number;
    }

    public long number() {
        return number;
    }
}
