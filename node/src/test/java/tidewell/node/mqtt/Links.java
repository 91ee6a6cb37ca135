package tidewell.node.mqtt;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import tidewell.mqtt.Outlet;
import tidewell.node.runtime.NodeCounters;
import tidewell.protocol.unit.Downlink;
import tidewell.web.identity.Identity;

/** Links for the tests of other packages, which lead nowhere. */
public final class Links implements Outlet, Uplink {
    private final Identity client;
    private Runnable onSend = () -> {};

    private Links(Identity client) {
        this.client = client;
    }

    public static ClientLink of(Identity client) {
        return of(client, () -> {});
    }

    public static ClientLink of(Identity client, Runnable onSend) {
        var nowhere = new Links(client);
        nowhere.onSend = onSend;
        return new ClientLink(nowhere, nowhere, new NodeCounters(), new FairShare(Long.MAX_VALUE));
    }

    public static ClientLink unconnected() {
        return unconnected(new FairShare(Long.MAX_VALUE));
    }

    public static ClientLink unconnected(FairShare inboxes) {
        var nowhere = new Links(Identity.LOCAL);
        return new ClientLink(nowhere, nowhere, new NodeCounters(), inboxes);
    }

    @Override
    public String pool() {
        return "p";
    }

    @Override
    public Identity client() {
        return client;
    }

    @Override
    public boolean isBridge() {
        return false;
    }

    @Override
    public boolean congested() {
        return false;
    }

    @Override
    public boolean send(Downlink message) {
        onSend.run();
        return false;
    }

    @Override
    public boolean sendBy(ByteBuffer message, long byMillis) {
        return false;
    }

    @Override
    public boolean sendSoon(Downlink message) {
        return false;
    }

    @Override
    public void reject(String reason) {}

    @Override
    public void hello(ClientLink link, ByteString payload) {}

    @Override
    public void reports(ClientLink link, ByteString payload, long readMillis) {}

    @Override
    public void closed(ClientLink link) {}
}
