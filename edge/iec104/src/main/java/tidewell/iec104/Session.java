package tidewell.iec104;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import tidewell.protocol.Background;
import tidewell.protocol.Clock;
import tidewell.protocol.Loop;
import tidewell.web.Access;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;

/** One master's connection, with no socket, thread or clock inside. Every call is on its loop. */
final class Session {
    static final long READ_GAP_MILLIS = 200;

    private static final int TEST_COUNTER_BYTES = 2;

    /** What a session runs on. A {@link Violation} that a task on the loop throws must close the connection. */
    record Means(
            Plant plant,
            PointTable points,
            Clock clock,
            Loop loop,
            Supplier<Optional<Identity>> master,
            LongSupplier unreadMillis,
            Consumer<String> complaints) {
        <T> void whenDone(CompletableFuture<T> call, Consumer<T> onLoop) {
            Background.watch("IEC 104 station", call.thenAccept(value -> loop.execute(() -> onLoop.accept(value))));
        }

        Instant wall() {
            return Instant.EPOCH.plus(clock.wallMicros(), ChronoUnit.MICROS);
        }
    }

    private final Means means;
    private final Link link;
    private final Setpoints setpoints;
    private final Monitor monitor;
    private long nextReadMillis;

    Session(Means means, Consumer<Frame> out) {
        this.means = means;
        link = new Link(means.clock(), out);
        setpoints = new Setpoints(means, link);
        monitor = new Monitor(means, link);
        nextReadMillis = means.clock().nowMillis();
    }

    void receive(Frame frame) {
        var master = master();
        link.receive(frame).ifPresent(command -> command(command, master));
        if (!link.started()) {
            setpoints.withdrawAll();
            monitor.forget();
        }
    }

    void tick() {
        link.tick();
        long now = means.clock().nowMillis();
        if (link.started() && now >= nextReadMillis) {
            nextReadMillis = now + READ_GAP_MILLIS;
            Identity master = master();
            List<Outstation> stations = visibleTo(master);
            setpoints.hold(stations, master);
            // Nothing is queued behind a full window: the newest values go once it opens.
            if (!link.backedUp()) {
                monitor.refresh(stations);
            }
        }
        monitor.offerProof();
    }

    /** A warning may come just ahead of its deadline, so it does not wait for the next read. */
    void warned(String pool) {
        monitor.readAgain(pool);
    }

    void closed() {
        setpoints.withdrawAll();
    }

    private Identity master() {
        return means.master()
                .get()
                .filter(identity -> Access.READ_STATIONS.isHeldBy(identity) || identity.role() == Role.OPERATOR)
                .orElseThrow(() ->
                        new Violation("its certificate is not that of an operator or viewer, or no longer holds"));
    }

    private List<Outstation> visibleTo(Identity master) {
        List<Outstation> visible = means.points().place(means.plant().pools(), means.complaints()).stream()
                .filter(station -> master.mayRead(station.pool().name()))
                .toList();
        link.makeRoomFor(visible.size());
        return visible;
    }

    private void command(Asdu command, Identity master) {
        Command kind = Command.of(command.type()).orElse(null);
        if (kind == null) {
            link.send(command.refused(Asdu.UNKNOWN_TYPE));
            return;
        }
        boolean global = command.commonAddress() == Asdu.GLOBAL_ADDRESS && kind.mayBeGlobal;
        List<Outstation> visible = visibleTo(master);
        var stations = visible.stream()
                .filter(station -> global || station.commonAddress() == command.commonAddress())
                .toList();
        if (!kind.knows(command.plainCause())) {
            link.send(command.refused(Asdu.UNKNOWN_CAUSE));
        } else if (stations.isEmpty()) {
            link.send(command.refused(Asdu.UNKNOWN_COMMON_ADDRESS));
        } else if (kind == Command.SETPOINT) {
            setpoints.command(command, stations, master);
        } else if (command.objectAddress() != 0) {
            link.send(command.refused(Asdu.UNKNOWN_OBJECT_ADDRESS));
        } else {
            monitor.retireAllBut(visible);
            stations.stream()
                    .collect(Collectors.groupingBy(Outstation::commonAddress, TreeMap::new, Collectors.toList()))
                    .forEach((address, there) -> systemCommand(kind, command.at(address), there));
        }
    }

    private void systemCommand(Command kind, Asdu command, List<Outstation> stations) {
        switch (kind) {
            case INTERROGATION -> monitor.interrogate(command, stations);
            // The machine keeps its own time. The answer says what that is.
            case CLOCK_SYNCHRONISATION -> {
                var _ = command.elements(TimeTag.BYTES);
                link.send(command.mirrored(Asdu.CONFIRMATION).withElements(TimeTag.encode(means.wall())));
            }
            default -> {
                var _ = command.elements(TEST_COUNTER_BYTES + TimeTag.BYTES);
                link.send(command.mirrored(Asdu.CONFIRMATION));
            }
        }
    }
}
