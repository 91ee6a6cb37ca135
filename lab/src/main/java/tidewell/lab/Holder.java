package tidewell.lab;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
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

    private static final double CLOCK_DRIFT = 0.002;

    private record Heard(Reports reports, long atMillis) {}

    private final LongSupplier clock;
    private final List<Heard> direct = new ArrayList<>();
    private final List<Heard> relayed = new ArrayList<>();
    private final List<Client> closed = new ArrayList<>();
    private final String pool;
    private final Report[] newest;
    /** Each unit's clock less ours, by its best report so far, as of when its newest was read. */
    private final double[] clockLeadMillis;

    private final long[] readMillis;
    private final long[] storedStamps;

    Holder(String pool, int units, LongSupplier clock) {
        this.pool = pool;
        this.clock = clock;
        newest = new Report[units];
        clockLeadMillis = new double[units];
        readMillis = new long[units];
        storedStamps = new long[units];
    }

    @Override
    public void send(Client from, String pool, Reports reports) {
        (reports.getShard() == RELAYED_SHARD ? relayed : direct).add(new Heard(reports, clock.getAsLong()));
        for (Report report : reports.getReportsList()) {
            pair(report);
            if (report.getRecordsCount() > 0) {
                DeliveryRecord last = report.getRecords(report.getRecordsCount() - 1);
                storedStamps[report.getSlot()] = Stamp.of(last.getEpoch(), last.getRevision());
            }
        }
    }

    private void pair(Report report) {
        int slot = report.getSlot();
        double leadMillis = (double) (report.getClockMs() - clock.getAsLong());
        boolean sameBoot = newest[slot] != null && newest[slot].getBootId() == report.getBootId();
        clockLeadMillis[slot] = sameBoot ? Math.max(leadMillis, sureLeadMillis(slot)) : leadMillis;
        readMillis[slot] = clock.getAsLong();
        newest[slot] = report;
    }

    private double sureLeadMillis(int slot) {
        return clockLeadMillis[slot] - CLOCK_DRIFT * (double) (clock.getAsLong() - readMillis[slot]);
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

    Commands stamp(long stamp, Setpoints setpoints, long fenceEndMillis) {
        var commands =
                Commands.newBuilder().setToken(1).setEpoch(Stamp.epoch(stamp)).setRevision(Stamp.revision(stamp));
        for (int i = 0; i < setpoints.getSlotsCount(); i++) {
            int slot = setpoints.getSlots(i);
            Report report = newest[slot];
            if (report != null) {
                commands.addCommands(Command.newBuilder()
                        .setSlot(slot)
                        .setBootId(report.getBootId())
                        .setApplyByMs(fenceEndMillis + (long) sureLeadMillis(slot))
                        .setSetpointW(setpoints.getWatts(i))
                        .setHoldMs(setpoints.getHoldMs(i))
                        .setStoredEpoch(Stamp.epoch(storedStamps[slot]))
                        .setStoredRevision(Stamp.revision(storedStamps[slot])));
            }
        }
        return commands.build();
    }
}
