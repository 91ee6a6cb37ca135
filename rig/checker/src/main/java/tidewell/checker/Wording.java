package tidewell.checker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidewell.scenario.SimulatorRun;

/** A result in words, for the terminal and the report. */
record Wording(Result result) {
    static final String GRID_LIMITS = "No area passes its limit by over 3% for longer than a deadline";

    /** The scores in words, by label, most important first. */
    Map<String, String> figures() {
        Map<String, String> figures = new LinkedHashMap<>();
        figures.put("Delivery rate", percent(result.deliveryRate()));
        figures.put("Delivery rate in faults", percent(result.deliveryRateInFaults()));
        figures.put("Delivery rate, worst pool", percent(result.deliveryRateWorstPool()));
        figures.put("Delivery rate, possible targets", percent(result.deliveryRatePossible()));
        result.nodeFaults().stream()
                .max(Comparator.comparingLong(Result.FaultCost::mostOfAPool))
                .ifPresent(worst ->
                        figures.put("Pool's misses in a node fault", "up to " + worst.mostOfAPool() + named(worst)));
        result.nodeFaults().stream()
                .min(Comparator.comparingInt(Result.FaultCost::poolsWithNone))
                .ifPresent(worst -> figures.put(
                        "Pools with none in one",
                        "at least " + worst.poolsWithNone() + " of " + worst.pools() + named(worst)));
        Result.Areas areas = result.gridLimits();
        if (areas != null) {
            figures.put("Longest past a grid limit", figure("%.1f s", areas.longestOverSeconds()));
            figures.put("Most of a grid limit", percent(areas.peakShare()));
        }
        figures.put("Silent misses", Long.toString(result.silentMisses()));
        figures.put("False alarms", percent(result.falseAlarmShare()));
        figures.put("Unalarmed misses", result.unalarmedMisses() + " of " + result.plainMisses());
        figures.put("Targets with a short notice", Long.toString(result.shortNotices()));
        figures.put("Impossible targets", Long.toString(result.impossibleTargets()));
        figures.put("Impossible, no short notice", Long.toString(result.impossibleWithoutShortNotice()));
        figures.put("Delivered, with a notice", percent(result.noticeShare()));
        figures.put("Needless notices", percent(result.needlessNoticeShare()));
        figures.put("Energy error", percent(result.energyError()));
        figures.put("Overshoot", percent(result.overshoot()));
        figures.put("Time to cover", figure("%.1f s", result.timeToCoverSeconds()));
        figures.put("Time outside the corridor", percent(result.timeOutsideShare()));
        figures.put("Unasked power", percent(result.unaskedPower()));
        figures.put("Stray power", percent(result.strayPower()));
        figures.put("Dispatch latency, p50", figure("%,.0f ms", result.dispatchP50Ms()));
        figures.put("Dispatch p99, outside faults", figure("%,.0f ms", result.dispatchP99MsOutsideFaults()));
        figures.put("Dispatch p99, in faults", figure("%,.0f ms", result.dispatchP99MsInFaults()));
        figures.put("Units for each busy core", figure("%,.0f", result.unitsPerCore()));
        figures.put("Units for each core, once warm", figure("%,.0f", result.unitsPerCoreWarm()));
        figures.put("Dispatch p99, once warm", figure("%,.0f ms", result.dispatchP99MsWarm()));
        figures.put("Commands a unit and second", figure("%.2f", result.commandsPerUnitSecond()));
        Result.Simulators simulators = result.simulators();
        if (simulators != null) {
            figures.put("Simulators' worst lag", figure("%,.0f ms", (double) simulators.worstLagMs()));
            figures.put("Simulating a unit for a second", figure("%,.0f ns", result.simulatorNanosPerUnitSecond()));
        }
        if (result.nodeClocks() != null) {
            figures.put("Nodes' clocks", words(result.nodeClocks()));
        }
        if (result.simulatorClocks() != null) {
            figures.put("Simulators' clocks", words(result.simulatorClocks()));
        }
        return figures;
    }

    /** What a reader of the scores must know about the rig. None of it changes a verdict. */
    List<String> notes() {
        List<String> notes = new ArrayList<>();
        Result.Simulators simulators = result.simulators();
        if (simulators != null && simulators.worstLagMs() > SimulatorRun.NOTABLE_LAG_MILLIS) {
            notes.add("A simulator fell " + simulators.worstLagMs() + " ms behind the clock, so reports left late."
                    + " The scores measure the machine as well as the dispatcher.");
        }
        if (simulators != null && simulators.recordsWithoutReceipt() > 0) {
            notes.add("Units still held " + simulators.recordsWithoutReceipt() + " delivery records without a receipt"
                    + " when the drill gave up waiting. That many of the settlement's gaps may be late, not lost.");
        }
        if (result.nodeClocks() != null && result.simulatorClocks() == null) {
            notes.add("The simulators' clocks were not read, so dispatch latency includes their offsets.");
        }
        return notes;
    }

    /** The scores, then a verdict for each promise, then any doubts, for a terminal. */
    String text() {
        StringBuilder text = new StringBuilder();
        figures().forEach((label, value) -> text.append("%-32s %s\n".formatted(label, value)));
        text.append('\n');
        for (Promise promise : Promise.values()) {
            append(text, "Promise " + promise.number(), promise.wording(), result.verdict(promise));
        }
        if (result.gridLimits() != null) {
            append(text, "Limits", GRID_LIMITS, result.gridLimits().verdict());
        }
        result.sanity()
                .forEach(doubt -> text.append("Doubt      ").append(doubt).append('\n'));
        notes().forEach(note -> text.append("Note       ").append(note).append('\n'));
        return text.toString();
    }

    private static void append(StringBuilder text, String label, String wording, Result.Verdict verdict) {
        text.append("%-9s  %-6s  %s\n".formatted(label, verdict.ok() ? "kept" : "BROKEN", wording));
        verdict.examples()
                .forEach(example -> text.append("    ").append(example).append('\n'));
        if (verdict.violations() > verdict.examples().size()) {
            text.append("    and ")
                    .append(verdict.violations() - verdict.examples().size())
                    .append(" more\n");
        }
    }

    private static String named(Result.FaultCost fault) {
        return " (" + fault.action() + figure(" at %.1f s)", fault.atSeconds());
    }

    private static String words(Result.Offsets offsets) {
        return String.format(
                Locale.ROOT,
                "%+,.1f to %+,.1f ms, each within %,.1f",
                offsets.leastAheadMs(),
                offsets.mostAheadMs(),
                offsets.errorMs());
    }

    static String percent(@Nullable Double share) {
        return figure("%.2f%%", share == null ? null : share * 100);
    }

    private static String figure(String format, @Nullable Double value) {
        if (value == null) {
            return "none";
        }
        return value.isInfinite() ? "never sent" : String.format(Locale.ROOT, format, value);
    }
}
