package tidewell.settlement.statement;

/**
 * A unit that comes from a test or another pool may still be falling from that load as its first records here begin. So what
 * they show beyond their own setpoints may not be this pool's.
 */
final class LeftOver {
    private static final int FALL_MILLIS = 3_000;

    private long untilMillis = Long.MAX_VALUE;
    private long lowestWatts;
    private long highestWatts;

    /** Takes each record of one run, from its first. */
    void recorded(Command command, long startMillis, long endMillis, UnitPower.Sink sink) {
        untilMillis = Math.min(untilMillis, startMillis + FALL_MILLIS);
        if (startMillis >= untilMillis || !command.hasSoundCounters()) {
            return;
        }
        lowestWatts = Math.min(lowestWatts, command.setpointWatts());
        highestWatts = Math.max(highestWatts, command.setpointWatts());
        var counted = command.counted().inForce();
        long up = Math.max(0, counted.upWattMillis() - highestWatts * command.inForceMillis());
        long down = Math.max(0, counted.downWattMillis() + lowestWatts * command.inForceMillis());
        command.payee().mayBeLess(up);
        command.payee().mayBeLess(-down);
        long millis = endMillis - startMillis;
        sink.doubt(startMillis, endMillis, Math.ceilDiv(up * 1_000, millis), Math.ceilDiv(down * 1_000, millis));
    }
}
