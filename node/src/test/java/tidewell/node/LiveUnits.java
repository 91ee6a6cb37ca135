package tidewell.node;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongToIntFunction;
import java.util.function.Predicate;
import tidewell.agent.DirectUnit;
import tidewell.agent.Inverter;
import tidewell.agent.MemoryJournal;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Report;

/** One pool's units, with real agents and batteries that do as they are told. They share a link to each node. */
final class LiveUnits {
    private static final long TICK_NANOS = 20_000_000;
    private static final long REPORT_MILLIS = 500;

    private final String topic;
    private final List<Integer> ports;
    private final long startNanos = System.nanoTime();
    private final Map<String, Site> sites = new TreeMap<>();
    private final Map<Integer, StockClient> links = new HashMap<>();
    private final Thread thread;
    private volatile boolean closed;
    private volatile boolean silent;
    private volatile LongToIntFunction houseWattsByMillis = _ -> 0;

    private interface Use {
        void run() throws Exception;
    }

    private final class Site implements Inverter {
        final String name;
        final MemoryJournal journal = new MemoryJournal(10_000);
        DirectUnit unit;
        int watts;
        double joules;
        long steeredMillis;

        Site(String name) {
            this.name = name;
            unit = boot();
        }

        DirectUnit boot() {
            return new DirectUnit(name, this, journal, LiveUnits.this::nowMillis);
        }

        @Override
        public void steer(int setpointWatts) {
            joules = deliveredJoules();
            steeredMillis = nowMillis();
            watts = setpointWatts;
        }

        @Override
        public int revertMillis() {
            return 0;
        }

        @Override
        public double deliveredJoules() {
            return joules + watts * (nowMillis() - steeredMillis) / 1e3;
        }

        @Override
        public void read(Report.Builder report) {
            report.setDeliveredW(watts)
                    .setBaselineW(houseWatts())
                    .setChargePct(50)
                    .setDischargeLimitW(5_000)
                    .setChargeLimitW(5_000);
        }
    }

    LiveUnits(String pool, List<Integer> ports) {
        this.topic = "tidewell/v1/" + pool + "/";
        this.ports = ports;
        thread = Thread.ofPlatform().daemon().start(this::run);
    }

    synchronized void add(String name) {
        sites.computeIfAbsent(name, Site::new);
    }

    /** All boot anew, with their journals. */
    synchronized void work() {
        stop();
        sites.values().forEach(site -> site.unit = site.boot());
        silent = false;
    }

    /** They close their records, and take no more commands. */
    synchronized void stop() {
        sites.values().forEach(site -> site.unit.stop());
    }

    /** They stop, and keep the records that they have until they work again. */
    synchronized void fallSilent() {
        silent = true;
        stop();
    }

    /** Nothing comes or goes meanwhile, and the agents run on. */
    void cutOff(boolean isCutOff) {
        silent = isCutOff;
    }

    /** What each battery does for its house, by the time since the start. */
    void houses(LongToIntFunction wattsByMillis) {
        houseWattsByMillis = wattsByMillis;
    }

    private int houseWatts() {
        return houseWattsByMillis.applyAsInt(nowMillis());
    }

    synchronized int totalWatts() {
        return sites.values().stream()
                .mapToInt(site -> site.watts + houseWatts())
                .sum();
    }

    synchronized boolean anyDelivers() {
        return sites.values().stream().anyMatch(site -> site.watts != 0);
    }

    /** Of the wanted units that have any. */
    synchronized Map<String, List<DeliveryRecord>> records(Predicate<String> wanted) {
        var held = new TreeMap<String, List<DeliveryRecord>>();
        sites.values().stream()
                .filter(site ->
                        wanted.test(site.name) && !site.journal.records().isEmpty())
                .forEach(site -> held.put(site.name, List.copyOf(site.journal.records())));
        return held;
    }

    private long nowMillis() {
        return (System.nanoTime() - startNanos) / 1_000_000;
    }

    private void run() {
        for (long dueMillis = 0; !closed; LockSupport.parkNanos(TICK_NANOS)) {
            boolean due = nowMillis() >= dueMillis;
            dueMillis = due ? nowMillis() + REPORT_MILLIS : dueMillis;
            List<Integer> fresh = due && !silent ? dial() : List.of();
            tick(due, fresh);
        }
        links.values().forEach(StockClient::close);
    }

    /** Returns the ports of the new links. */
    private List<Integer> dial() {
        links.values().removeIf(link -> !link.mqtt.getState().isConnected());
        var fresh = new ArrayList<Integer>();
        for (int port : ports) {
            if (!links.containsKey(port)) {
                ifLinked(() -> {
                    links.put(port, new StockClient(port));
                    fresh.add(port);
                });
            }
        }
        return fresh;
    }

    private synchronized void tick(boolean due, List<Integer> fresh) {
        links.values()
                .forEach(link -> ifLinked(() -> {
                    for (Downlink message : link.received()) {
                        sites.values().stream().filter(_ -> !silent).forEach(site -> site.unit.receive(message));
                    }
                }));
        for (Site site : sites.values()) {
            site.unit.tick();
            if (due && !silent) {
                speak(site.unit, fresh);
            }
        }
    }

    private void speak(DirectUnit unit, List<Integer> fresh) {
        List<String> holders = unit.holders();
        var reports = unit.report();
        links.forEach((port, link) -> ifLinked(() -> {
            if (holders.isEmpty() || fresh.contains(port)) {
                link.publish(topic + "hello", unit.hello());
            }
            if (holders.contains("127.0.0.1:" + port)) {
                reports.ifPresent(report -> link.publish(topic + "reports", report));
            }
        }));
    }

    private static void ifLinked(Use use) {
        try {
            use.run();
        } catch (Exception _) {
            // The node is down, or has closed the link. It is dialled again.
        }
    }

    void close() throws InterruptedException {
        closed = true;
        thread.join();
    }
}
