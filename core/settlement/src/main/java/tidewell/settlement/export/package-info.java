/** Writes what a scan reads as CSV, JSON or Parquet. */
package tidewell.settlement.export;
