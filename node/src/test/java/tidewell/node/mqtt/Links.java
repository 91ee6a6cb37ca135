package tidewell.node.mqtt;

import io.netty.channel.embedded.EmbeddedChannel;
import tidewell.node.ManualClock;
import tidewell.node.runtime.Sockets;
import tidewell.node.runtime.Tally;
import tidewell.web.Identity;

/** Links for the tests of other packages. */
public final class Links {
    private Links() {}

    public static Link unconnected() {
        try (var sockets = new Sockets("test", 1, null)) {
            var server = new MqttServer(sockets, new ManualClock(), new Tally());
            var client = new MqttServer.ClientId(Identity.LOCAL, "test");
            return new Link(
                    new Session(server, new EmbeddedChannel(), client, Allowance.CLOUD, 60, Long.MAX_VALUE), "p");
        }
    }
}
