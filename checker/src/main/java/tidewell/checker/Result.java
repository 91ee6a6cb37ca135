package tidewell.checker;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The scores and verdicts of a drill, as in result.json. A score with nothing to measure is null. */
public record Result(
        int version,
        String scenario,
        Map<String, Verdict> promises,
        @Nullable Double deliveryRate,
        @Nullable Double deliveryRateWorstPool,
        Map<String, Double> deliveryRateByPool,
        @Nullable Double deliveryRateInFaults,
        @Nullable Double deliveryRatePossible,
        long impossibleTargets,
        long impossibleWithoutShortNotice,
        @Nullable Double energyError,
        double overshoot,
        @JsonProperty("time_to_cover_s") double timeToCoverSeconds,
        @JsonProperty("dispatch_p50_ms") @Nullable Double dispatchP50Ms,
        @JsonProperty("dispatch_p99_ms") @Nullable Double dispatchP99Ms,

        @JsonProperty("dispatch_p99_ms_outside_faults") @Nullable
        Double dispatchP99MsOutsideFaults,

        @JsonProperty("dispatch_p99_ms_in_faults") @Nullable Double dispatchP99MsInFaults,
        long silentMisses,
        long shortNotices,
        @Nullable Double needlessNoticeShare,
        @Nullable Double unitsPerCore,
        List<ScoredTarget> targets,
        List<String> sanity) {

    static final int VERSION = 1;

    public record Verdict(boolean ok, long violations, List<String> examples) {}

    public record ScoredTarget(
            String pool,
            @JsonProperty("at_s") double atSeconds,
            boolean accepted,
            boolean reached,
            boolean delivered,
            boolean impossible) {}

    /** Every promise was kept, and nothing casts doubt on the history. */
    public boolean ok() {
        return sanity.isEmpty() && promises.values().stream().allMatch(Verdict::ok);
    }

    public Verdict verdict(Promise promise) {
        return Objects.requireNonNull(promises.get(promise.number()));
    }

    /** The scores in words, by label, most important first. */
    Map<String, String> figures() {
        Map<String, String> figures = new LinkedHashMap<>();
        figures.put("Delivery rate", percent(deliveryRate));
        figures.put("Delivery rate in faults", percent(deliveryRateInFaults));
        figures.put("Delivery rate, worst pool", percent(deliveryRateWorstPool));
        figures.put("Delivery rate, possible targets", percent(deliveryRatePossible));
        figures.put("Silent misses", Long.toString(silentMisses));
        figures.put("Targets with a short notice", Long.toString(shortNotices));
        figures.put("Impossible targets", Long.toString(impossibleTargets));
        figures.put("Impossible, no short notice", Long.toString(impossibleWithoutShortNotice));
        figures.put("Needless notices", percent(needlessNoticeShare));
        figures.put("Energy error", percent(energyError));
        figures.put("Overshoot", percent(overshoot));
        figures.put("Time to cover", figure("%.1f s", timeToCoverSeconds));
        figures.put("Dispatch latency, p50", figure("%,.0f ms", dispatchP50Ms));
        figures.put("Dispatch p99, outside faults", figure("%,.0f ms", dispatchP99MsOutsideFaults));
        figures.put("Dispatch p99, in faults", figure("%,.0f ms", dispatchP99MsInFaults));
        figures.put("Units for each busy core", figure("%,.0f", unitsPerCore));
        return figures;
    }

    /** The scores, then a verdict for each promise, then any doubts, for a terminal. */
    public String text() {
        StringBuilder text = new StringBuilder();
        figures().forEach((label, value) -> text.append("%-32s %s\n".formatted(label, value)));
        text.append('\n');
        for (Promise promise : Promise.values()) {
            Verdict verdict = verdict(promise);
            text.append("Promise %s  %-6s  %s\n"
                    .formatted(promise.number(), verdict.ok ? "kept" : "BROKEN", promise.wording()));
            verdict.examples.forEach(
                    example -> text.append("    ").append(example).append('\n'));
            if (verdict.violations > verdict.examples.size()) {
                text.append("    and ")
                        .append(verdict.violations - verdict.examples.size())
                        .append(" more\n");
            }
        }
        sanity.forEach(doubt -> text.append("Doubt      ").append(doubt).append('\n'));
        return text.toString();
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
