/** The values that the other packages share: a group, its members, places in its log, and the encoding of messages. */
package tidewell.replication.model;
