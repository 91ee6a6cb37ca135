package tidewell.verification.node;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import tidewell.protocol.unit.Admission;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.Commands;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Reports;
import tidewell.verification.world.Timeline;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;

/** A maker's cloud, as one pool sees it. It batches its units' reports, and passes their commands on unchanged. */
final class Cloud implements Links.Client {
    private static final long BATCH_MILLIS = 250;

    private record Batch(Reports.Builder reports, List<Integer> holders) {}

    final Line line = new Line();
    final Links links;
    private final Town town;
    private final Timeline timeline;
    private final Books books;
    private final String maker;
    /** With the bucket that each last reported in. */
    private final Map<Service, Reports> members = new LinkedHashMap<>();

    private final List<Reports> waiting = new ArrayList<>();
    private final Map<Integer, String> unitBySlot = new HashMap<>();

    Cloud(Town town, String maker, Books books) {
        this.town = town;
        this.maker = maker;
        this.books = books;
        timeline = town.timeline;
        links = new Links(town, books, line, this);
        timeline.every(BATCH_MILLIS, this::flush);
    }

    void join(Service unit) {
        members.put(unit, Reports.getDefaultInstance());
    }

    void leave(Service unit) {
        members.remove(unit);
    }

    void relay(Service unit, Reports reports) {
        members.replace(unit, reports);
        if (unit.home.line.heard) {
            unit.home.line.weather.carry(timeline, timeline.nowMicros(), () -> waiting.add(reports));
        }
    }

    private void flush() {
        var batches = new TreeMap<Integer, Batch>();
        var holders = new TreeSet<Integer>();
        members.forEach((unit, last) -> {
            holders.addAll(unit.holders());
            if (last.hasSlotsVersion()) {
                batches.putIfAbsent(
                        last.getShard(),
                        new Batch(last.toBuilder().clearReports().setCloud(maker), unit.holders()));
            }
        });
        if (members.isEmpty()) {
            links.hangUp();
        } else {
            links.keep(
                    holders,
                    members.keySet().stream().anyMatch(unit -> unit.holders().isEmpty()));
        }
        for (Reports reports : waiting) {
            Batch batch = batches.get(reports.getShard());
            if (batch != null) {
                batch.reports()
                        .addAllReports(reports.getReportsList())
                        .setSlotsVersion(Math.min(batch.reports().getSlotsVersion(), reports.getSlotsVersion()));
            }
        }
        waiting.clear();
        batches.values()
                .forEach(batch -> batch.holders()
                        .forEach(node -> links.publish(node, batch.reports().build())));
    }

    @Override
    public Identity identity() {
        return new Identity(Role.MAKER, maker, Set.of());
    }

    @Override
    public Hello hello() {
        return Hello.newBuilder()
                .addAllUnits(
                        members.keySet().stream().map(unit -> unit.home.name).toList())
                .build();
    }

    @Override
    public void sent(Commands commands) {
        for (Command command : commands.getCommandsList()) {
            String unit = unitBySlot.get(command.getSlot());
            if (unit != null) {
                new CommandChecker(town.home(unit), books)
                        .sent(commands.toBuilder()
                                .clearCommands()
                                .addCommands(command)
                                .build());
            }
        }
    }

    @Override
    public void receive(int node, Downlink message) {
        message.getWelcome().getUnitsList().stream()
                .filter(Admission::hasSlot)
                .forEach(admission -> unitBySlot.put(admission.getSlot(), admission.getUnit()));
        for (Service unit : List.copyOf(members.keySet())) {
            if (message.hasWelcome()) {
                unit.receive(node, message);
            } else if (unit.home.line.hears) {
                unit.home.line.weather.carry(timeline, timeline.nowMicros(), () -> {
                    if (members.containsKey(unit)) {
                        unit.receive(node, message);
                    }
                });
            }
        }
    }
}
