package tidewell.drill.client;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import tidewell.common.Address;
import tidewell.drill.support.Tasks;
import tidewell.drill.support.WallClock;
import tidewell.scenario.ClockProbe;

/** Reads the clocks of simulators on other machines, from now until it is closed. */
public final class SimulatorClocks implements AutoCloseable {
    private static final Duration PROBE_PERIOD = Duration.ofMillis(250);
    private static final int ANSWER_TIMEOUT_MILLIS = 1_000;

    private final Map<Integer, ClockReadings> bySimulator = new ConcurrentHashMap<>();
    private final Set<Address> unheard = ConcurrentHashMap.newKeySet();
    private final Tasks probes = Tasks.light("clocks");

    public SimulatorClocks(List<Address> simulators) {
        unheard.addAll(simulators);
        for (Address simulator : simulators) {
            probes.start(() -> {
                while (true) {
                    probe(simulator);
                    Thread.sleep(PROBE_PERIOD);
                }
            });
        }
    }

    /** A socket for each question, so that a late answer is never taken for the next one's. */
    private void probe(Address simulator) {
        try (var socket = new DatagramSocket()) {
            socket.connect(new InetSocketAddress(simulator.host(), simulator.port()));
            socket.setSoTimeout(ANSWER_TIMEOUT_MILLIS);
            long askedMicros = WallClock.nowMicros();
            var packet = new DatagramPacket(ClockProbe.question(askedMicros).encode(), ClockProbe.BYTES);
            socket.send(packet);
            socket.receive(packet);
            long answeredMicros = WallClock.nowMicros();
            ClockProbe.decode(ByteBuffer.wrap(packet.getData(), 0, packet.getLength()))
                    .filter(answer -> answer.answered() && answer.askedMicros() == askedMicros)
                    .ifPresent(answer -> {
                        bySimulator
                                .computeIfAbsent(answer.simulator(), _ -> new ClockReadings())
                                .take(askedMicros, answer.simulatorMicros(), answeredMicros);
                        unheard.remove(simulator);
                    });
        } catch (IOException _) {
            // One that never answers stays among the unheard.
        }
    }

    public Map<Integer, ClockReadings> readings() {
        return Map.copyOf(bySimulator);
    }

    /** The addresses that have not answered once. */
    public Set<Address> unheard() {
        return Set.copyOf(unheard);
    }

    @Override
    public void close() {
        probes.close();
    }
}
