/** A node's archive, and what can be asked of a pool's record, whether over HTTP or from a folder. */
package tidewell.settlement;
