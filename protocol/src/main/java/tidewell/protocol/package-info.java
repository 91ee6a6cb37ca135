/** Messages, value types, and the ports that the state machines are given. */
package tidewell.protocol;
