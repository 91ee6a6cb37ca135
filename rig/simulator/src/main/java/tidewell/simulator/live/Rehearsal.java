package tidewell.simulator.live;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tidewell.protocol.unit.Admission;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.Commands;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.Reports;
import tidewell.protocol.unit.ShardHolders;
import tidewell.protocol.unit.Welcome;
import tidewell.scenario.SimUnit;
import tidewell.simulator.Client;
import tidewell.simulator.Fleet;
import tidewell.simulator.History;
import tidewell.simulator.Network;

/**
 * Steers copies of some units in virtual time, and throws the outcome away. A fleet that has only reported is compiled
 * for that alone, and its first commands would send it back to the interpreter just as the drill begins.
 */
final class Rehearsal implements Network {
    /** A smaller fleet keeps up even when it is interpreted. */
    private static final int WORTHWHILE_UNITS = 5_000;

    private static final int UNITS = 1_000;
    private static final int EPOCHS = 24;
    private static final long EPOCH_MICROS = 1_500_000;
    private static final int HOLD_MILLIS = 2_500;

    private final Map<String, Map<Integer, Report>> lastReports = new HashMap<>();

    private Rehearsal() {}

    /** In the background, while the real units link. */
    static void start(List<SimUnit> all) {
        if (all.size() >= WORTHWHILE_UNITS) {
            Thread.ofPlatform().name("rehearsal").daemon().start(() -> {
                try (var history = HistoryFiles.discarded()) {
                    run(all, history);
                }
            });
        }
    }

    static void run(List<SimUnit> all, History history) {
        int stride = Math.ceilDiv(all.size(), UNITS);
        List<SimUnit> units = IntStream.range(0, all.size() / stride)
                .mapToObj(i -> all.get(i * stride))
                .toList();
        var dispatcher = new Rehearsal();
        long startMicros = FleetQueue.nowMicros();
        var fleet = new Fleet(0, units, startMicros, dispatcher, history);
        welcomes(units)
                .forEach((pool, welcome) ->
                        send(fleet, pool, Downlink.newBuilder().setWelcome(welcome), startMicros));
        fleet.schedule(List.of(), startMicros);
        for (int epoch = 1; epoch <= EPOCHS; epoch++) {
            long nowMicros = startMicros + epoch * EPOCH_MICROS;
            fleet.advanceTo(nowMicros);
            for (var pool : dispatcher.lastReports.entrySet()) {
                var message = Downlink.newBuilder().setCommands(commands(epoch, pool.getValue()));
                send(fleet, pool.getKey(), message, nowMicros);
                send(fleet, pool.getKey(), message, nowMicros);
            }
        }
    }

    private static Map<String, Welcome.Builder> welcomes(List<SimUnit> units) {
        Map<String, Welcome.Builder> welcomes = new HashMap<>();
        for (SimUnit unit : units) {
            var welcome = welcomes.computeIfAbsent(
                    unit.nameplate().pool(),
                    _ -> Welcome.newBuilder()
                            .addShards(ShardHolders.getDefaultInstance())
                            .addShards(ShardHolders.getDefaultInstance()));
            welcome.addUnits(
                    Admission.newBuilder().setUnit(unit.nameplate().unit()).setSlot(welcome.getUnitsCount()));
        }
        return welcomes;
    }

    /** Some units are passed over, so that holds run out too. */
    private static Commands.Builder commands(int epoch, Map<Integer, Report> reports) {
        var commands = Commands.newBuilder().setToken(1 + epoch / 8).setEpoch(epoch);
        for (Report report : reports.values()) {
            int turn = (report.getSlot() + epoch) % 8;
            if (turn > 0) {
                commands.addCommands(Command.newBuilder()
                        .setSlot(report.getSlot())
                        .setBootId(report.getBootId())
                        .setApplyByMs(report.getClockMs() + 1_000)
                        .setSetpointW((turn - 4) * 2_000)
                        .setHoldMs(HOLD_MILLIS)
                        .setStoredEpoch(Math.max(0, epoch - 2)));
            }
        }
        return commands;
    }

    private static void send(Fleet fleet, String pool, Downlink.Builder message, long nowMicros) {
        try {
            fleet.receive(pool, Downlink.parseFrom(message.build().toByteArray()), nowMicros);
        } catch (InvalidProtocolBufferException impossible) {
            throw new IllegalStateException(impossible);
        }
    }

    @Override
    public void send(Client from, String pool, Reports reports) {
        var _ = reports.toByteArray();
        Map<Integer, Report> last = lastReports.computeIfAbsent(pool, _ -> new HashMap<>());
        reports.getReportsList().forEach(report -> last.put(report.getSlot(), report));
    }
}
