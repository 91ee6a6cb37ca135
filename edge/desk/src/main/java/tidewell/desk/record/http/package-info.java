/** Serves the record, and takes a backup in. */
package tidewell.desk.record.http;
