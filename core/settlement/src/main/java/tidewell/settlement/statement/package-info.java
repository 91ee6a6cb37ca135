/** Quarter-hour statements for a pool and its owners, with the PJM score and the German acceptance channel. */
package tidewell.settlement.statement;
