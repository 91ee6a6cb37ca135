/** Connects the IEC 104 station to a port and to the pools. */
package tidewell.node.iec104;
