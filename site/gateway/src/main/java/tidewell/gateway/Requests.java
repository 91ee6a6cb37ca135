package tidewell.gateway;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import tidewell.gateway.api.Api;
import tidewell.gateway.api.MakerFile;

/** Decides which request is made next, as the {@link Throttle} allows: releases first, and then loads and readings in turn. */
final class Requests {
    /** Beyond one for each battery. An API whose pages do not end is not followed for ever. */
    private static final int SPARE_PAGES = 100;

    /** The pages of all batteries, or the one of a single battery. */
    private static final class Sweep {
        Api.Page page;
        long dueMillis;
        long beganMillis;

        Sweep(String id, long dueMillis) {
            page = Api.Page.first(id);
            this.dueMillis = dueMillis;
        }
    }

    private final MakerFile maker;
    private final Api api;
    private final List<Orders> batteries;
    private final ObjLongConsumer<Api.Reading> readings;
    private final LongSupplier clockMillis;
    private final Consumer<String> complaints;
    private final Throttle throttle;

    /** Those with no request in flight. */
    private final Queue<Sweep> sweeps = new PriorityQueue<>(Comparator.comparingLong(sweep -> sweep.dueMillis));

    /** The batteries are gone through from here, so that all get their turn when requests are short. */
    private int first;

    private boolean readLast;
    private long readyMillis;
    private long heardMillis = Long.MIN_VALUE / 2;

    /** @param readings is given each with the time of its request */
    Requests(
            MakerFile maker,
            Api api,
            List<Orders> batteries,
            List<String> readIds,
            ObjLongConsumer<Api.Reading> readings,
            LongSupplier clockMillis,
            Consumer<String> complaints) {
        this.maker = maker;
        this.api = api;
        this.batteries = batteries;
        this.readings = readings;
        this.clockMillis = clockMillis;
        this.complaints = complaints;
        readyMillis = clockMillis.getAsLong();
        throttle = new Throttle(
                maker.settings().requestsPerMinute(), maker.settings().requestsAtOnce(), readyMillis);
        if (maker.read().readsEachAlone()) {
            readIds.forEach(id -> sweeps.add(new Sweep(id, readyMillis)));
        } else if (maker.read().polls()) {
            sweeps.add(new Sweep("", readyMillis));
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
        var releases = new ArrayDeque<Integer>();
        var loads = new ArrayDeque<Integer>();
        for (int i = 0; i < batteries.size(); i++) {
            int at = (first + i) % batteries.size();
            Api.Order due = batteries.get(at).due(nowMillis);
            if (due != null) {
                (due.isRelease() ? releases : loads).add(at);
            }
        }
        if (!api.isReady()) {
            return;
        }
        readyMillis = nowMillis;
        while (throttle.allows(nowMillis)) {
            boolean readIsDue = !sweeps.isEmpty() && sweeps.element().dueMillis <= nowMillis;
            if (!releases.isEmpty()) {
                write(releases, maker.release().batch(), nowMillis);
            } else if (readIsDue && (loads.isEmpty() || !readLast)) {
                read(sweeps.remove(), nowMillis);
                readLast = true;
            } else if (!loads.isEmpty()) {
                write(loads, maker.set().batch(), nowMillis);
                readLast = false;
            } else {
                return;
            }
        }
    }

    private void write(Queue<Integer> due, int batch, long nowMillis) {
        var sent = new ArrayList<Orders>();
        var orders = new ArrayList<Api.Order>();
        long sendByMillis = Long.MAX_VALUE;
        while (!due.isEmpty() && sent.size() < batch) {
            Orders battery = batteries.get(due.element());
            if (!sent.isEmpty() && (battery.goesAlone() || sent.getFirst().goesAlone())) {
                break;
            }
            first = (due.remove() + 1) % batteries.size();
            Api.Order order = Objects.requireNonNull(battery.due(nowMillis));
            battery.sent(order, nowMillis);
            sent.add(battery);
            orders.add(order);
            sendByMillis = order.isRelease() ? sendByMillis : Math.min(sendByMillis, battery.sendByMillis());
        }
        String what = orders.getFirst().isRelease() ? "a release" : "a setpoint";
        throttle.sent();
        api.write(orders, sendByMillis, answer -> {
            long answeredMillis = answered(answer, what);
            sent.forEach(battery -> battery.answered(answer, sent.size(), answeredMillis));
            if (answer instanceof Api.Answer.Done done && !done.failedIds().isEmpty()) {
                complaints.accept("the API did not take " + what + " for some batteries of a batch");
            }
        });
    }

    private void read(Sweep sweep, long nowMillis) {
        sweep.beganMillis = sweep.page.number() == 1 ? nowMillis : sweep.beganMillis;
        throttle.sent();
        api.read(sweep.page, answer -> {
            long answeredMillis = answered(answer, "a reading");
            Optional<Api.Page> next = Optional.empty();
            if (answer instanceof Api.Answer.Done done) {
                done.readings().forEach(reading -> readings.accept(reading, nowMillis));
                heardMillis = Math.max(heardMillis, nowMillis);
                next = done.next();
            } else if (!(answer instanceof Api.Answer.Refused)
                    && (sweep.page.number() > 1 || answer instanceof Api.Answer.Wait)) {
                next = Optional.of(sweep.page);
            }
            goOn(sweep, next, answeredMillis);
        });
    }

    private void goOn(Sweep sweep, Optional<Api.Page> next, long nowMillis) {
        boolean endless = next.filter(page -> page.number() > batteries.size() + SPARE_PAGES)
                .isPresent();
        if (endless) {
            complaints.accept("the API's pages do not end. Check read.next");
        }
        if (next.isPresent() && !endless) {
            sweep.page = next.get();
        } else {
            if (nowMillis - sweep.beganMillis > maker.freshMillis()) {
                complaints.accept(
                        "a round of readings took so long that some were overdue. Raise read.every_ms, or ask for larger pages");
            }
            sweep.page = Api.Page.first(sweep.page.id());
            sweep.dueMillis = sweep.beganMillis + maker.read().everyMillis();
        }
        sweeps.add(sweep);
    }

    private long answered(Api.Answer answer, String what) {
        String cause = switch (answer) {
            case Api.Answer.Done _ -> "";
            case Api.Answer.Wait waiting -> waiting.cause();
            case Api.Answer.Refused refused -> refused.cause();
            case Api.Answer.Failed failed -> failed.cause();
        };
        if (!cause.isEmpty()) {
            complaints.accept("the API was asked for " + what + ": " + cause);
        }
        long nowMillis = clockMillis.getAsLong();
        throttle.answered(answer, nowMillis);
        return nowMillis;
    }
}
