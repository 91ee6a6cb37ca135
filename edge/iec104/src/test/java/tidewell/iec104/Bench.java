package tidewell.iec104;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tidewell.iec104.Frame.Control;
import tidewell.iec104.Frame.Information;
import tidewell.protocol.Clock;
import tidewell.web.identity.Identity;

/** One connection in virtual time, with a master that a test steers frame by frame. */
final class Bench implements Clock {
    final FakePlant plant;
    final List<String> complaints = new ArrayList<>();
    final List<Frame> frames = new ArrayList<>();
    final EmbeddedChannel channel = new EmbeddedChannel();
    Optional<Identity> master = Optional.of(Identity.LOCAL);
    boolean answersProbes = true;
    boolean acknowledges = true;

    /** The master answers each frame this much later. */
    long lagMillis;

    Duration leap = Duration.ZERO;

    private record Lagging(long atMillis, Frame reply) {}

    private final Queue<Lagging> lagging = new ArrayDeque<>();

    /** What the master has sent and the network holds back. */
    private @Nullable List<byte[]> delayed;

    private int sent;
    private int received;
    private int lastAcknowledged;
    private int lateAcknowledged;

    Bench(FakePlant plant) {
        this(plant, PointTable.STANDARD);
    }

    Bench(FakePlant plant, PointTable points) {
        this.plant = plant;
        plant.benches.add(this);
        channel.freezeTime();
        new Station(plant, points, this, complaints::add).attach(channel, () -> master);
        channel.pipeline().fireChannelActive();
    }

    static Bench started(FakePlant plant) {
        return started(plant, PointTable.STANDARD);
    }

    static Bench started(FakePlant plant, PointTable points) {
        var bench = new Bench(plant, points);
        bench.send(Control.START_ACT);
        return bench;
    }

    static Asdu setpoint(int commonAddress, float kilowatts) {
        var object = ByteBuffer.allocate(8)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(new byte[] {1, 0, 0})
                .putFloat(kilowatts);
        return new Asdu(Asdu.SETPOINT, 1, Asdu.ACTIVATION, 0, commonAddress, ByteString.copyFrom(object.array()));
    }

    static Asdu interrogation(int commonAddress) {
        return new Asdu(Asdu.INTERROGATION, 1, Asdu.ACTIVATION, 0, commonAddress, ByteString.fromHex("00000014"));
    }

    byte[] numbered(Asdu command) {
        return new Information(
                        sent++ % Frame.NUMBERS, acknowledges && lagMillis == 0 ? received : lateAcknowledged, command)
                .encode();
    }

    void send(Asdu command) {
        write(numbered(command));
    }

    /** Both arrive together, so nothing that the station sends in between is answered first. */
    void startAndSend(Asdu command) {
        write(ByteString.copyFrom(Control.START_ACT.encode())
                .concat(ByteString.copyFrom(numbered(command)))
                .toByteArray());
    }

    void send(Frame frame) {
        write(frame.encode());
    }

    void delay() {
        delayed = new ArrayList<>();
    }

    /** Frame by frame, so that the station has read each before the next comes. */
    void deliver() {
        List<byte[]> late = Objects.requireNonNull(delayed);
        for (int i = 0, count = late.size(); i < count; i++) {
            channel.writeInbound(Unpooled.wrappedBuffer(late.removeFirst()));
            collect();
        }
        delayed = null;
        late.forEach(this::write);
    }

    void write(byte[] bytes) {
        if (delayed != null) {
            delayed.add(bytes);
        } else if (channel.isOpen()) {
            channel.writeInbound(Unpooled.wrappedBuffer(bytes));
        }
        collect();
    }

    /** Time passes for all connections to the plant. */
    void run(long millis) {
        for (long passed = 0; passed < millis; passed += 10) {
            stall(10);
            plant.benches.forEach(Bench::collect);
        }
    }

    /** Time passes, and the station does not run. */
    void stall(long millis) {
        plant.nowMillis += millis;
        plant.benches.forEach(bench -> bench.channel.advanceTimeBy(millis, TimeUnit.MILLISECONDS));
    }

    List<Asdu> asdus() {
        return frames.stream()
                .filter(Information.class::isInstance)
                .map(frame -> ((Information) frame).asdu())
                .toList();
    }

    /** The cause bytes of the answers to commands of this type. */
    List<Integer> causes(int type) {
        return asdus().stream()
                .filter(asdu -> asdu.type() == type)
                .map(Asdu::cause)
                .toList();
    }

    private void collect() {
        channel.runPendingTasks();
        var replies = new ArrayList<Frame>();
        for (ByteBuf bytes = channel.readOutbound(); bytes != null; bytes = channel.readOutbound()) {
            var frame = Frame.decode(bytes.nioBuffer()).orElseThrow();
            frames.add(frame);
            if (frame instanceof Information(int number, int _, Asdu _)) {
                assertThat(number).isEqualTo(received);
                received = (received + 1) % Frame.NUMBERS;
            }
            if (frame == Control.TEST_ACT && answersProbes) {
                replies.add(Control.TEST_CON);
            }
        }
        if (acknowledges && received != lastAcknowledged) {
            lastAcknowledged = received;
            replies.addFirst(new Frame.Supervisory(received));
        }
        if (lagMillis == 0) {
            replies.forEach(this::send);
            return;
        }
        replies.forEach(reply -> lagging.add(new Lagging(nowMillis() + lagMillis, reply)));
        while (!lagging.isEmpty() && lagging.element().atMillis() <= nowMillis()) {
            Frame reply = lagging.remove().reply();
            if (reply instanceof Frame.Supervisory(int number)) {
                lateAcknowledged = number;
            }
            send(reply);
        }
    }

    @Override
    public long nowMillis() {
        return plant.nowMillis;
    }

    @Override
    public long wallMicros() {
        return 1_800_000_000_000_000L + nowMillis() * 1000;
    }

    @Override
    public Duration leap() {
        return leap;
    }
}
