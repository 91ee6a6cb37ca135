package tidewell.replication.model;

/**
 * A snapshot replaces the log once it reaches either limit.
 *
 * @param bytes also the most that may be proposed and not yet committed
 */
public record LogLimits(int entries, long bytes) {
    public static final LogLimits USUAL = new LogLimits(400, 32L << 20);
}
