/** The time that goes into the record: no one machine decides it. */
package tidewell.node.clock;
