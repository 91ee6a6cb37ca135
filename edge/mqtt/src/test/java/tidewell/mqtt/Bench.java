package tidewell.mqtt;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import tidewell.protocol.unit.Hello;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;

/** One unit's connection in virtual time. Its packets are spelled out in hex, so that no codec can hide a fault. */
final class Bench implements Host, Inlet {
    static final String REPORTS = text("tidewell/v1/p1/reports");
    static final String PINGREQ = "c000";

    final EmbeddedChannel channel = new EmbeddedChannel();
    final List<String> complaints = new ArrayList<>();
    final List<Outlet> outlets = new ArrayList<>();
    final List<String> heard = new ArrayList<>();
    Identity identity = new Identity(Role.UNIT, "u1", Set.of());
    int roundMillis;
    private long nowMillis = -5_000;

    Bench() {
        this(bench -> new Server(bench, bench::nowMillis));
    }

    Bench(Function<Bench, Server> server) {
        channel.freezeTime();
        server.apply(this).attach(channel);
        channel.pipeline().fireChannelActive();
    }

    /** Connected, with a keep-alive of 10 s. */
    static Bench connected(String properties) {
        var bench = new Bench();
        bench.send(connect("02", properties, ""));
        bench.received();
        return bench;
    }

    static String connect(String flags, String properties, String will) {
        return packet("10", text("MQTT") + "05" + flags + "000a" + counted(properties) + text("u1") + will);
    }

    static String packet(String firstByte, String body) {
        return firstByte + counted(body);
    }

    static String text(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        return "%04x".formatted(bytes.length) + HexFormat.of().formatHex(bytes);
    }

    private static String counted(String hex) {
        var length = new ByteArrayOutputStream();
        int left = hex.length() / 2;
        for (; left >= 128; left /= 128) {
            length.write(left % 128 + 128);
        }
        length.write(left);
        return HexFormat.of().formatHex(length.toByteArray()) + hex;
    }

    void send(String hex) {
        if (channel.isOpen()) {
            channel.writeInbound(Unpooled.wrappedBuffer(HexFormat.of().parseHex(hex)));
        }
    }

    /** The packets since the last call. */
    List<String> received() {
        channel.runPendingTasks();
        var packets = new ArrayList<String>();
        for (ByteBuf packet = channel.readOutbound(); packet != null; packet = channel.readOutbound()) {
            packets.add(ByteBufUtil.hexDump(packet));
            packet.release();
        }
        return packets;
    }

    long nowMillis() {
        return nowMillis;
    }

    void run(long millis) {
        for (long passed = 0; passed < millis; passed += 10) {
            stall(10);
        }
    }

    /** Time jumps, and the timers run before the socket is read. */
    void stall(long millis) {
        nowMillis += millis;
        channel.advanceTimeBy(millis, TimeUnit.MILLISECONDS);
        channel.runPendingTasks();
    }

    @Override
    public Optional<Identity> identify(Channel connection) {
        return Optional.of(identity);
    }

    @Override
    public boolean has(String pool) {
        return pool.equals("p1");
    }

    @Override
    public int roundMillis() {
        return roundMillis;
    }

    @Override
    public Inlet open(Outlet outlet) {
        outlets.add(outlet);
        return this;
    }

    @Override
    public void rejected(Channel connection, String reason) {
        complaints.add(reason);
    }

    @Override
    public void hello(ByteString payload) {
        heard.add("hello " + assertDoesNotThrow(() -> Hello.parseFrom(payload)).getUnitsList());
    }

    @Override
    public void reports(ByteString payload, long readMillis) {
        heard.add(HexFormat.of().formatHex(payload.toByteArray()));
    }

    @Override
    public void closed() {
        heard.add("closed");
    }
}
