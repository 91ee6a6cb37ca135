package tidewell.simulator.conformance;

import static tidewell.simulator.conformance.Finding.require;

import java.util.List;
import tidewell.agent.Agent;
import tidewell.agent.StandbyLinks;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.Spread;
import tidewell.protocol.unit.Standby;

/** The rules that bind only an agent whose reports declare the ability. */
final class AbilityRules {
    private static final int SLOW_TURNS = 3;
    /** For a command's way to the unit, and for an agent's own timers. */
    private static final int SLACK_MILLIS = 300;

    private AbilityRules() {}

    static void pace(Probe probe) throws InterruptedException {
        Report first = probe.nextReport();
        int leastMillis = first.getLeastPeriodMs();
        if (leastMillis == 0) {
            throw Finding.skipped("it sets no least_period_ms, so it keeps its own period");
        }
        require(leastMillis == Probe.periodMillis(first), "with no pace asked for, its period is not its shortest");
        int slowMillis = Math.clamp(Agent.MAX_PERIOD_MILLIS / leastMillis, 1, SLOW_TURNS) * leastMillis;
        Command.Builder slow = probe.command().setSetpointW(0).setPaceMs(slowMillis + leastMillis / 2);
        try {
            probe.apply(probe.nextEpoch(0), slow);
            long beforeMillis = probe.nextReport().getClockMs();
            Report paced = probe.nextReport();
            require(
                    Probe.periodMillis(paced) == slowMillis,
                    "asked for " + slow.getPaceMs() + " ms, it states " + Probe.periodMillis(paced) + " and not "
                            + slowMillis);
            // One gap has the jitter of both its ends, so it only shows how many turns were left out.
            long gapMillis = paced.getClockMs() - beforeMillis;
            require(
                    Math.abs(gapMillis - slowMillis) < leastMillis / 2,
                    "it states a period of " + slowMillis + " ms, but kept " + gapMillis);
            Report changed = probe.apply(probe.nextEpoch(0), probe.commandNow(1).setPaceMs(slowMillis));
            require(
                    changed.getAppliedAgeMs() <= leastMillis + SLACK_MILLIS,
                    "a new setpoint waited " + changed.getAppliedAgeMs() + " ms for its acknowledgement");
        } finally {
            // The other rules count on the shortest period.
            probe.apply(probe.nextEpoch(0), probe.commandNow(1).setSetpointW(0));
        }
        require(
                Probe.periodMillis(probe.nextReport()) == leastMillis,
                "a pace of 0 did not bring back its shortest period");
    }

    static void standby(Probe probe) throws InterruptedException {
        if (probe.nodes.last().spread() == Spread.SPREAD_UNSTATED) {
            throw Finding.skipped("it states no spread, so it always reports to every holder");
        }
        LinkRules.awaitBothHolders(probe);
        int second = probe.nodes.holders().getLast();
        try {
            allow(probe, probe.firstHolder(), true);
            require(!sparesSecond(probe), "it left out a holder that had not allowed it");
            allow(probe, second, true);
            var _ = sparesSecond(probe);
            require(
                    probe.awaitAt(second, StandbyLinks.STANDBY_PERIOD_MILLIS + probe.answerMillis(), _ -> true)
                            .isPresent(),
                    "it sent its second holder nothing for over 10 s");
            allow(probe, second, false);
            require(!sparesSecond(probe), "it left out a holder that no longer allowed it");
        } finally {
            probe.nodes.holders().forEach(holder -> allow(probe, holder, false));
        }
    }

    private static void allow(Probe probe, int holder, boolean allowed) {
        probe.nodes.send(
                holder, Downlink.newBuilder().setStandby(Standby.newBuilder().setAllowed(allowed)));
    }

    /** Whether its next report goes to the first holder alone, which it must then say. */
    private static boolean sparesSecond(Probe probe) throws InterruptedException {
        Report report = probe.settledReport();
        Thread.sleep(SLACK_MILLIS);
        List<StandIn.Heard> copies = probe.nodes.heard().stream()
                .filter(heard -> heard.report().equals(report))
                .toList();
        boolean alone = copies.size() == 1;
        require(
                !alone || copies.getFirst().spread() == Spread.SPREAD_ONE_HOLDER,
                "it did not say that a report went to one holder alone");
        return alone;
    }

    static void gap(Probe probe) throws InterruptedException {
        int mark = probe.setpointWatts() < 0
                ? probe.marks().getFirst()
                : probe.marks().getLast();
        long first = probe.nextEpoch(0);
        probe.apply(first, probe.command().setSetpointW(0));
        probe.sendReceipt(first - 1);
        probe.send(first + 1, probe.command());
        List<Integer> setpoints = List.of(mark, probe.setpointWatts(), 0);
        for (int i = 0; i < setpoints.size(); i++) {
            probe.send(first + 2 + i, probe.commandNow(Agent.MAX_HOLD_MILLIS).setSetpointW(setpoints.get(i)));
        }
        Report report = probe.await(probe.answerMillis(), next -> Probe.stampOf(next) > first)
                .orElseThrow(() -> Finding.untested("it did not apply a good command"));
        if (report.getGapLeftMs() == 0) {
            throw Finding.skipped("it sets no gap_left_ms, so it takes a new setpoint at any time");
        }
        Report last = probe.expect(
                probe.answerMillis(),
                next -> Probe.stampOf(next) == first + 4
                        && Probe.recordOf(first + 1, next).isPresent(),
                "it refused a setpoint of zero within its gap");
        require(Probe.recordOf(first + 2, last).isEmpty(), "it applied a new setpoint within its gap");
        require(Probe.recordOf(first + 3, last).isPresent(), "it refused to repeat the setpoint in force");
    }
}
