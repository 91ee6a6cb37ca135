package tidewell.replication;

import tidewell.replication.format.Envelope;

/** Sends an envelope now. */
@FunctionalInterface
interface Post {
    void send(int node, Envelope envelope);
}
