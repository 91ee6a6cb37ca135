package tidewell.verification.node;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import tidewell.agent.DirectUnit;
import tidewell.agent.StandbyLinks;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Reports;
import tidewell.verification.machine.Network;

/** The production agent for one pool, from one boot to the next, and the links that it keeps by the rules of joining. */
final class Service {
    private static final long HELLO_GAP_MILLIS = 1_000;
    private static final long LONELY_MILLIS = 5_000;

    private final Home home;
    private final Books books;
    private final DirectUnit unit;
    private final boolean serves;
    private final boolean savesData;
    private final LongSupplier clockMillis;
    private final CommandChecker commands;
    private final StandbyLinks<Integer> standby = new StandbyLinks<>();
    private final Map<Integer, UnitLine> lines = new TreeMap<>();
    private List<Integer> listed = List.of();
    private long helloMillis;
    private long linkedMillis;

    Service(Home home, Books books, Diary diary, boolean serves, LongSupplier clockMillis) {
        this.home = home;
        this.books = books;
        this.serves = serves;
        this.clockMillis = clockMillis;
        savesData = home.number % 4 == 1;
        commands = new CommandChecker(home, books);
        unit = serves
                ? new DirectUnit(home.name, home.battery, diary, clockMillis)
                : DirectUnit.handingIn(home.name, diary, clockMillis);
    }

    void tick() {
        unit.tick();
    }

    void stop() {
        unit.stop();
    }

    void hangUp() {
        lines.values().forEach(UnitLine::close);
    }

    void report() {
        if (!serves && unit.drained()) {
            hangUp();
            return;
        }
        List<Integer> holders = unit.holders().stream().map(Service::nodeAt).toList();
        link(holders);
        unit.report().ifPresent(reports -> {
            var posting = savesData
                    ? standby.post(reports, holders, clockMillis.getAsLong())
                    : new StandbyLinks.Posting<>(reports, holders);
            posting.links().forEach(node -> publish(node, posting.reports()));
        });
    }

    private void link(List<Integer> holders) {
        long nowMillis = clockMillis.getAsLong();
        if (holders.stream().map(lines::get).anyMatch(line -> line != null && line.isAnswered())) {
            linkedMillis = nowMillis;
        }
        boolean lonely = holders.isEmpty() || nowMillis - linkedMillis > LONELY_MILLIS;
        for (int node : new TreeSet<>(lines.keySet())) {
            UnitLine line = lines.get(node);
            if (line != null && (line.isClosed() || !(lonely || holders.contains(node)))) {
                line.close();
                lines.remove(node);
                standby.closed(node);
            }
        }
        holders.stream().filter(node -> !lines.containsKey(node)).forEach(this::greet);
        if (lonely && nowMillis >= helloMillis) {
            helloMillis = nowMillis + HELLO_GAP_MILLIS;
            var timeline = home.town.timeline;
            greet(listed.isEmpty() || timeline.chance(0.5) ? home.town.nodes.any() : timeline.anyOf(listed));
        }
    }

    private void greet(int node) {
        lines.computeIfAbsent(
                        node,
                        _ -> new UnitLine(home, books.name, node, commands::sent, message -> receive(node, message)))
                .hello(unit.hello());
    }

    private void publish(int node, Reports reports) {
        UnitLine line = lines.get(node);
        if (line != null) {
            line.reports(reports);
        }
    }

    private void receive(int node, Downlink message) {
        if (message.getWelcome().getShardsCount() > 0) {
            listed = message.getWelcome().getShardsList().stream()
                    .flatMap(bucket -> bucket.getAddressesList().stream())
                    .map(Service::nodeAt)
                    .toList();
        }
        commands.watch(message.getCommands(), () -> unit.receive(message));
        if (savesData) {
            standby.heard(node, message, clockMillis.getAsLong()).ifPresent(reports -> publish(node, reports));
        }
    }

    private static int nodeAt(String address) {
        return Integer.parseInt(address.substring(address.lastIndexOf(':') + 1)) - Network.MQTT_PORT;
    }
}
