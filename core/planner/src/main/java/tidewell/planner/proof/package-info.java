/**
 * Proves the pool's power from its meters. {@code MeteredPower} sums what readings show, a {@code Reckoning} adds what
 * each unit may have done since.
 */
package tidewell.planner.proof;
