/** The site agent for a stock battery inverter that speaks Modbus TCP: all that is the same for every make. */
package tidewell.modbus;
