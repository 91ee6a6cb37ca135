/** Keeps a replica's entries, vote and snapshots on disk, and reads them back after a crash. */
package tidewell.replication.storage;
