/** The driver for SunSpec's models. */
package tidewell.modbus.sunspec;
