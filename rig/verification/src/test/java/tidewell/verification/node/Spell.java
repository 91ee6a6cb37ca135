package tidewell.verification.node;

/** A stretch of true time. */
record Spell(long fromMicros, long untilMicros) {
    boolean meets(long otherFromMicros, long otherUntilMicros) {
        return fromMicros <= otherUntilMicros && untilMicros >= otherFromMicros;
    }
}
