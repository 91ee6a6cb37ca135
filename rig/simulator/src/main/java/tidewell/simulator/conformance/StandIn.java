package tidewell.simulator.conformance;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidewell.protocol.Layout;
import tidewell.protocol.unit.Admission;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.Reports;
import tidewell.protocol.unit.Spread;

/** Three nodes, as one unit sees them. It admits the first unit that says Hello, and remembers its reports. */
final class StandIn {
    static final int NODES = 3;
    /** In bucket 1, which the first node does not hold, so an agent has to follow its Welcome. */
    static final int SLOT = 7;

    static final int BUCKET = SLOT % NODES;

    /** Far more than a whole test at the allowed rate, so only a flood reaches it. */
    private static final int MAX_HEARD = 100_000;

    private static final long POLL_MILLIS = 100;

    record Heard(int node, long atMillis, int bucket, long slotsVersion, Spread spread, Report report) {}

    private final List<Heard> heard = new ArrayList<>();
    private final Map<Integer, Consumer<Downlink>> downlinks = new HashMap<>();
    private List<String> addresses = List.of();
    private @Nullable String pool;
    private @Nullable String unit;
    private @Nullable String complaint;
    private int version = 1;

    static long nowMillis() {
        return System.nanoTime() / 1_000_000;
    }

    synchronized void listenAt(List<String> addresses) {
        this.addresses = addresses;
    }

    synchronized void hello(int node, String pool, Hello hello, Consumer<Downlink> downlink) {
        if (unit == null && hello.getUnitsCount() > 0) {
            this.pool = pool;
            unit = hello.getUnits(0);
        }
        var welcome = layout(version).welcome(0);
        for (String name : hello.getUnitsList()) {
            var admission = Admission.newBuilder().setUnit(name);
            boolean tested = name.equals(unit) && pool.equals(this.pool);
            welcome.addUnits(tested ? admission.setSlot(SLOT) : admission.setRefusal("one unit is tested at a time"));
        }
        if (pool.equals(this.pool)) {
            downlinks.put(node, downlink);
        }
        downlink.accept(Downlink.newBuilder().setWelcome(welcome).build());
        notifyAll();
    }

    synchronized void reports(int node, Reports reports, Consumer<Downlink> downlink) {
        for (Report report : reports.getReportsList()) {
            if (report.getSlot() != SLOT) {
                complain("it reported for slot " + report.getSlot() + ", but was given slot " + SLOT);
            } else if (heard.size() < MAX_HEARD) {
                downlinks.put(node, downlink);
                heard.add(new Heard(
                        node, nowMillis(), reports.getShard(), reports.getSlotsVersion(), reports.getSpread(), report));
            }
        }
        notifyAll();
    }

    synchronized void complain(String what) {
        if (complaint == null) {
            complaint = what;
        }
        notifyAll();
    }

    /** The first thing that a real node would have closed the connection for. */
    synchronized Optional<String> complaint() {
        return Optional.ofNullable(complaint);
    }

    synchronized Optional<String> unit() {
        return Optional.ofNullable(unit);
    }

    synchronized List<Heard> heard() {
        return List.copyOf(heard);
    }

    synchronized Heard last() {
        return heard.getLast();
    }

    synchronized List<Integer> holders() {
        return layout(version).holdersOf(BUCKET).stream()
                .map(Layout.Holder::node)
                .toList();
    }

    synchronized void send(int node, Downlink.Builder message) {
        downlinks.getOrDefault(node, _ -> {}).accept(message.build());
    }

    /** Sends the unit's slot in a newer layout with the same holders, and returns its version. */
    synchronized long admitAnew() {
        version += NODES;
        var admission = Admission.newBuilder().setUnit(unit().orElseThrow()).setSlot(SLOT);
        var message =
                Downlink.newBuilder().setWelcome(layout(version).welcome(0).addUnits(admission));
        holders().forEach(holder -> send(holder, message));
        return version;
    }

    /** Sends a newer layout with the same holders, which gives no slot. */
    synchronized void renumberLayout() {
        version += NODES;
        send(
                holders().getFirst(),
                Downlink.newBuilder().setWelcome(layout(version).welcome(0)));
    }

    /** Replaces one holder. The news is followed by the Welcome of a node that has yet to hear it. */
    synchronized void moveShards() {
        List<Integer> before = holders();
        version++;
        for (int told : List.of(version, version - 1)) {
            send(before.getLast(), Downlink.newBuilder().setWelcome(layout(told).welcome(0)));
        }
    }

    synchronized <T> Optional<T> await(long timeoutMillis, Supplier<Optional<T>> outcome) throws InterruptedException {
        long endMillis = nowMillis() + timeoutMillis;
        Optional<T> found = outcome.get();
        while (found.isEmpty() && nowMillis() < endMillis) {
            wait(POLL_MILLIS);
            found = outcome.get();
        }
        return found;
    }

    private Layout layout(int ofVersion) {
        var replicas = new ArrayList<>(IntStream.range(0, NODES)
                .mapToObj(node -> new Layout.Holder(node, addresses.get(node)))
                .toList());
        Collections.rotate(replicas, 1 - ofVersion);
        return new Layout(ofVersion, replicas);
    }
}
