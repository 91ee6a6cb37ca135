/** What a driver gives the agent, and the Modbus connection that it uses. */
package tidewell.modbus.driver;
