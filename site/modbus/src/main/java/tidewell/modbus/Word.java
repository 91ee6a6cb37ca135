package tidewell.modbus;

import java.util.Optional;
import tidewell.modbus.Options.Control;

/**
 * The installer's word on an inverter's own control, without which no baseline is sure. Only a rest can test it. One
 * that belies it puts in doubt all that was claimed on it since the rest before.
 */
final class Word {
    /** Not for good, since a battery that has reached a reserve shows the same as one that has changed its mind. */
    private static final long DISTRUSTED_MILLIS = 3_600_000;

    private final Control given;
    private long distrustedUntilMillis = Long.MIN_VALUE;
    private long seenMillis;
    private double untestedJoules;
    private double beliedJoules;

    Word(Control given) {
        this.given = given;
    }

    /** It was given, and still counts. */
    boolean is(Control control) {
        return given == control && seenMillis >= distrustedUntilMillis;
    }

    /** @param watts the doubt that it has spared since the last call */
    void spared(double watts, long nowMillis) {
        untestedJoules += watts * Math.min(nowMillis - seenMillis, Delivery.FRESH_MILLIS) / 1_000;
        seenMillis = nowMillis;
    }

    void borneOut() {
        untestedJoules = 0;
    }

    void belied(long nowMillis) {
        distrustedUntilMillis = given == Control.STEADY ? nowMillis + DISTRUSTED_MILLIS : Long.MAX_VALUE;
        beliedJoules += untestedJoules;
        untestedJoules = 0;
    }

    /** It is given once. */
    double takeBeliedJoules() {
        double joules = beliedJoules;
        beliedJoules = 0;
        return joules;
    }

    /** Why it counts for nothing, for the log. */
    Optional<String> lack() {
        if (is(Control.STEADY) || is(Control.NONE)) {
            return Optional.empty();
        }
        return Optional.of(
                switch (given) {
                    case UNKNOWN -> "its own control is unknown (see --own-control and --site-meter)";
                    case STEADY -> "its own control has changed within the hour, in spite of --own-control steady";
                    case NONE -> "its battery works without a setpoint, in spite of --own-control none";
                });
    }
}
