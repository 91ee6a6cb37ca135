package tidewell.modbus.driver;

/**
 * One look at an inverter's power, which is positive for discharge.
 *
 * @param dcWatts the battery's own, or the AC power if it shows none
 * @param otherWatts of the other DC ports, or NaN if they do not show it
 */
public record BatteryReading(double acWatts, double dcWatts, double otherWatts) {}
