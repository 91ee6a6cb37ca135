package tidewell.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tidewell.agent.Outcome;
import tidewell.common.FleetRow;
import tidewell.protocol.unit.Admission;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.Commands;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.Reports;
import tidewell.protocol.unit.ShardHolders;
import tidewell.protocol.unit.Welcome;
import tidewell.scenario.Event;
import tidewell.scenario.SimUnit;
import tidewell.scenario.UnitFault;
import tidewell.scenario.UnitSelector;

/** A fleet in one pool of one shard, commanded by hand, with everything that it says and does written down. */
final class Rig implements Network, History {
    static final String POOL = "p";
    static final UnitSelector ALL = new UnitSelector(List.of(), List.of(), List.of(), 1, 0);
    static final UnitSelector MAKER = new UnitSelector(List.of("m"), List.of(), List.of(), 1, 0);

    record Sent(double atSeconds, Reports message) {}

    record Handled(Arrival command, long handledMicros, Optional<Outcome> outcome) {}

    record Power(long atMicros, double deliveredWatts, double upWatts, double downWatts) {}

    final Fleet fleet;
    final List<Sent> sent = new ArrayList<>();
    final List<Handled> handled = new ArrayList<>();
    final List<DeliveryRecord> records = new ArrayList<>();
    final List<Power> power = new ArrayList<>();
    final List<String> sockets = new ArrayList<>();

    private long nowMicros;
    private long epoch;

    Rig(List<SimUnit> units, Event.OnUnits... events) {
        this(0, units, events);
    }

    Rig(long startMicros, List<SimUnit> units, Event.OnUnits... events) {
        nowMicros = startMicros;
        fleet = new Fleet(1, units, startMicros, this, this);
        var welcome = Welcome.newBuilder().addShards(ShardHolders.newBuilder().addAddresses("node"));
        for (int slot = 0; slot < units.size(); slot++) {
            welcome.addUnits(Admission.newBuilder()
                    .setUnit(units.get(slot).nameplate().unit())
                    .setSlot(slot));
        }
        fleet.receive(POOL, Downlink.newBuilder().setWelcome(welcome).build(), startMicros);
        fleet.schedule(List.of(events), startMicros);
    }

    /** One unit on a cloud, with one fault from 5 s to 15 s, run until 2 s. */
    static Rig with(UnitFault fault) {
        return new Rig(List.of(unit("u", FleetRow.Link.CLOUD)), event(ALL, fault)).until(2);
    }

    static Event.OnUnits event(UnitSelector units, UnitFault fault) {
        return new Event.OnUnits(5, fault.isInstant() ? 0 : 10, units, fault);
    }

    /** 5 kW out, 4 kW in and 10 kWh, with the default physics and no random silences. */
    static SimUnit unit(String name, FleetRow.Link link) {
        return new SimUnit(
                new FleetRow(name, POOL, "m", link, 5_000, 4_000, 10_000), 50, 60, 300, 100, 200, 1, 0, 0, 30);
    }

    Rig until(double seconds) {
        while (nowMicros < Timeline.micros(seconds)) {
            nowMicros += Timeline.MILLISECOND;
            fleet.advanceTo(nowMicros);
        }
        fleet.flushHistory();
        return this;
    }

    /** Sends the unit that reported last the next epoch, twice as its two holders would, with a 1.5 s fence. */
    Rig command(int watts, int holdMillis) {
        Report report = lastReport();
        var command = Command.newBuilder()
                .setSlot(report.getSlot())
                .setBootId(report.getBootId())
                .setApplyByMs(report.getClockMs() + 1_500)
                .setSetpointW(watts)
                .setHoldMs(holdMillis);
        var commands = Commands.newBuilder().setToken(1).setEpoch(++epoch).addCommands(command);
        Downlink message = Downlink.newBuilder().setCommands(commands).build();
        fleet.receive(POOL, message, nowMicros);
        fleet.receive(POOL, message, nowMicros);
        return this;
    }

    Report lastReport() {
        return reports(0, Double.MAX_VALUE).getLast();
    }

    List<Report> reports(double fromSeconds, double toSeconds) {
        return messages(fromSeconds, toSeconds).stream()
                .flatMap(message -> message.getReportsList().stream())
                .toList();
    }

    List<Reports> messages(double fromSeconds, double toSeconds) {
        return sent.stream()
                .filter(one -> one.atSeconds >= fromSeconds && one.atSeconds < toSeconds)
                .map(Sent::message)
                .toList();
    }

    Truth truth() {
        return fleet.truth(POOL, "u");
    }

    @Override
    public void send(Client from, String pool, Reports reports) {
        sent.add(new Sent((double) nowMicros / Timeline.SECOND, reports));
    }

    @Override
    public void disconnect(Client client) {
        sockets.add(client.name() + " closes at " + nowMicros / Timeline.SECOND);
    }

    @Override
    public void connect(Client client) {
        sockets.add(client.name() + " opens at " + nowMicros / Timeline.SECOND);
    }

    @Override
    public void power(long atMicros, String pool, double deliveredWatts, double upWatts, double downWatts) {
        power.add(new Power(atMicros, deliveredWatts, upWatts, downWatts));
    }

    @Override
    public void command(String pool, String unit, Arrival command, long handledMicros, Optional<Outcome> outcome) {
        handled.add(new Handled(command, handledMicros, outcome));
    }

    @Override
    public void record(String pool, String unit, DeliveryRecord record) {
        records.add(record);
    }
}
