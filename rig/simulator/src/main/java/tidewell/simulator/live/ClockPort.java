package tidewell.simulator.live;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.function.LongSupplier;
import tidewell.common.Address;
import tidewell.common.InputException;
import tidewell.scenario.ClockProbe;

/** Tells an operator on another machine the clock that this simulator's history is written by. */
final class ClockPort implements AutoCloseable {
    private final DatagramSocket socket;
    private final int simulator;
    private final LongSupplier clockMicros;

    ClockPort(Address address, int simulator, LongSupplier clockMicros) {
        this.simulator = simulator;
        this.clockMicros = clockMicros;
        try {
            socket = new DatagramSocket(new InetSocketAddress(address.host(), address.port()));
        } catch (SocketException problem) {
            throw new InputException(
                    "--clock " + address + " cannot be opened (" + problem.getMessage()
                            + "). Give a free UDP port of this machine.",
                    problem);
        }
        Thread.ofPlatform().name("clock").daemon().start(this::serve);
    }

    int number() {
        return socket.getLocalPort();
    }

    private void serve() {
        while (!socket.isClosed()) {
            try {
                answerOne();
            } catch (IOException _) {
                // The operator asks again.
            }
        }
    }

    private void answerOne() throws IOException {
        var packet = new DatagramPacket(new byte[ClockProbe.BYTES], ClockProbe.BYTES);
        socket.receive(packet);
        long nowMicros = clockMicros.getAsLong();
        var question = ClockProbe.decode(ByteBuffer.wrap(packet.getData(), 0, packet.getLength()))
                .filter(probe -> !probe.answered());
        if (question.isPresent()) {
            packet.setData(new ClockProbe(question.get().askedMicros(), simulator, nowMicros).encode());
            socket.send(packet);
        }
    }

    @Override
    public void close() {
        socket.close();
    }
}
