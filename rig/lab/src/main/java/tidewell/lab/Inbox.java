package tidewell.lab;

import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;
import tidewell.simulator.Client;

/** What clients have sent to a node, and its replica has yet to take. Each client's messages keep their order. */
final class Inbox {
    /** How long a message that a client sends now will wait, as on a node that cannot keep up with its reports. */
    ToLongFunction<Client> waitMillis = _ -> 0;

    private final Node node;
    private final Map<Client, Long> lastTakenMillis = new HashMap<>();

    Inbox(Node node) {
        this.node = node;
    }

    void add(Client from, Runnable take) {
        long nowMillis = node.nowMillis();
        long waitsMillis = waitMillis.applyAsLong(from);
        if (waitsMillis == 0 && lastTakenMillis.getOrDefault(from, Long.MIN_VALUE) < nowMillis) {
            take.run();
        } else {
            node.schedule(take, lastTakenMillis.merge(from, nowMillis + waitsMillis, Math::max) - nowMillis);
        }
    }
}
