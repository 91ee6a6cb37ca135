/** What the state machines are kept away from: real time, threads and sockets. */
package tidewell.node.runtime;
