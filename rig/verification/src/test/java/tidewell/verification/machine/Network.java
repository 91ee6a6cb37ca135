package tidewell.verification.machine;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import tidewell.mqtt.Inlet;
import tidewell.mqtt.Outlet;
import tidewell.verification.world.Timeline;
import tidewell.verification.world.Weather;
import tidewell.web.VirtualServer;

/** Who listens where, and what lies between the nodes. Cuts part only nodes: users and units reach any node that has power. */
public final class Network {
    /** A minute before a quarter-hour, so that runs meet the steps of awards and schedules. */
    public static final long START_MICROS =
            Instant.parse("2027-03-01T07:59:00Z").toEpochMilli() * 1_000;

    /** A node's ports are these plus its number. */
    public static final int PEER_PORT = 7100;

    public static final int HTTP_PORT = 7200;
    public static final int MQTT_PORT = 7300;

    /** The ports of a node's process. */
    public record Listener(Program program, VirtualPeers peers, VirtualServer web, Function<Outlet, Inlet> units) {}

    /** Nothing that {@code from} sends reaches {@code to}. */
    private record Cut(Set<Integer> from, Set<Integer> to, long sinceMicros) {}

    public final Timeline timeline;
    final Fiber.Strays strays = new Fiber.Strays();
    private final Map<Integer, Listener> listeners = new TreeMap<>();
    private final Set<Integer> unpowered = new HashSet<>();
    private final Map<Integer, Integer> powerCuts = new TreeMap<>();
    private final List<Cut> cuts = new ArrayList<>();
    private Weather weather = Weather.LAN;

    public Network(Timeline timeline) {
        this.timeline = timeline;
    }

    boolean isCalling() {
        return Program.isCalling(this);
    }

    public void listen(int node, Listener listener) {
        unpowered.remove(node);
        listeners.put(node, listener);
        listener.program().atDeath(() -> listeners.remove(node));
    }

    public Optional<Listener> listener(int node) {
        return Optional.ofNullable(listeners.get(node));
    }

    /** Until it next listens, it closes and refuses no connection, and is only silent. */
    public void powerOff(int node) {
        unpowered.add(node);
        powerCuts.merge(node, 1, Integer::sum);
    }

    int powerCuts(int node) {
        return powerCuts.getOrDefault(node, 0);
    }

    public boolean hasPower(int node) {
        return !unpowered.contains(node);
    }

    /** The result mends it. */
    public Runnable cut(Set<Integer> from, Set<Integer> to) {
        var cut = new Cut(from, to, timeline.nowMicros());
        cuts.add(cut);
        return () -> cuts.remove(cut);
    }

    /** One cut has kept all that the node sends from these others, from that time until now. */
    public boolean unheardSince(int node, List<Integer> others, long trueMicros) {
        return cuts.stream()
                .anyMatch(cut -> cut.from.contains(node) && cut.to.containsAll(others) && cut.sinceMicros < trueMicros);
    }

    public void weather(Weather next) {
        weather = next;
    }

    boolean passes(int from, int to) {
        return hasPower(from)
                && hasPower(to)
                && (cuts.isEmpty() || cuts.stream().noneMatch(cut -> cut.from.contains(from) && cut.to.contains(to)));
    }

    /** A user's computer has a negative number. */
    Pipe pipe(int from, int to) {
        return new Pipe(timeline, () -> from < 0 || to < 0 ? Weather.LAN : weather, () -> passes(from, to));
    }
}
