package tidewell.gateway;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tidewell.gateway.api.Api;
import tidewell.gateway.api.Api.Answer;
import tidewell.gateway.api.Api.Order;
import tidewell.gateway.api.MakerFile;

/** Decides which request is made next, as the {@link Throttle} allows. Each kind of request keeps its share of the rate. */
final class Requests {
    /** Beyond one for each battery. An API whose pages do not end is not followed for ever. */
    private static final int SPARE_PAGES = 100;

    /** Retries may wait out their whole time, so they get only this part of the requests in flight. */
    private static final int RETRIES_PART = 4;

    /** What a lane does not use goes to the others. Of two that are level, the first goes first. */
    private enum Lane {
        RELEASES(4),
        READINGS(2),
        LOADS(2),
        RELEASES_AGAIN(1),
        READINGS_AGAIN(1);

        final int shares;

        Lane(int shares) {
            this.shares = shares;
        }

        boolean reads() {
            return this == READINGS || this == READINGS_AGAIN;
        }

        boolean retries() {
            return this == RELEASES_AGAIN || this == READINGS_AGAIN;
        }
    }

    /** The batteries that have a write due in one lane, by the size of batch that they may go in. The longest untried is first. */
    private static final class Writes {
        private static final Comparator<Orders> LONGEST_UNTRIED = Comparator.comparingLong(Orders::triedMillis);

        final Map<Integer, Queue<Orders>> byLimit = new TreeMap<>(Comparator.reverseOrder());

        void add(Orders battery) {
            byLimit.computeIfAbsent(battery.batchLimit(), _ -> new PriorityQueue<>(LONGEST_UNTRIED))
                    .add(battery);
        }

        List<Orders> take(int most, int mostFailing) {
            Queue<Orders> group = byLimit.values().stream()
                    .min(Comparator.comparing(Queue::element, LONGEST_UNTRIED))
                    .orElseThrow();
            int limit = group.element().batchLimit();
            var batch = new ArrayList<Orders>();
            while (!group.isEmpty()
                    && batch.size() < Math.min(most, limit == Orders.FAILS_ALONE ? mostFailing : limit)) {
                batch.add(group.remove());
            }
            byLimit.values().removeIf(Queue::isEmpty);
            return batch;
        }
    }

    private final MakerFile maker;
    private final Api api;
    private final Map<String, Orders> batteries;
    private final ObjLongConsumer<Api.Reading> readings;
    private final LongSupplier clockMillis;
    private final RandomGenerator chance;
    private final Consumer<String> complaints;
    private final Throttle throttle;

    /** Those with no request in flight. */
    private final Queue<Sweep> sweeps = new PriorityQueue<>(Comparator.comparingLong(Sweep::dueMillis));

    private final Queue<Sweep> failingSweeps = new PriorityQueue<>(Comparator.comparingLong(Sweep::dueMillis));

    /** Each request moves its lane on by the inverse of its shares, and the lane that is furthest behind goes next. */
    private final Map<Lane, Double> turns = new EnumMap<>(Lane.class);

    private double turn;
    private int retriesInFlight;

    /** How many batteries that have failed alone go together. It doubles while they succeed, as after an outage of writes. */
    private int failingBatch = 1;

    private boolean readLast;
    private long readyMillis;
    private long heardMillis = Long.MIN_VALUE / 2;

    /** @param readings is given each with the time of its request */
    Requests(
            MakerFile maker,
            Map<String, Orders> batteries,
            ObjLongConsumer<Api.Reading> readings,
            LongSupplier clockMillis,
            Gateway.Parts parts) {
        this.maker = maker;
        this.batteries = batteries;
        this.readings = readings;
        this.clockMillis = clockMillis;
        api = parts.api();
        chance = parts.chance();
        complaints = parts.complaints();
        readyMillis = clockMillis.getAsLong();
        throttle = new Throttle(maker, parts.journal(), readyMillis);
        if (maker.read().polls()) {
            (maker.read().readsEachAlone() ? batteries.keySet() : List.of(""))
                    .forEach(id ->
                            sweeps.add(new Sweep(id, maker, batteries.size() + SPARE_PAGES, readyMillis, complaints)));
        }
    }

    /** Whether a load that is taken now can be expected to be written in time. */
    boolean takesLoads(long nowMillis) {
        return throttle.isOpenBy(nowMillis + maker.waitMillis()) && nowMillis - readyMillis < maker.waitMillis();
    }

    /** Whether the API has lately given readings. */
    boolean isHeard(long nowMillis) {
        return !maker.read().polls() || nowMillis - heardMillis <= maker.freshMillis();
    }

    void send() {
        long nowMillis = clockMillis.getAsLong();
        var writes = new EnumMap<Lane, Writes>(Lane.class);
        for (Orders battery : batteries.values()) {
            Order due = battery.due(nowMillis);
            if (due != null) {
                Lane lane = !due.isRelease() ? Lane.LOADS : battery.isRetry(due) ? Lane.RELEASES_AGAIN : Lane.RELEASES;
                writes.computeIfAbsent(lane, _ -> new Writes()).add(battery);
            }
        }
        if (!api.isReady()) {
            return;
        }
        readyMillis = nowMillis;
        while (throttle.allows(nowMillis)) {
            Lane lane = nextLane(writes, nowMillis);
            if (lane == null) {
                return;
            }
            turn = turnOf(lane);
            turns.put(lane, turn + 1.0 / lane.shares);
            retriesInFlight += lane.retries() ? 1 : 0;
            readLast = lane.reads();
            if (lane.reads()) {
                read(lane, nowMillis);
            } else {
                int most = (lane == Lane.LOADS ? maker.set() : maker.release()).batch();
                write(lane, Objects.requireNonNull(writes.get(lane)).take(most, failingBatch), nowMillis);
                writes.values().removeIf(left -> left.byLimit.isEmpty());
            }
        }
    }

    /** In an outage readings and writes take turns, since only one of the two may be back. */
    private @Nullable Lane nextLane(Map<Lane, Writes> writes, long nowMillis) {
        boolean mayRetry = retriesInFlight < Math.ceilDiv(maker.settings().requestsAtOnce(), RETRIES_PART);
        Lane next = null;
        double nextTurn = Double.POSITIVE_INFINITY;
        for (Lane lane : Lane.values()) {
            boolean due = lane.reads()
                    ? !sweepsOf(lane).isEmpty() && sweepsOf(lane).element().dueMillis() <= nowMillis
                    : writes.containsKey(lane);
            // No two lanes are more than one turn apart.
            double laneTurn = turnOf(lane) - (throttle.isOut() && lane.reads() != readLast ? 2 : 0);
            if (due && (mayRetry || !lane.retries()) && laneTurn < nextTurn) {
                next = lane;
                nextTurn = laneTurn;
            }
        }
        return next;
    }

    /** A lane that has had nothing to send saves nothing up. */
    private double turnOf(Lane lane) {
        return Math.max(turn, turns.getOrDefault(lane, 0.0));
    }

    private Queue<Sweep> sweepsOf(Lane lane) {
        return lane.retries() ? failingSweeps : sweeps;
    }

    private void write(Lane lane, List<Orders> batch, long nowMillis) {
        var orders = new ArrayList<Order>();
        long sendByMillis = Long.MAX_VALUE;
        boolean failing = true;
        for (Orders battery : batch) {
            Order order = Objects.requireNonNull(battery.due(nowMillis));
            failing &= battery.isFailing(order);
            battery.sent(order, nowMillis);
            orders.add(order);
            sendByMillis = order.isRelease() ? sendByMillis : Math.min(sendByMillis, battery.sendByMillis());
        }
        String what = lane == Lane.LOADS ? "a setpoint" : "a release";
        boolean failedAlone = batch.getFirst().batchLimit() == Orders.FAILS_ALONE;
        var request = new Throttle.Request(nowMillis, false, batch.size() == 1, failing);
        throttle.sent();
        api.write(orders, sendByMillis, answer -> {
            long answeredMillis = answered(lane, request, answer, what);
            batch.forEach(battery -> battery.answered(answer, batch.size(), throttle.isOut(), answeredMillis));
            if (failedAlone && !(answer instanceof Answer.Wait)) {
                failingBatch = answer instanceof Answer.Done ? Math.max(failingBatch, 2 * batch.size()) : 1;
            }
            if (answer instanceof Answer.Done done && !done.failedIds().isEmpty()) {
                complaints.accept("the API did not take " + what + " for some batteries of a batch");
            }
        });
    }

    private void read(Lane lane, long nowMillis) {
        Sweep sweep = take(sweepsOf(lane), nowMillis);
        Api.Page page = sweep.next(nowMillis);
        boolean alone = maker.read().readsEachAlone();
        var request = new Throttle.Request(nowMillis, true, alone, sweep.isFailing());
        throttle.sent();
        api.read(page, answer -> {
            long answeredMillis = answered(lane, request, answer, "a reading");
            if (answer instanceof Answer.Done done) {
                done.readings().forEach(reading -> readings.accept(reading, nowMillis));
                heardMillis = Math.max(heardMillis, nowMillis);
            }
            sweep.answered(answer, answeredMillis);
            if (!alone || Objects.requireNonNull(batteries.get(page.id())).needsReadings()) {
                (sweep.isRetry() ? failingSweeps : sweeps).add(sweep);
            }
        });
    }

    /** Neighbours in the table often fail together, so an outage is tried with any battery. */
    private Sweep take(Queue<Sweep> waiting, long nowMillis) {
        if (!throttle.isOut()) {
            return waiting.remove();
        }
        List<Sweep> due =
                waiting.stream().filter(sweep -> sweep.dueMillis() <= nowMillis).toList();
        Sweep sweep = due.get(chance.nextInt(due.size()));
        waiting.remove(sweep);
        return sweep;
    }

    private long answered(Lane lane, Throttle.Request request, Answer answer, String what) {
        String cause = switch (answer) {
            case Answer.Done _ -> "";
            case Answer.Wait waiting -> waiting.cause();
            case Answer.Refused refused -> refused.cause();
            case Answer.Failed failed -> failed.cause();
        };
        if (!cause.isEmpty()) {
            complaints.accept("the API was asked for " + what + ": " + cause);
        }
        long nowMillis = clockMillis.getAsLong();
        retriesInFlight -= lane.retries() ? 1 : 0;
        if (throttle.answered(request, answer, nowMillis)) {
            batteries.values().forEach(Orders::hurry);
            hurry(sweeps, nowMillis);
            hurry(failingSweeps, nowMillis);
        }
        return nowMillis;
    }

    private static void hurry(Queue<Sweep> waiting, long nowMillis) {
        List<Sweep> all = List.copyOf(waiting);
        waiting.clear();
        all.forEach(sweep -> sweep.hurry(nowMillis));
        waiting.addAll(all);
    }
}
