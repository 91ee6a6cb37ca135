package tidewell.node.mqtt;

import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import java.util.concurrent.atomic.AtomicInteger;
import tidewell.dispatch.UnitLink;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Downlink;

/** One client's connection, as one pool sees it. */
public final class Link implements UnitLink {
    private final Session session;
    private final String pool;
    private final String downTopic;
    private final AtomicInteger inboxBytes = new AtomicInteger();

    Link(Session session, String pool) {
        this.session = session;
        this.pool = pool;
        this.downTopic = Topic.down(pool);
    }

    public String pool() {
        return pool;
    }

    /** How much of what it sent still waits for the pool. The pool's inbox keeps this count. */
    public AtomicInteger inboxBytes() {
        return inboxBytes;
    }

    @Override
    public boolean speaksFor(Unit unit) {
        return session.identity().speaksFor(unit.getName(), unit.getMaker());
    }

    @Override
    public boolean congested() {
        return session.congested();
    }

    @Override
    public void send(Downlink message) {
        session.publish(downTopic, message);
    }

    @Override
    public void reject(String reason) {
        session.reject(Disconnect.PAYLOAD_FORMAT_INVALID, reason);
    }
}
