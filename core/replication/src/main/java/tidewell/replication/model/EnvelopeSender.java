package tidewell.replication.model;

import tidewell.replication.format.Envelope;

/** Sends an envelope now. */
@FunctionalInterface
public interface EnvelopeSender {
    void send(int node, Envelope envelope);
}
