/** Runs MicroRaft for one replica, with the rules that Tidewell adds to elections, restarts and changes of members. */
package tidewell.replication.raft;
