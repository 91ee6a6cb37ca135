package tidewell.simulator.live;

import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidewell.common.Address;
import tidewell.simulator.Client;

/** Keeps one client connected to one node: it dials, notices a dead connection, and dials again. */
final class NodeLink implements Connection.Listener {
    private static final long FIRST_BACKOFF_MICROS = 250_000;
    private static final long MAX_CLOUD_BACKOFF_MICROS = 1_000_000;
    private static final long MAX_UNIT_BACKOFF_MICROS = 4_000_000;
    private static final long PING_AFTER_MICROS = 15_000_000;
    private static final long DEAD_AFTER_MICROS = 30_000_000;

    final Address address;

    private final Links links;
    private final Client client;
    private final String clientId;
    private final Consumer<NodeLink> onUp;
    private @Nullable Connection connection;
    private boolean up;
    private boolean pingOutstanding;
    private long heardMicros;
    private long dialAtMicros;
    private long backoffMicros = FIRST_BACKOFF_MICROS;

    NodeLink(Links links, Client client, String clientId, Address address, Consumer<NodeLink> onUp) {
        this.links = links;
        this.client = client;
        this.clientId = clientId;
        this.address = address;
        this.onUp = onUp;
    }

    boolean isUp() {
        return up;
    }

    boolean isDialling() {
        return connection != null && !up;
    }

    void tick(long nowMicros) {
        if (!client.speaks() || !client.hears() || links.isCut(address)) {
            // In a silence sockets stay as they are: closing one would tell the node what has happened.
            heard(nowMicros);
        } else if (connection == null) {
            if (nowMicros >= dialAtMicros) {
                heard(nowMicros);
                connection = links.dialer.dial(client, clientId, address, this);
            }
        } else if (nowMicros - heardMicros > DEAD_AFTER_MICROS) {
            ended("it has not answered for " + DEAD_AFTER_MICROS / 1_000_000 + " s");
        } else if (up && !pingOutstanding && nowMicros - heardMicros > PING_AFTER_MICROS) {
            pingOutstanding = true;
            connection.ping();
            links.flushSoon(connection);
        }
    }

    void publish(String topic, byte[] payload) {
        if (up && connection != null && client.speaks() && !links.isCut(address)) {
            connection.publish(topic, payload);
            links.flushSoon(connection);
        }
    }

    void close() {
        if (connection != null) {
            connection.close();
        }
        connection = null;
        up = false;
        links.closed(client, address);
    }

    @Override
    public void accepted() {
        up = true;
        heard(FleetQueue.nowMicros());
        onUp.accept(this);
    }

    @Override
    public void published(String topic, byte[] payload, long arrivedMicros) {
        // Only an answer shows that the node will have this client, so one that is thrown out at once still backs off.
        backoffMicros = FIRST_BACKOFF_MICROS;
        heard(arrivedMicros);
        if (!links.isCut(address)) {
            links.receive(client, address, topic, payload, arrivedMicros);
        }
    }

    @Override
    public void pinged() {
        heard(FleetQueue.nowMicros());
    }

    @Override
    public void ended(String cause) {
        close();
        links.noteProblem(address + ": " + cause);
        dialAtMicros = FleetQueue.nowMicros() + ThreadLocalRandom.current().nextLong(backoffMicros / 2, backoffMicros);
        backoffMicros =
                Math.min(2 * backoffMicros, client.isCloud() ? MAX_CLOUD_BACKOFF_MICROS : MAX_UNIT_BACKOFF_MICROS);
    }

    private void heard(long atMicros) {
        heardMicros = atMicros;
        pingOutstanding = false;
    }
}
