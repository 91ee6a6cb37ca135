/** The driver for a maker's own registers, which a profile describes. */
package tidewell.modbus.profile;
