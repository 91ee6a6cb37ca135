package tidewell.verification.node;

import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidewell.mqtt.Inlet;
import tidewell.mqtt.Outlet;
import tidewell.protocol.unit.Commands;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Reports;
import tidewell.verification.machine.Network;
import tidewell.verification.machine.Pipe;
import tidewell.verification.machine.Program;
import tidewell.verification.world.Check;
import tidewell.verification.world.Timeline;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;

/** One unit's MQTT connection to one node. */
final class UnitLine implements Outlet {
    /** MQTT's keep-alive, after which each end gives up on the other. */
    private static final long SILENT_MICROS = 15_000_000;

    private record End(Program program, Inlet inlet) {}

    private final Home home;
    private final String pool;
    private final int node;
    private final Network network;
    private final Timeline timeline;
    private final Consumer<Commands> onSent;
    private final Consumer<Downlink> receiver;
    private final Pipe up;
    private final Pipe down;
    private @Nullable End end;
    private long passedMicros;
    private boolean answered;
    private boolean closed;

    UnitLine(Home home, String pool, int node, Consumer<Commands> onSent, Consumer<Downlink> receiver) {
        this.home = home;
        this.pool = pool;
        this.node = node;
        this.onSent = onSent;
        this.receiver = receiver;
        network = home.town.network;
        timeline = network.timeline;
        up = new Pipe(timeline, () -> home.line, () -> home.heard && network.hasPower(node));
        down = new Pipe(timeline, () -> home.line, () -> home.hears);
        passedMicros = timeline.nowMicros();
    }

    boolean isAnswered() {
        return answered && !closed;
    }

    boolean isClosed() {
        return closed || timeline.nowMicros() - passedMicros > SILENT_MICROS;
    }

    void hello(Hello hello) {
        toNode(at -> at.inlet().hello(hello.toByteString()));
    }

    void reports(Reports reports) {
        toNode(at -> at.inlet().reports(reports.toByteString(), at.program().nowMillis()));
    }

    void close() {
        if (!closed) {
            toNode(at -> at.inlet().closed());
            closed = true;
            down.breakOff();
        }
    }

    private void toNode(Consumer<End> task) {
        if (closed) {
            return;
        }
        up.send(timeline.nowMicros(), () -> {
            passedMicros = timeline.nowMicros();
            Optional<Network.Listener> listener = network.listener(node);
            if (end == null && listener.isPresent()) {
                end = new End(listener.get().program(), listener.get().units().apply(this));
            }
            End at = end;
            if (at == null || !at.program().life.alive()) {
                up.breakOff();
                down.send(timeline.nowMicros(), () -> closed = true);
            } else {
                at.program().execute(() -> task.accept(at));
            }
        });
    }

    @Override
    public boolean send(Downlink message) {
        if (message.hasCommands()) {
            onSent.accept(message.getCommands());
        }
        down.send(Program.current().life.step(), () -> {
            answered = true;
            receiver.accept(message);
        });
        return true;
    }

    @Override
    public boolean sendBy(Downlink message, long byMillis) {
        return Program.current().nowMillis() >= byMillis || send(message);
    }

    @Override
    public boolean sendSoon(Downlink message) {
        return send(message);
    }

    /** A slot from before a restore is the only reason. */
    @Override
    public void reject(String reason) {
        down.send(timeline.nowMicros(), this::close);
        timeline.require(
                home.town.books(pool).lastLossMicros() > 0,
                Check.RECOVERS,
                "%s is honest, and was rejected by node %d: %s",
                home.name,
                node,
                reason);
    }

    @Override
    public String pool() {
        return pool;
    }

    @Override
    public Identity client() {
        return new Identity(Role.UNIT, home.name, Set.of());
    }

    @Override
    public boolean isBridge() {
        return false;
    }

    @Override
    public boolean congested() {
        return false;
    }
}
