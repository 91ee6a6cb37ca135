/** What lets others check the record without trusting its keeper: checkpoints, inclusion proofs and audits. */
package tidewell.settlement.proof;
