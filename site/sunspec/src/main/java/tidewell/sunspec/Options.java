package tidewell.sunspec;

/**
 * What the installer says of an inverter.
 *
 * @param settleMillis how long a released setpoint still shows on the meter
 * @param setpointHasSun WSet is the power at the AC terminals, and not the battery's part of it
 * @param hasCommandGap its maker limits how often WSet may change, so only a new setpoint changes it
 * @param hasOwnControl without a setpoint its battery may work, for its house or a tariff
 */
record Options(long settleMillis, boolean setpointHasSun, boolean hasCommandGap, boolean hasOwnControl) {}
