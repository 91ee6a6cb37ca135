/** The fleet desk and the cluster's membership, over HTTP and on the command line. */
package tidewell.desk.fleet;
