package tidewell.node.pool;

import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.function.Function;
import tidewell.catalog.Placement;
import tidewell.node.mqtt.Link;
import tidewell.node.mqtt.Uplink;
import tidewell.node.runtime.Tally;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Welcome;

/** Puts a unit through to its pool, or tells it which nodes hold the pool if this one does not. */
public final class Switchboard implements Uplink {
    private final HostedPools pools;
    private final Function<String, Optional<Placement>> directory;
    private final Tally tally;

    public Switchboard(HostedPools pools, Function<String, Optional<Placement>> directory, Tally tally) {
        this.pools = pools;
        this.directory = directory;
        this.tally = tally;
    }

    @Override
    public void hello(Link link, ByteString payload) {
        if (!pass(new Inbox.Greeted(link, payload))) {
            redirect(link);
        }
    }

    @Override
    public void reports(Link link, ByteString payload, long readMillis) {
        if (!pass(new Inbox.Reported(link, payload, readMillis))) {
            redirect(link);
        }
    }

    @Override
    public void closed(Link link) {
        pass(new Inbox.Closed(link));
    }

    /** False if no replica of the pool runs here. */
    private boolean pass(Inbox.Item item) {
        Life life = pools.find(item.link().pool()).flatMap(HostedPool::life).orElse(null);
        if (life != null && !life.take(item)) {
            tally.add(Tally.Count.REPORT_MESSAGES_SHED);
        }
        return life != null;
    }

    private void redirect(Link link) {
        Welcome welcome =
                directory.apply(link.pool()).map(Placement::directions).orElseGet(Welcome::getDefaultInstance);
        link.send(Downlink.newBuilder().setWelcome(welcome).build());
    }
}
