/**
 * Proves the pool's power from its meters. {@code MeteredPower} sums what readings show, a {@code ProofReckoning} adds what
 * each unit may have done since.
 */
package tidewell.planner.proof;
