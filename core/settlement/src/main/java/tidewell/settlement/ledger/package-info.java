/** One replica's part in keeping a pool's record: the unsealed entries, sealing, and mending from peers. */
package tidewell.settlement.ledger;
