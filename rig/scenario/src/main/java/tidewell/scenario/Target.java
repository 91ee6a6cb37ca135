package tidewell.scenario;

/** A row of a scenario's targets. Positive is upward regulation. */
public record Target(double atSeconds, String pool, double kw) {}
