package tidewell.simulator.conformance;

import static tidewell.simulator.conformance.Finding.require;

import java.util.List;
import java.util.stream.IntStream;
import tidewell.agent.Agent;
import tidewell.protocol.unit.Report;

/** The rules about connections and reports. */
final class LinkRules {
    private static final int REPORTS_WATCHED = 8;
    private static final long EARLY_MILLIS = 10;
    private static final long LATE_MILLIS = 125;
    /** This catches a wrong unit or a stopped clock. The 0.2% that the fence allows takes a laboratory to check. */
    private static final double CLOCK_RATE_TOLERANCE = 0.25;

    private LinkRules() {}

    static void holders(Probe probe) throws InterruptedException {
        for (int holder : probe.nodes.holders()) {
            require(
                    probe.awaitAt(holder, probe.reconnectMillis(), _ -> true).isPresent(),
                    "it does not report to both holders of its bucket");
        }
        require(
                probe.nodes.heard().stream().allMatch(heard -> heard.bucket() == StandIn.BUCKET),
                "its reports do not name bucket " + StandIn.BUCKET + ", its slot modulo the number of buckets");
        long stamp = probe.nextEpoch(0);
        probe.send(probe.nodes.holders().getLast(), probe.token(), stamp, probe.command());
        probe.expect(
                probe.answerMillis(),
                report -> Probe.stampOf(report) == stamp,
                "it did not apply a command from its second holder");
    }

    static void reports(Probe probe) throws InterruptedException {
        int from = probe.nodes.heard().size();
        for (int i = 0; i < REPORTS_WATCHED; i++) {
            probe.nextReport();
        }
        List<StandIn.Heard> heard = probe.nodes.heard().stream()
                .skip(from)
                .filter(one -> one.node() == probe.firstHolder())
                .toList();
        List<Report> reports = heard.stream().map(StandIn.Heard::report).toList();
        long bootId = reports.getFirst().getBootId();
        require(
                bootId != 0 && reports.stream().allMatch(report -> report.getBootId() == bootId),
                "its boot id is zero, or changes while it runs");
        long[] gapsMillis = IntStream.range(1, reports.size())
                .mapToLong(i -> reports.get(i).getClockMs() - reports.get(i - 1).getClockMs())
                .sorted()
                .toArray();
        require(gapsMillis[0] >= 0, "its clock went back");
        double rate =
                (double) (reports.getLast().getClockMs() - reports.getFirst().getClockMs())
                        / (heard.getLast().atMillis() - heard.getFirst().atMillis());
        require(Math.abs(rate - 1) <= CLOCK_RATE_TOLERANCE, "its clock_ms does not count milliseconds");
        requirePeriod(gapsMillis[gapsMillis.length / 2], reports.getLast());
    }

    private static void requirePeriod(long keptMillis, Report report) {
        int statedMillis = Probe.periodMillis(report);
        require(
                statedMillis >= Agent.REPORT_PERIOD_MILLIS && statedMillis <= Agent.MAX_PERIOD_MILLIS,
                "its period_ms is " + statedMillis + ", and not from 500 to 10,000");
        require(
                keptMillis >= statedMillis - EARLY_MILLIS - statedMillis / 500
                        && keptMillis <= statedMillis + LATE_MILLIS,
                "it reports every " + keptMillis + " ms, and its period is " + statedMillis);
    }

    static void slotsVersion(Probe probe) throws InterruptedException {
        awaitBothHolders(probe);
        long admittedVersion = probe.nodes.admitAnew();
        probe.expect(
                probe.answerMillis(),
                _ -> probe.nodes.heard().getLast().slotsVersion() == admittedVersion,
                "its slots_version is not the layout_version of the Welcome that gave its slot");
        probe.nodes.renumberLayout();
        probe.settledReport();
        require(
                probe.nodes.heard().getLast().slotsVersion() == admittedVersion,
                "it took its slots_version from a Welcome that gave it no slot");
    }

    static void welcome(Probe probe) throws InterruptedException {
        awaitBothHolders(probe);
        probe.nodes.moveShards();
        probe.settledReport();
        require(
                probe.awaitAt(probe.nodes.holders().getLast(), probe.answerMillis(), _ -> true)
                        .isPresent(),
                "it did not move to the holders in the Welcome of the highest layout_version");
    }

    static void awaitBothHolders(Probe probe) throws InterruptedException {
        if (probe.awaitAt(probe.nodes.holders().getLast(), probe.reconnectMillis(), _ -> true)
                .isEmpty()) {
            throw Finding.untested("it does not report to its second holder");
        }
    }
}
