/** The recent alarms of the whole cluster as incidents, and their acknowledgement. */
package tidewell.node.alarms;
