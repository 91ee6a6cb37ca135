package tidewell.iec104;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.Consumer;
import tidewell.iec104.Frame.Control;
import tidewell.iec104.Frame.Information;
import tidewell.iec104.Frame.Supervisory;
import tidewell.protocol.Clock;

/** The transport of one connection: starting and stopping, frame numbers, the k and w windows, and the timers. */
final class Link {
    /** The standard's k: frames sent and not yet acknowledged. */
    static final int MAX_UNACKNOWLEDGED = 12;

    /** The standard's w: frames received before they must be acknowledged. */
    static final int ACKNOWLEDGE_AFTER = 8;

    /** The standard's t1. It stays at its default, because a master may hold back acknowledgements for 10 s. */
    static final long ACKNOWLEDGEMENT_TIMEOUT_MILLIS = 15_000;

    /** The standard's t2. */
    static final long ACKNOWLEDGE_WITHIN_MILLIS = 500;

    /** In place of t3. A test frame is answered at once, so it finds a dead link long before t1 would. */
    static final long PROBE_GAP_MILLIS = 250;

    static final long STANDBY_PROBE_GAP_MILLIS = 1_000;
    static final long PROBE_TIMEOUT_MILLIS = 2_000;

    /** Enough for an interrogation of the most pools that a cluster can have. */
    static final int MAX_QUEUED = 50_000;

    private enum Phase {
        STOPPED,
        STARTED,
        /** It has been asked to stop, and confirms once all its frames are acknowledged. */
        STOPPING
    }

    private final Clock clock;
    private final Consumer<Frame> out;
    private final Queue<Asdu> urgent = new ArrayDeque<>();
    private final Queue<Asdu> routine = new ArrayDeque<>();
    private final Deque<Long> unacknowledgedSinceMillis = new ArrayDeque<>();
    private Phase phase = Phase.STOPPED;
    private int nextToSend;
    private int nextToReceive;
    private int owed;
    private long owedSinceMillis;
    private boolean probing;
    private long probedMillis;
    private OptionalLong provenMillis = OptionalLong.empty();

    Link(Clock clock, Consumer<Frame> out) {
        this.clock = clock;
        this.out = out;
        probedMillis = clock.nowMillis();
    }

    boolean started() {
        return phase == Phase.STARTED;
    }

    boolean backedUp() {
        return !routine.isEmpty();
    }

    /**
     * Whatever is read from now on was sent after this time, on this process's clock: it follows the master's answer to
     * a frame that left here then. No pause of this process and no delay on the way can make that untrue. Connecting
     * and STARTDT prove nothing, since a master may send a setpoint behind them without waiting for an answer.
     */
    OptionalLong provenMillis() {
        return provenMillis;
    }

    /** Returns the ASDU that the frame carries, if any. */
    Optional<Asdu> receive(Frame frame) {
        switch (frame) {
            case Control control -> control(control);
            case Supervisory _
            when phase == Phase.STOPPED ->
                throw new Violation("an acknowledgement came while data transfer was stopped");
            case Supervisory(int acknowledged) -> acknowledged(acknowledged);
            case Information(int number, int acknowledged, Asdu asdu) -> {
                count(number);
                acknowledged(acknowledged);
                return Optional.of(asdu);
            }
        }
        return Optional.empty();
    }

    void send(Asdu asdu) {
        enqueue(routine, asdu);
    }

    /** Goes ahead of any measurements that wait for the window. */
    void sendFirst(Asdu asdu) {
        enqueue(urgent, asdu);
    }

    void tick() {
        long now = clock.nowMillis();
        Long oldest = unacknowledgedSinceMillis.peek();
        if (oldest != null && now - oldest > ACKNOWLEDGEMENT_TIMEOUT_MILLIS) {
            throw new Violation("a frame was not acknowledged within " + ACKNOWLEDGEMENT_TIMEOUT_MILLIS + " ms");
        }
        if (probing && now - probedMillis > PROBE_TIMEOUT_MILLIS) {
            throw new Violation("a test frame was not answered within " + PROBE_TIMEOUT_MILLIS + " ms");
        }
        if (now - probedMillis >= (started() ? PROBE_GAP_MILLIS : STANDBY_PROBE_GAP_MILLIS)) {
            probe();
        }
        if (now - owedSinceMillis >= ACKNOWLEDGE_WITHIN_MILLIS) {
            acknowledge();
        }
    }

    private void probe() {
        if (!probing) {
            probing = true;
            probedMillis = clock.nowMillis();
            out.accept(Control.TEST_ACT);
        }
    }

    private void control(Control control) {
        switch (control) {
            case START_ACT -> {
                // A master that waits for the confirmation has then answered a test frame before its first setpoint.
                probe();
                phase = Phase.STARTED;
                out.accept(Control.START_CON);
            }
            case STOP_ACT -> {
                phase = Phase.STOPPING;
                urgent.clear();
                routine.clear();
                acknowledge();
                advance();
            }
            case TEST_ACT -> out.accept(Control.TEST_CON);
            case TEST_CON -> {
                if (probing) {
                    provenMillis = OptionalLong.of(probedMillis);
                }
                probing = false;
            }
            case START_CON, STOP_CON ->
                throw new Violation("the master sent " + control + ", which only a station may");
        }
    }

    private void count(int number) {
        if (!started()) {
            throw new Violation("data came before STARTDT, or after STOPDT");
        }
        if (number != nextToReceive) {
            throw new Violation("frame " + number + " came in place of frame " + nextToReceive);
        }
        nextToReceive = (nextToReceive + 1) % Frame.NUMBERS;
        if (owed++ == 0) {
            owedSinceMillis = clock.nowMillis();
        }
        if (owed >= ACKNOWLEDGE_AFTER) {
            acknowledge();
        }
    }

    private void acknowledged(int nextExpected) {
        int open = Math.floorMod(nextToSend - nextExpected, Frame.NUMBERS);
        if (open > unacknowledgedSinceMillis.size()) {
            throw new Violation("the master expects frame " + nextExpected + ", and the next is " + nextToSend);
        }
        while (unacknowledgedSinceMillis.size() > open) {
            unacknowledgedSinceMillis.remove();
        }
        advance();
    }

    private void acknowledge() {
        if (owed > 0) {
            owed = 0;
            out.accept(new Supervisory(nextToReceive));
        }
    }

    private void enqueue(Queue<Asdu> queue, Asdu asdu) {
        if (urgent.size() + routine.size() >= MAX_QUEUED) {
            throw new Violation(MAX_QUEUED + " messages wait for the master to acknowledge earlier ones");
        }
        if (started()) {
            queue.add(asdu);
            advance();
        }
    }

    private void advance() {
        while (unacknowledgedSinceMillis.size() < MAX_UNACKNOWLEDGED && !(urgent.isEmpty() && routine.isEmpty())) {
            var frame = new Information(nextToSend, nextToReceive, (urgent.isEmpty() ? routine : urgent).remove());
            nextToSend = (nextToSend + 1) % Frame.NUMBERS;
            unacknowledgedSinceMillis.add(clock.nowMillis());
            owed = 0;
            out.accept(frame);
        }
        if (phase == Phase.STOPPING && unacknowledgedSinceMillis.isEmpty()) {
            phase = Phase.STOPPED;
            out.accept(Control.STOP_CON);
        }
    }
}
