package tidewell.dispatch.host;

import java.util.function.Consumer;
import tidewell.dispatch.wire.PeerMessage;
import tidewell.protocol.Clock;
import tidewell.protocol.Loop;
import tidewell.protocol.Wire;
import tidewell.protocol.log.ClockEcho;
import tidewell.protocol.log.Notice;

/**
 * All that a replica knows of the world outside it.
 *
 * @param processId random, and new for every start, because clock readings mean nothing to another process
 * @param notices reaches the operators who listen to this node
 */
public record ReplicaEnvironment(
        int node, long processId, Clock clock, Loop loop, Wire wire, Consumer<Notice> notices) {
    public long nowMillis() {
        return clock.nowMillis();
    }

    public ClockEcho readClock() {
        return ClockEcho.newBuilder()
                .setProcessId(processId)
                .setClockMs(nowMillis())
                .build();
    }

    public void send(int peer, PeerMessage.Builder message) {
        wire.send(peer, message.build().toByteString());
    }
}
