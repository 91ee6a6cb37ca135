/** Segments, proofs, exports and statements. */
package tidewell.settlement;
