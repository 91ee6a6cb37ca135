/** Reads a pool's record, with late evidence joined to its commands. */
package tidewell.settlement.query;
