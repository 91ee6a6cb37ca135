package tidewell.mqtt;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import tidewell.web.ClientHeap;
import tidewell.web.ClientHeap.Kind;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;

/**
 * The memory that connections make a node keep for as long as they last, beyond what their places pay for. An identity gets
 * more only while as much stays free as it then holds.
 */
final class Accounts {
    /** A connection's place pays for this much, which is enough for one pool and one of its shards. */
    private static final int PREPAID_BYTES = 4 << 10;

    /** Thousands of units with an account each would leave no room for a maker. */
    private static final Identity ALL_UNITS = new Identity(Role.UNIT, "", Set.of());

    private final Map<Identity, Long> bytesByClient = new HashMap<>();
    private long freeBytes;

    Accounts(long maxBytes) {
        freeBytes = maxBytes;
    }

    private synchronized boolean take(Identity client, long bytes) {
        // Without TLS all clients are one, and there is no other to leave room for.
        long leftForOthers = client.role() == Role.LOCAL ? 0 : bytesByClient.getOrDefault(client, 0L) + bytes;
        if (freeBytes - bytes < leftForOthers || !ClientHeap.OF_THE_PROCESS.hasRoom(Kind.KEPT_FOR_LINKS, bytes)) {
            return false;
        }
        add(client, bytes);
        return true;
    }

    private synchronized void add(Identity client, long bytes) {
        ClientHeap.OF_THE_PROCESS.add(Kind.KEPT_FOR_LINKS, bytes);
        freeBytes -= bytes;
        bytesByClient.merge(client, bytes, Long::sum);
        bytesByClient.remove(client, 0L);
    }

    /** That of one connection. Any thread may use it. */
    final class Account {
        private final Identity client;
        private long keptBytes;
        private long chargedBytes;
        private boolean closed;

        Account(Identity client) {
            this.client = client.role() == Role.UNIT ? ALL_UNITS : client;
        }

        /** False if there is no room. */
        synchronized boolean charge(long bytes) {
            if (closed) {
                return true;
            }
            keptBytes += bytes;
            long dueBytes = keptBytes - PREPAID_BYTES - chargedBytes;
            if (dueBytes > 0 && !take(client, dueBytes)) {
                return false;
            }
            chargedBytes += Math.max(0, dueBytes);
            return true;
        }

        synchronized void close() {
            closed = true;
            add(client, -chargedBytes);
            chargedBytes = 0;
        }
    }
}
