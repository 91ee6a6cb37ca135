package tidewell.node.iec104;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;
import tidewell.iec104.Plant;
import tidewell.iec104.PointTable;
import tidewell.iec104.Station;
import tidewell.node.runtime.AcceptLimiter;
import tidewell.node.runtime.Door;
import tidewell.node.runtime.QuietLog;
import tidewell.node.runtime.Sockets;
import tidewell.protocol.Clock;
import tidewell.web.identity.Credentials;
import tidewell.web.identity.Role;

/** The port that IEC 104 masters connect to. A node that is given none never binds it. */
public final class StationPort {
    private static final int ADMITTED_PER_SECOND = 100;
    private static final int MAX_STRANGERS = 256;

    private final Sockets sockets;
    private final PointTable points;
    private final Clock clock;
    private @Nullable Channel listener;
    private volatile @Nullable Station station;

    public StationPort(Sockets sockets, PointTable points, Clock clock) {
        this.points = points;
        this.sockets = sockets;
        this.clock = clock;
    }

    /** Takes the port, and accepts nothing until {@link #serve}. */
    public Channel bind(InetSocketAddress address) throws IOException {
        // With TLS the door keeps the count.
        int limit = sockets.secure() ? Integer.MAX_VALUE : Station.MAX_CONNECTIONS;
        var door = new Door(sockets, MAX_STRANGERS, StationPort::quota, clock);
        listener = sockets.bind(
                address, new AcceptLimiter(sockets, limit, ADMITTED_PER_SECOND, clock), StationPort::tls, channel -> {
                    door.receive(channel);
                    attach(channel);
                });
        return listener;
    }

    /** Half of a room is the most that one identity gets. */
    private static Optional<Door.Quota> quota(Role role) {
        int places = 2 * Station.MAX_CONNECTIONS;
        return switch (role) {
            case OPERATOR, LOCAL -> Optional.of(new Door.Quota("operators", places, places));
            case ADMIN, VIEWER, NODE -> Optional.of(new Door.Quota("readers", places, places));
            case MAKER, UNIT, METRICS, ONCALL, DESK, FINANCE, BACKUP -> Optional.empty();
        };
    }

    /** IEC 62351-3 allows TLS 1.2, and common masters have nothing newer. */
    private static SslHandler tls(Credentials own, ByteBufAllocator unused, Executor steps) {
        SSLEngine engine = own.serverEngine();
        Credentials.allowTls12(engine);
        return new SslHandler(engine, steps);
    }

    private void attach(Channel channel) {
        Objects.requireNonNull(station).attach(channel, () -> sockets.identify(channel));
    }

    public void serve(Plant plant) {
        if (listener != null) {
            station = new Station(plant, points, clock, new QuietLog(Station.class, clock)::warn);
            listener.config().setAutoRead(true);
        }
    }
}
