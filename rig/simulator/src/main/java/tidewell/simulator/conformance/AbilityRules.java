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
    private static final int READINGS_WATCHED = 10;
    private static final int TELLING_REPEATS = 3;
    private static final int READINGS_TO_FLICKER = 60;
    /** A meter that is slow enough to explain the telling repeats cannot change at this many reports running. */
    private static final int TELLING_CHANGES = 4;

    private static final int SLOW_TURNS = 3;
    /** For a command's way to the unit, and for an agent's own timers. */
    private static final int SLACK_MILLIS = 300;

    private AbilityRules() {}

    static void meterAge(Probe probe) throws InterruptedException {
        Report last = probe.nextReport();
        if (!last.hasMeterAgeMs()) {
            throw Finding.skipped("it sets no meter_age_ms, so its meter is taken to be always current");
        }
        int setpointWatts = last.getDeliveredW() > probe.watts / 2 ? 0 : probe.watts;
        probe.send(probe.nextEpoch(0), probe.command().setSetpointW(setpointWatts));
        last = probe.nodes.last().report();
        int repeats = 0;
        int redated = 0;
        for (int i = 0; i < READINGS_WATCHED; i++) {
            Report report = probe.nextReport();
            if (report.hasDeliveredW() && last.hasDeliveredW()) {
                requireDated(report, last);
                boolean repeated = report.getDeliveredW() == last.getDeliveredW();
                repeats += repeated ? 1 : 0;
                redated += repeated && shownMillis(report) > last.getClockMs() ? 1 : 0;
            }
            last = report;
        }
        require(
                repeats < TELLING_REPEATS || redated < repeats || flickers(probe, last),
                "it gives a repeated reading a new date");
    }

    /** Only a quick and noisy meter leaves a value and comes back to it between two reports, time after time. */
    private static boolean flickers(Probe probe, Report first) throws InterruptedException {
        Report last = first;
        int rises = 0;
        int falls = 0;
        for (int i = 0; i < READINGS_TO_FLICKER && last.getMeterSpanMs() < Probe.periodMillis(last); i++) {
            Report report = probe.nextReport();
            int change = 0;
            if (report.hasDeliveredW() && last.hasDeliveredW()) {
                requireDated(report, last);
                change = Integer.compare(report.getDeliveredW(), last.getDeliveredW());
            }
            rises = change == 0 ? 0 : rises + Math.max(change, 0);
            falls = change == 0 ? 0 : falls + Math.max(-change, 0);
            if (rises > 0 && falls > 0 && rises + falls >= TELLING_CHANGES) {
                return true;
            }
            last = report;
        }
        return false;
    }

    private static void requireDated(Report report, Report last) {
        require(report.hasMeterAgeMs(), "it dates only some of its readings");
        require(
                report.getDeliveredW() == last.getDeliveredW()
                        ? shownMillis(report) >= shownMillis(last) - Agent.LOOK_PERIOD_MILLIS
                        : shownMillis(report) >= last.getClockMs() - Agent.LOOK_PERIOD_MILLIS,
                "it dates a reading from before one that it had already reported");
    }

    private static long shownMillis(Report report) {
        return report.getClockMs() - Integer.toUnsignedLong(report.getMeterAgeMs());
    }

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
