/** The connections between nodes. */
package tidewell.node.peer;
