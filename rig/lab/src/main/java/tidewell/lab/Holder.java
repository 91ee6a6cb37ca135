package tidewell.lab;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import tidewell.dispatch.ClockPairs;
import tidewell.planner.Planner;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.Commands;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.Reports;
import tidewell.simulator.Client;
import tidewell.simulator.Network;

/** Stands in for a pool's shards: it takes in reports, and stamps commands with the fence's deadline. */
final class Holder implements Network {
    static final int SHARDS = 3;

    /** The coordinator holds two of three shards. Reports of the other reach it in summaries. */
    private static final int RELAYED_SHARD = 2;

    private record Heard(Reports reports, long atMillis) {}

    private final LongSupplier clock;
    private final List<Heard> direct = new ArrayList<>();
    private final List<Heard> relayed = new ArrayList<>();
    private final List<Client> closed = new ArrayList<>();
    private final String pool;
    private final ClockPairs pairs = new ClockPairs();
    private final long[] storedStamps;

    Holder(String pool, int units, LongSupplier clock) {
        this.pool = pool;
        this.clock = clock;
        pairs.grow(units);
        storedStamps = new long[units];
    }

    @Override
    public void send(Client from, String pool, Reports reports) {
        (reports.getShard() == RELAYED_SHARD ? relayed : direct).add(new Heard(reports, clock.getAsLong()));
        for (Report report : reports.getReportsList()) {
            pairs.add(report.getSlot(), report.getBootId(), report.getClockMs(), clock.getAsLong());
            if (report.getRecordsCount() > 0) {
                DeliveryRecord last = report.getRecords(report.getRecordsCount() - 1);
                storedStamps[report.getSlot()] = Stamp.of(last.getEpoch(), last.getRevision());
            }
        }
    }

    @Override
    public void disconnect(Client client) {
        closed.add(client);
    }

    /** Passes on what has come since the last call. */
    void inform(List<Planner> planners, boolean withSummary) {
        if (withSummary || !closed.isEmpty()) {
            direct.addAll(relayed);
            relayed.clear();
        }
        for (Planner planner : planners) {
            for (Heard heard : direct) {
                planner.cloudHeard(heard.reports.getCloud(), heard.atMillis);
                heard.reports.getReportsList().forEach(report -> planner.heard(report, heard.atMillis));
            }
            closed.forEach(client -> client.slots(pool).forEach(slot -> planner.linkClosed(slot, clock.getAsLong())));
        }
        direct.clear();
        closed.clear();
    }

    Commands stamp(long stamp, Setpoints setpoints, long echoMillis, int fenceMillis) {
        var commands =
                Commands.newBuilder().setToken(1).setEpoch(Stamp.epoch(stamp)).setRevision(Stamp.revision(stamp));
        for (int i = 0; i < setpoints.getSlotsCount(); i++) {
            int slot = setpoints.getSlots(i);
            if (pairs.bootId(slot) != 0) {
                commands.addCommands(Command.newBuilder()
                        .setSlot(slot)
                        .setBootId(pairs.bootId(slot))
                        .setApplyByMs(pairs.applyByMillis(slot, echoMillis, fenceMillis))
                        .setSetpointW(setpoints.getWatts(i))
                        .setHoldMs(setpoints.getHoldMs(i))
                        .setStoredEpoch(Stamp.epoch(storedStamps[slot]))
                        .setStoredRevision(Stamp.revision(storedStamps[slot])));
            }
        }
        return commands.build();
    }
}
