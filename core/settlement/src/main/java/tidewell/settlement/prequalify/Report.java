package tidewell.settlement.prequalify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static tidewell.settlement.prequalify.Verdict.tenths;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import tidewell.common.Markup;
import tidewell.settlement.prequalify.Profile.Tolerances;
import tidewell.settlement.prequalify.Verdict.Judged;

/** A verdict as one HTML page, which needs no other file and runs no script. */
public record Report(Verdict verdict, Trace trace, String subject) {
    private static final double POWER_RANGE = 1.25;
    private static final double LEAST_ERROR_STEP_PCT = 10;

    public String html() throws IOException {
        Map<String, String> parts = Map.of(
                "title", Markup.escape(verdict.profile.title()),
                "subject", Markup.escape(subject),
                "outcome", verdict.passed() ? "passed" : "failed",
                "findings", each("p", Stream.concat(verdict.faults().stream(), verdict.figures().stream())),
                "power", power(),
                "error", error(),
                "phases", phases(),
                "rules", rules(),
                "notes", Markup.escape(notes()));
        try (InputStream page = Objects.requireNonNull(Report.class.getResourceAsStream("report.html"))) {
            return Markup.fill(new String(page.readAllBytes(), UTF_8), parts);
        }
    }

    private String power() {
        Plot plot = tolerances(POWER_RANGE * verdict.testKw, 1, _ -> 0);
        tracking(plot);
        plot.axes(verdict.testKw / 2);
        plot.line("target", t -> verdict.targetsKw[t]);
        plot.line("power", t -> verdict.kw[t]);
        return plot.svg("Power and target over the test");
    }

    private void tracking(Plot plot) {
        Profile.Tracking rule = verdict.profile.tracking();
        if (rule != null) {
            double limitKw = rule.limitPct() / 100 * verdict.testKw;
            plot.area(
                    "limit",
                    t -> verdict.recentTargetsKw(t, rule).getMin() - limitKw,
                    t -> verdict.recentTargetsKw(t, rule).getMax() + limitKw);
        }
    }

    private String error() {
        Tolerances rules = verdict.profile.tolerances();
        double stepPct = Math.max(LEAST_ERROR_STEP_PCT, rules == null ? 0 : rules.limitPct());
        double scale = 100 / verdict.testKw;
        Plot plot = tolerances(2 * stepPct, scale, phase -> phase.targetKw);
        plot.axes(stepPct / 2);
        plot.line("power", t -> scale * (verdict.kw[t] - verdict.targetsKw[t]));
        return plot.svg("Power less the target over the test");
    }

    private Plot tolerances(double range, double scale, ToDoubleFunction<Judged> zeroKw) {
        var plot = new Plot(verdict.kw.length, range);
        for (Judged phase : verdict.phases) {
            if (!phase.faults.isEmpty()) {
                plot.box("miss", phase.from, phase.end, 0, range);
            }
            double middle = scale * (phase.meanKw - zeroKw.applyAsDouble(phase));
            plot.box("limit", phase.settled, phase.end, middle, scale * phase.limitKw);
            plot.box("band", phase.settled, phase.end, middle, scale * phase.bandKw);
            plot.phase(phase.name, phase.from, phase.end);
        }
        return plot;
    }

    private String phases() {
        String headings = each(
                "th",
                Stream.of(
                        "Phase",
                        "Mean target, kW",
                        "Mean power, kW",
                        "Furthest off, kW",
                        "Reacted in, s",
                        "In band, %",
                        "Result"));
        return verdict.phases.stream()
                .map(phase -> (phase.faults.isEmpty() ? "<tr>" : "<tr class='failed'>")
                        + each(
                                "td",
                                Stream.of(
                                        phase.name,
                                        tenths(phase.targetKw),
                                        tenths(phase.meanKw),
                                        tenths(phase.furthestKw),
                                        tenths(phase.reactedSeconds),
                                        tenths(phase.inBandPct),
                                        phase.faults.isEmpty() ? "no fault" : "failed")))
                .collect(joining("\n", "<tr>" + headings + "\n", ""));
    }

    private String rules() {
        var text = new StringBuilder();
        Tolerances rules = verdict.profile.tolerances();
        if (rules != null) {
            text.append("""
                    The power must react within %d s of a step, and is judged from %d s on. Then %s%% of the seconds must lie in the green band, \
                    %s%% of the qualified power either side of the phase's mean, and none beyond the yellow limit of %s%%. The target must lie in that band too. \
                    The qualified power is the mean of the weakest activation, less that of the rest which went furthest the same way.
                    """.formatted(
                            rules.reactSeconds(),
                            rules.arriveSeconds(),
                            tenths(rules.inBandPct()),
                            tenths(rules.bandPct()),
                            tenths(rules.limitPct())));
        }
        Profile.Tracking tracking = verdict.profile.tracking();
        if (tracking != null) {
            text.append(
                    "The power must stay in the yellow area: between the targets of the last %d s, widened by %s%% of the test's power. "
                            .formatted(tracking.lagSeconds(), tenths(tracking.limitPct())));
        }
        if (verdict.profile.leastScorePct() != null) {
            text.append("The mean of accuracy, delay and precision over each five minutes must be at least %s%%. "
                    .formatted(tenths(verdict.profile.leastScorePct())));
        }
        return text + "A phase fails if its power is unknown for over " + Verdict.LONGEST_UNKNOWN_SECONDS
                + " s in a row.";
    }

    private String notes() {
        return "Of %d seconds, %d are taken from the units' records for want of a live figure, and %d are unknown. series.csv has them all. %s"
                .formatted(
                        verdict.kw.length,
                        trace.filled(),
                        Arrays.stream(verdict.kw).filter(Double::isNaN).count(),
                        Objects.requireNonNullElse(verdict.profile.caveat(), ""));
    }

    private static String each(String tag, Stream<String> texts) {
        return texts.map(text -> "<" + tag + ">" + Markup.escape(text) + "</" + tag + ">")
                .collect(joining());
    }
}
