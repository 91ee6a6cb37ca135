package tidewell.node.api;

import tidewell.protocol.log.PoolSettings;

/** Converts between the operator's kilowatts and the dispatcher's watts, which are positive for upward regulation. */
enum OperatorSign {
    UPWARD_POSITIVE(1),
    OFFTAKE_POSITIVE(-1);

    /** Beyond any pool, and far enough inside a long that no later sum or change of sign overflows. */
    private static final double MAX_WATTS = 1e17;

    private final int factor;

    OperatorSign(int factor) {
        this.factor = factor;
    }

    static OperatorSign of(PoolSettings pool) {
        return pool.getOfftakePositive() ? OFFTAKE_POSITIVE : UPWARD_POSITIVE;
    }

    long toWatts(double kilowatts) {
        return factor * Math.round(Math.clamp(kilowatts * 1_000, -MAX_WATTS, MAX_WATTS));
    }

    double toKilowatts(long watts) {
        return factor * watts / 1_000.0;
    }
}
