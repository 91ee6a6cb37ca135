/** The site agent for a stock battery inverter that speaks SunSpec over Modbus TCP. */
package tidewell.sunspec;
