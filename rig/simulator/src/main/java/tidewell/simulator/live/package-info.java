/** {@code tidewell simulate}: a fleet on the wall clock, with real MQTT sockets and history files. */
package tidewell.simulator.live;
