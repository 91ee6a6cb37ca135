/**
 * Converts times between the clocks of nodes and units, and tells when an earlier coordinator's commands are sure
 * to be dead.
 */
package tidewell.dispatch.fence;
