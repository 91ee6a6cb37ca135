package tidewell.drill.campaign;

/** A row of {@code events.csv} that hit a node. */
record Fault(String action, String detail, int node, long startMicros, long endMicros) {
    boolean holdsAt(long micros) {
        return startMicros <= micros && micros < endMicros;
    }

    /** The node runs on, and is heard. */
    boolean hitsOnlyTheDisk() {
        return action.endsWith("_disk");
    }

    /** A node that ended by itself. */
    boolean isCrash() {
        return action.equals("crash");
    }
}
