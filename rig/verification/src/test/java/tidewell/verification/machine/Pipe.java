package tidewell.verification.machine;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import tidewell.verification.world.Timeline;
import tidewell.verification.world.Weather;

/** One direction of a TCP connection. It keeps order, and what the network loses comes late, or never once it is broken. */
public final class Pipe {
    private static final long RESEND_MICROS = 200_000;

    private record Packet(long dueMicros, Runnable arrival) {}

    private final Timeline timeline;
    private final Supplier<Weather> weather;
    private final BooleanSupplier passable;
    private final Queue<Packet> packets = new ArrayDeque<>();
    private boolean moving;
    private boolean broken;

    public Pipe(Timeline timeline, Supplier<Weather> weather, BooleanSupplier passable) {
        this.timeline = timeline;
        this.weather = weather;
        this.passable = passable;
    }

    public void send(long sentMicros, Runnable arrival) {
        if (broken) {
            return;
        }
        Weather now = weather.get();
        long wayMicros = timeline.random().nextLong(now.leastMicros(), now.mostMicros());
        packets.add(new Packet(sentMicros + wayMicros + (timeline.chance(now.loss()) ? RESEND_MICROS : 0), arrival));
        if (!moving) {
            moving = true;
            timeline.at(packets.element().dueMicros(), this::move);
        }
    }

    public void breakOff() {
        broken = true;
        packets.clear();
    }

    private void move() {
        boolean open = passable.getAsBoolean();
        while (open && !packets.isEmpty() && packets.element().dueMicros() <= timeline.nowMicros()) {
            packets.remove().arrival().run();
        }
        moving = !packets.isEmpty();
        if (moving) {
            timeline.at(open ? packets.element().dueMicros() : timeline.nowMicros() + RESEND_MICROS, this::move);
        }
    }
}
