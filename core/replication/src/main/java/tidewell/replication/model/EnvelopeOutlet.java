package tidewell.replication.model;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import tidewell.protocol.Wire;
import tidewell.replication.format.Envelope;

/**
 * A replica's end of the wire. A message that repeats a request's flow number asks whether that request was lost, so it
 * travels behind it. If it overtook one that is merely slow, copies would fill the link.
 */
public final class EnvelopeOutlet {
    private record Request(int term, long flow, int bytes) {}

    private final Wire wire;
    private final Map<Integer, Request> lastRequests = new HashMap<>();

    public EnvelopeOutlet(Wire wire) {
        this.wire = wire;
    }

    public void send(int node, Envelope envelope, ByteString encoded) {
        if (Envelopes.isRequest(envelope) && envelope.getFlow() != 0) {
            Request last = lastRequests.get(node);
            if (last != null && last.term == envelope.getTerm() && last.flow == envelope.getFlow()) {
                wire.sendBehind(node, encoded, last.bytes);
                return;
            }
            lastRequests.put(node, new Request(envelope.getTerm(), envelope.getFlow(), encoded.size()));
        }
        wire.send(node, encoded);
    }
}
