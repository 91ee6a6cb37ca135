/** The IEC 60870-5-104 station that grid operators connect to. */
package tidewell.iec104;
