package tidewell.catalog.sync;

import tidewell.catalog.wire.Envelope;

/** Sends to the catalog of any node, this one included. */
@FunctionalInterface
public interface CatalogSender {
    void send(int node, Envelope.Builder message);
}
