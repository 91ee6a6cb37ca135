package tidewell.settlement.statement;

/** Takes one unit's power at the times that its records show it, and passes it on at those when it was given. */
final class Backdating implements UnitPower.Sink {
    /** A meter that samples makes a prompt counter seem late by up to so much. */
    private static final int MOST_MISDATED_MILLIS = 1_000;

    private final UnitPower.Sink sink;
    private int lateMillis;

    Backdating(UnitPower.Sink sink) {
        this.sink = sink;
    }

    int lateMillis() {
        return lateMillis;
    }

    /** The changes so far must sum to zero, or this would make energy. */
    void by(int millis) {
        lateMillis = millis;
    }

    /** A step that is drawn at about this time may have come half of the lateness sooner or later. */
    void misdated(long atMillis, double watts) {
        if (lateMillis > 0) {
            sink.miss(atMillis - lateMillis / 2, atMillis + lateMillis / 2, watts);
        }
    }

    /** Holds run out together, so the errors of their dates do not cancel. This power may have lasted that much longer. */
    void misdatedFall(long atMillis, double watts) {
        if (lateMillis > 0) {
            long milliwatts = Math.round(watts * 1_000);
            long untilMillis = atMillis + Math.min(lateMillis, MOST_MISDATED_MILLIS);
            doubt(atMillis, untilMillis, Math.max(0, -milliwatts), Math.max(0, milliwatts));
        }
    }

    @Override
    public void change(long atMillis, long milliwatts) {
        sink.change(atMillis - lateMillis, milliwatts);
    }

    @Override
    public void unmetered(long fromMillis, long toMillis, long milliwatts) {
        sink.unmetered(fromMillis - lateMillis, toMillis - lateMillis, milliwatts);
    }

    /** No reading dates these. */
    @Override
    public void unheard(long fromMillis, long toMillis, long milliwatts) {
        sink.unheard(fromMillis, toMillis, milliwatts);
    }

    @Override
    public void doubt(long fromMillis, long toMillis, long belowMilliwatts, long aboveMilliwatts) {
        sink.doubt(fromMillis - lateMillis, toMillis - lateMillis, belowMilliwatts, aboveMilliwatts);
    }

    @Override
    public void step(long atMillis, double watts, double lagMillis) {
        sink.step(atMillis, watts, lagMillis);
    }

    @Override
    public void cancelled(long fromMillis, long toMillis, double watts) {
        sink.cancelled(fromMillis - lateMillis, toMillis - lateMillis, watts);
    }

    @Override
    public void noise(long fromMillis, long toMillis, double watts) {
        sink.noise(fromMillis - lateMillis, toMillis - lateMillis, watts);
    }

    @Override
    public void miss(long fromMillis, long toMillis, double watts) {
        sink.miss(fromMillis - lateMillis, toMillis - lateMillis, watts);
    }
}
