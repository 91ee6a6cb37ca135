package tidewell.catalog;

import tidewell.catalog.wire.Envelope;

/** Sends to the catalog of any node, this one included. */
@FunctionalInterface
interface Post {
    void send(int node, Envelope.Builder message);
}
