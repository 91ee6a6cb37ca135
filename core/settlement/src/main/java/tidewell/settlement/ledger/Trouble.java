package tidewell.settlement.ledger;

/**
 * Something about a record that a person should look into.
 *
 * @param critical the record is suffering now
 */
public record Trouble(boolean critical, String problem, String action) {}
