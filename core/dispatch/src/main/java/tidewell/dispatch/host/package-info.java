/**
 * What a replica and the node that hosts it give each other: the clock and wires, offers of targets, and their
 * answers.
 */
package tidewell.dispatch.host;
