package tidewell.verification.machine;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidewell.catalog.directory.ClusterOrigin;
import tidewell.node.peer.Lane;
import tidewell.node.peer.Message;
import tidewell.node.peer.NodePeers;
import tidewell.protocol.Clock;

/** A node's connections to the others, which are dialled, refused and given up at the times of the real ones. */
public final class VirtualPeers extends NodePeers {
    private static final long REDIAL_MILLIS = 100;
    private static final long TICK_MILLIS = 250;
    private static final int DEAD_AFTER_TICKS = 6;
    private static final int REFUSALS_FOR_EACH_TOLD = 5;
    /** The kernel goes on sending for a connection that was closed, so a message can outlive both its ends' patience. */
    private static final long LONGEST_ORPHAN_MILLIS = 20_000;

    private record Way(int to, Lane lane) {}

    private final Program program;
    private final Network network;
    private final int node;
    private final Map<Way, Route> routes = new LinkedHashMap<>();

    public VirtualPeers(Program program, Clock clock) {
        super(program.computer.id, clock);
        this.program = program;
        node = program.computer.id;
        network = program.world();
        program.atDeath(() -> routes.values().forEach(Route::abandon));
    }

    @Override
    protected void carry(int to, Lane lane, Message message) {
        route(to, lane).send(message);
    }

    @Override
    protected boolean isLive(int to, Lane lane) {
        return route(to, lane).live() != null;
    }

    private Route route(int to, Lane lane) {
        return routes.computeIfAbsent(new Way(to, lane), _ -> new Route(to, lane == Lane.URGENT));
    }

    /** One lane to one node. */
    private final class Route {
        private final int to;
        private final boolean urgent;
        private final List<Message> waiting = new ArrayList<>();
        private @Nullable Connection connection;
        private boolean resting;
        private int refusals;

        Route(int to, boolean urgent) {
            this.to = to;
            this.urgent = urgent;
        }

        @Nullable
        Connection live() {
            return connection != null && connection.heard ? connection : null;
        }

        void send(Message message) {
            waiting.add(message);
            pump();
        }

        void abandon() {
            if (connection != null) {
                connection.close();
            }
        }

        private void pump() {
            Connection live = live();
            if (live != null) {
                waiting.forEach(live::write);
                waiting.clear();
            } else if (connection == null && !resting && !waiting.isEmpty()) {
                connection = new Connection();
                connection.ping();
                program.schedule(connection::tick, TICK_MILLIS);
            }
        }

        private final class Connection {
            private final Pipe out = network.pipe(node, to);
            private final Pipe back = network.pipe(to, node);
            private Network.@Nullable Listener other;
            private int ticksToLive = DEAD_AFTER_TICKS;
            private boolean heard;
            private boolean closed;

            void write(Message message) {
                ClusterOrigin origin = origin();
                out.send(program.life.step(), () -> atOtherEnd(end -> end.arrived(node, origin, message)));
            }

            void ping() {
                out.send(program.life.trueMicros(), () -> atOtherEnd(_ -> reply(this::signOfLife)));
            }

            private void atOtherEnd(Consumer<VirtualPeers> task) {
                if (other == null) {
                    other = network.listener(to).orElse(null);
                    if (other != null) {
                        other.program().atDeath(this::reset);
                    }
                }
                Network.Listener end = other;
                if (end == null || !end.program().life.alive()) {
                    reset();
                } else {
                    end.program().execute(() -> task.accept(end.peers()));
                }
            }

            private void reset() {
                if (network.hasPower(to)) {
                    reply(() -> {
                        if (urgent && (++refusals <= 2 || refusals % REFUSALS_FOR_EACH_TOLD == 2)) {
                            disconnected(to);
                        }
                        hangUp("it closed the connection");
                    });
                }
            }

            private void reply(Runnable task) {
                back.send(
                        network.timeline.nowMicros(),
                        () -> program.execute(() -> {
                            if (!closed) {
                                task.run();
                            }
                        }));
            }

            private void signOfLife() {
                ticksToLive = DEAD_AFTER_TICKS;
                if (!heard) {
                    heard = true;
                    refusals = 0;
                    if (urgent) {
                        reached(to);
                    }
                    pump();
                }
            }

            void tick() {
                if (closed) {
                    return;
                }
                if (--ticksToLive < 0) {
                    hangUp("it gives no sign of life");
                } else {
                    ping();
                    program.schedule(this::tick, TICK_MILLIS);
                }
            }

            private void hangUp(String cause) {
                close();
                connection = null;
                waiting.clear();
                if (urgent) {
                    lost(to, cause);
                }
                resting = true;
                program.schedule(
                        () -> {
                            resting = false;
                            pump();
                        },
                        REDIAL_MILLIS);
            }

            void close() {
                closed = true;
                back.breakOff();
                network.timeline.after(
                        network.hasPower(node) ? network.timeline.spread(1, LONGEST_ORPHAN_MILLIS) : 0, out::breakOff);
            }
        }
    }
}
