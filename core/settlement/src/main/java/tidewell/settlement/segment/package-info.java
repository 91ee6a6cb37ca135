/** The stored form of the record: segments, their columns and their hashes. */
package tidewell.settlement.segment;
