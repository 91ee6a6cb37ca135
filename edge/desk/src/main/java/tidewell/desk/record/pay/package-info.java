/** Divides a month's revenue among owners by their issued statements, and tells each what they get. */
package tidewell.desk.record.pay;
