package tidewell.node.iec104;

import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidewell.iec104.Plant;
import tidewell.iec104.Station;
import tidewell.node.runtime.AcceptLimiter;
import tidewell.node.runtime.QuietLog;
import tidewell.node.runtime.Sockets;
import tidewell.protocol.Clock;

/** The port that IEC 104 masters connect to. A node that is given none never binds it. */
public final class StationPort {
    private static final int ADMITTED_PER_SECOND = 100;

    private final Sockets sockets;
    private final Clock clock;
    private @Nullable Channel listener;
    private volatile @Nullable Station station;

    public StationPort(Sockets sockets, Clock clock) {
        this.sockets = sockets;
        this.clock = clock;
    }

    /** Takes the port, and accepts nothing until {@link #serve}. */
    public Channel bind(InetSocketAddress address) throws IOException {
        var limiter = new AcceptLimiter(sockets, Station.MAX_CONNECTIONS, ADMITTED_PER_SECOND, clock);
        listener = sockets.bind(
                address,
                limiter,
                channel -> Objects.requireNonNull(station).attach(channel, () -> sockets.identify(channel)));
        return listener;
    }

    public void serve(Plant plant) {
        if (listener != null) {
            station = new Station(plant, clock, new QuietLog(Station.class, clock)::warn);
            listener.config().setAutoRead(true);
        }
    }
}
