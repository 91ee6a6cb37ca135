/** Gets the units' delivery records into the log that sent their commands, and says which receipts are due. */
package tidewell.dispatch.records;
