package tidewell.checker;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidewell.scenario.SimulatorRun;

/** The scores and verdicts of a drill, as in result.json. A score with nothing to measure is null. */
public record Result(
        int version,
        String scenario,
        Map<String, Verdict> promises,
        @Nullable Areas gridLimits,
        @Nullable Double deliveryRate,
        @Nullable Double deliveryRateWorstPool,
        Map<String, Double> deliveryRateByPool,
        @Nullable Double deliveryRateInFaults,
        @Nullable Double deliveryRatePossible,
        List<FaultCost> nodeFaults,
        long impossibleTargets,
        long impossibleWithoutShortNotice,
        @Nullable Double energyError,
        double overshoot,
        double unaskedPower,
        @JsonProperty("time_to_cover_s") double timeToCoverSeconds,
        @Nullable Double timeOutsideShare,
        @Nullable Double strayPower,
        @JsonProperty("dispatch_p50_ms") @Nullable Double dispatchP50Ms,
        @JsonProperty("dispatch_p99_ms") @Nullable Double dispatchP99Ms,

        @JsonProperty("dispatch_p99_ms_outside_faults") @Nullable
        Double dispatchP99MsOutsideFaults,

        @JsonProperty("dispatch_p99_ms_in_faults") @Nullable Double dispatchP99MsInFaults,
        @JsonProperty("dispatch_p99_ms_by_pool") Map<String, Double> dispatchP99MsByPool,
        long silentMisses,
        long shortNotices,
        @Nullable Double needlessNoticeShare,
        @Nullable Double noticeShare,
        @Nullable Double falseAlarmShare,
        long plainMisses,
        long unalarmedMisses,
        @Nullable Double unitsPerCore,
        @Nullable Double unitsPerCoreWarm,
        @JsonProperty("dispatch_p99_ms_warm") @Nullable Double dispatchP99MsWarm,
        @JsonProperty("simulator_ns_per_unit_s") @Nullable Double simulatorNanosPerUnitSecond,
        @JsonProperty("commands_per_unit_s") @Nullable Double commandsPerUnitSecond,
        @Nullable Simulators simulators,
        @Nullable Offsets nodeClocks,
        @Nullable Offsets simulatorClocks,
        List<ScoredTarget> targets,
        List<String> sanity) {

    static final int VERSION = 1;

    public record Verdict(boolean ok, long violations, List<String> examples) {}

    /** Of the areas that have a limit: the longest that one was over 3% past it, and the largest share of it that one gave. */
    public record Areas(
            int count, @JsonProperty("longest_over_s") double longestOverSeconds, double peakShare, Verdict verdict) {}

    /** What one fault of nodes cost the pools, in targets that were not delivered, whatever the cause. */
    public record FaultCost(
            String action,
            @JsonProperty("at_s") double atSeconds,
            int pools,
            int poolsWithNone,
            int poolsWithOne,
            long mostOfAPool) {}

    /** What the simulators said of themselves: the worst lag of any, and the records that all still held at the end. */
    public record Simulators(int count, long worstLagMs, long recordsWithoutReceipt) {
        static @Nullable Simulators of(List<SimulatorRun> runs) {
            return runs.isEmpty()
                    ? null
                    : new Simulators(
                            runs.size(),
                            runs.stream()
                                    .mapToLong(SimulatorRun::worstLagMillis)
                                    .max()
                                    .orElseThrow(),
                            runs.stream()
                                    .mapToLong(SimulatorRun::recordsWithoutReceipt)
                                    .sum());
        }
    }

    /** How far some machines' clocks were ahead of the operator's, and the largest error of a reading. */
    public record Offsets(double leastAheadMs, double mostAheadMs, double errorMs) {}

    public record ScoredTarget(
            String pool,
            @JsonProperty("at_s") double atSeconds,
            boolean accepted,
            boolean reached,
            boolean delivered,
            boolean impossible,
            double dispatchMs) {}

    /** Every promise and limit was kept, and nothing casts doubt on the history. */
    public boolean ok() {
        return sanity.isEmpty()
                && (gridLimits == null || gridLimits.verdict.ok)
                && promises.values().stream().allMatch(Verdict::ok);
    }

    public Verdict verdict(Promise promise) {
        return Objects.requireNonNull(promises.get(promise.number()));
    }

    /** For a terminal. */
    public String text() {
        return new Wording(this).text();
    }
}
