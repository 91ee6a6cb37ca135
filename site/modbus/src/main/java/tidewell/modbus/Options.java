package tidewell.modbus;

/**
 * What the installer says of an inverter.
 *
 * @param settleMillis how long a released setpoint still shows on the meter
 * @param setpointHasSun SunSpec's WSet is the power at the AC terminals, and not the battery's part of it
 * @param hasCommandGap its maker limits how often its power may change, so only a new setpoint changes it
 * @param exportWatts the most that its site may give the grid, or infinity
 * @param importWatts the most that it may take
 * @param noSurplusLoads nothing in the house, such as a heater or a car's charger, follows the power at the site meter
 */
record Options(
        long settleMillis,
        boolean setpointHasSun,
        boolean hasCommandGap,
        Control control,
        double exportWatts,
        double importWatts,
        boolean noSurplusLoads) {
    Options(
            long settleMillis,
            boolean setpointHasSun,
            boolean hasCommandGap,
            Control control,
            double exportWatts,
            double importWatts) {
        this(settleMillis, setpointHasSun, hasCommandGap, control, exportWatts, importWatts, false);
    }

    Options(long settleMillis, boolean setpointHasSun, boolean hasCommandGap, Control control) {
        this(settleMillis, setpointHasSun, hasCommandGap, control, Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);
    }

    Options withNoSurplusLoads() {
        return new Options(settleMillis, setpointHasSun, hasCommandGap, control, exportWatts, importWatts, true);
    }

    /** What moves its battery while it has no setpoint. No register or meter shows that under one. */
    enum Control {
        /** Anything may, such as a tariff, a clock or the maker's cloud. */
        UNKNOWN,
        /** Only the power at the grid connection, and always in the same way. */
        STEADY,
        /** Nothing does. */
        NONE
    }
}
