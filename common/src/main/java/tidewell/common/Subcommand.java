package tidewell.common;

/** A picocli command of {@code tidewell}. Each module lists its own as services, beside the code that they run. */
public interface Subcommand {}
