package tidewell.verification.pool;

/** What the operator asks for. Two connections may give one seq different values. */
record Target(long seq, long watts, long dueMicros) {}
