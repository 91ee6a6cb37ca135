package tidewell.settlement.prequalify;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import tidewell.common.Numbers;
import tidewell.settlement.prequalify.Profile.Tolerances;
import tidewell.settlement.statement.PjmScore;

/** Judges a test's power by its profile. A second that nobody knows never helps. */
public final class Verdict {
    /** A longer time without a figure could hide anything. */
    static final int LONGEST_UNKNOWN_SECONDS = 10;

    /** One phase, in seconds from the test's start. It is judged from {@code settled} on. A figure that it lacks is NaN. */
    static final class Judged {
        final String name;
        final int from;
        final int settled;
        final int end;
        final List<String> faults = new ArrayList<>();
        double targetKw;
        double meanKw;
        double reactedSeconds = Double.NaN;
        double inBandPct = Double.NaN;
        double furthestKw = Double.NaN;
        double bandKw = Double.NaN;
        double limitKw = Double.NaN;

        private Judged(String name, int from, int settled, int end) {
            this.name = name;
            this.from = from;
            this.settled = settled;
            this.end = end;
        }

        private void require(boolean holds, String fault) {
            if (!holds) {
                faults.add(fault);
            }
        }
    }

    final Profile profile;
    final double testKw;
    final double[] targetsKw;
    final double[] kw;
    final List<Judged> phases = new ArrayList<>();
    private final List<String> figures = new ArrayList<>();

    /** @param kw by second, with NaN where it is unknown */
    public Verdict(Profile profile, double testKw, double[] kw) {
        this.profile = profile;
        this.testKw = testKw;
        this.kw = kw;
        targetsKw = profile.targetsKw(testKw);
        Tolerances tolerances = profile.tolerances();
        for (Profile.Phase phase : profile.phases()) {
            int from = phases.isEmpty() ? 0 : phases.getLast().end;
            var judged = new Judged(
                    phase.name(),
                    from,
                    from + (tolerances == null ? 0 : tolerances.arriveSeconds()),
                    from + phase.seconds());
            judged.targetKw = known(targetsKw, judged).average().orElseThrow();
            judged.meanKw = known(kw, judged).average().orElse(Double.NaN);
            requireKnown(judged);
            phases.add(judged);
        }
        if (tolerances != null) {
            judgeSteps(tolerances);
        }
        Profile.Tracking tracking = profile.tracking();
        if (tracking != null) {
            phases.forEach(phase -> judgeTracking(phase, tracking));
        }
        if (profile.leastScorePct() != null) {
            judgeScore(profile.leastScorePct());
        }
    }

    public boolean passed() {
        return faults().isEmpty();
    }

    /** Each names its phase. */
    public List<String> faults() {
        return phases.stream()
                .flatMap(phase -> phase.faults.stream().map(fault -> "phase '" + phase.name + "': " + fault))
                .toList();
    }

    /** What the test showed. Power is qualified only by one that passed. */
    public List<String> figures() {
        var all = new ArrayList<>(figures);
        for (int sign : new int[] {1, -1}) {
            if (passed() && profile.tolerances() != null && !Double.isNaN(qualifiedKw(sign))) {
                all.add("qualified power " + (sign > 0 ? "up: " : "down: ") + tenths(qualifiedKw(sign)) + " kW");
            }
        }
        return all;
    }

    private void requireKnown(Judged phase) {
        int longest = 0;
        for (int t = phase.settled, run = 0; t < phase.end; t++) {
            run = Double.isNaN(kw[t]) ? run + 1 : 0;
            longest = Math.max(longest, run);
        }
        phase.require(
                longest <= LONGEST_UNKNOWN_SECONDS && !Double.isNaN(phase.meanKw),
                "the power is unknown for " + longest + " s in a row");
    }

    /** The weakest activation one way, less the rest that went furthest that way. NaN if none went that way. */
    private double qualifiedKw(int sign) {
        return means(sign).map(mean -> sign * mean).min().orElse(Double.NaN)
                - means(0).map(mean -> sign * mean).max().orElse(0);
    }

    private DoubleStream means(int sign) {
        return phases.stream()
                .filter(phase -> Math.signum(phase.targetKw) == sign && !Double.isNaN(phase.meanKw))
                .mapToDouble(phase -> phase.meanKw);
    }

    private void judgeSteps(Tolerances rules) {
        // A rest has the tolerances of the activation before it, or else of the first.
        int sign = (int) Math.signum(Arrays.stream(targetsKw)
                .filter(target -> target != 0)
                .findFirst()
                .orElse(1));
        double beforeKw = 0;
        for (Judged phase : phases) {
            sign = phase.targetKw == 0 ? sign : (int) Math.signum(phase.targetKw);
            // Units that hardly moved have failed in their activations, and would fail their rests for a band of
            // nothing.
            double percentKw = (qualifiedKw(sign) > testKw / 2 ? qualifiedKw(sign) : testKw) / 100;
            phase.bandKw = rules.bandPct() * percentKw;
            phase.limitKw = rules.limitPct() * percentKw;
            if (!Double.isNaN(phase.meanKw)) {
                judgeReaction(phase, beforeKw, rules);
                judgeSteadiness(phase, rules, percentKw);
            }
            beforeKw = Double.isNaN(phase.meanKw) ? phase.targetKw : phase.meanKw;
        }
    }

    /** To react is to leave the band of the phase before, in the right direction. */
    private void judgeReaction(Judged phase, double beforeKw, Tolerances rules) {
        double stepKw = phase.targetKw - beforeKw;
        if (Math.abs(stepKw) > 2 * phase.bandKw) {
            phase.reactedSeconds = IntStream.range(phase.from, phase.end)
                    .filter(t -> Math.signum(stepKw) * (kw[t] - beforeKw) > phase.bandKw)
                    .mapToDouble(t -> t - phase.from)
                    .findFirst()
                    .orElse(Double.NaN);
            phase.require(
                    phase.reactedSeconds <= rules.reactSeconds(),
                    "the power did not react within " + rules.reactSeconds() + " s");
        }
    }

    private void judgeSteadiness(Judged phase, Tolerances rules, double percentKw) {
        phase.require(
                Math.abs(phase.meanKw - phase.targetKw) <= phase.bandKw,
                "its mean is " + tenths(phase.meanKw) + " kW, for a target of " + tenths(phase.targetKw) + " kW");
        long inBand = known(kw, phase)
                .filter(power -> Math.abs(power - phase.meanKw) <= phase.bandKw)
                .count();
        phase.inBandPct = 100.0 * (double) inBand / (phase.end - phase.settled);
        phase.require(
                phase.inBandPct >= rules.inBandPct(),
                "%s%% of its seconds are in the band, and %s%% must be"
                        .formatted(tenths(Math.floor(phase.inBandPct * 10) / 10), tenths(rules.inBandPct())));
        int worst = furthest(phase, _ -> phase.meanKw);
        phase.require(
                phase.furthestKw <= phase.limitKw,
                "%d s into it the power is %s%% off its mean, and %s%% is the limit"
                        .formatted(worst - phase.from, tenths(phase.furthestKw / percentKw), tenths(rules.limitPct())));
    }

    /** Notes how far the power got from a line, and says when. */
    private int furthest(Judged phase, IntToDoubleFunction lineKw) {
        int worst = IntStream.range(phase.settled, phase.end)
                .filter(t -> !Double.isNaN(kw[t]))
                .boxed()
                .max(Comparator.comparingDouble(t -> Math.abs(kw[t] - lineKw.applyAsDouble(t))))
                .orElse(phase.settled);
        phase.furthestKw = Math.abs(kw[worst] - lineKw.applyAsDouble(worst));
        return worst;
    }

    private void judgeTracking(Judged phase, Profile.Tracking rule) {
        int worst = furthest(phase, t -> {
            DoubleSummaryStatistics recent = recentTargetsKw(t, rule);
            return Math.clamp(kw[t], recent.getMin(), recent.getMax());
        });
        double offPct = 100 * phase.furthestKw / testKw;
        phase.require(
                Double.isNaN(offPct) || offPct <= rule.limitPct(),
                "%d s into it the power is %s%% off the targets of the last %d s, and %s%% is the limit"
                        .formatted(worst - phase.from, tenths(offPct), rule.lagSeconds(), tenths(rule.limitPct())));
    }

    /** The units rested before the test. */
    DoubleSummaryStatistics recentTargetsKw(int second, Profile.Tracking rule) {
        return IntStream.rangeClosed(second - rule.lagSeconds(), second)
                .mapToDouble(t -> t < 0 ? 0 : targetsKw[t])
                .summaryStatistics();
    }

    private void judgeScore(double leastPct) {
        double[] response =
                Arrays.stream(kw).map(power -> Double.isNaN(power) ? 0 : power).toArray();
        double scorePct = 100 * PjmScore.mean(targetsKw, response, testKw);
        String score = tenths(Math.floor(scorePct * 10) / 10) + "%";
        figures.add("performance score: " + score);
        if (profile.tolerances() == null && profile.tracking() == null) {
            phases.forEach(phase -> furthest(phase, t -> targetsKw[t]));
        }
        Collections.max(
                        phases,
                        Comparator.comparingDouble(phase -> IntStream.range(phase.from, phase.end)
                                .mapToDouble(t -> Math.abs(response[t] - targetsKw[t]))
                                .sum()))
                .require(
                        scorePct >= leastPct,
                        "the test's score is " + score + ", under " + tenths(leastPct)
                                + "%, and this phase was furthest off");
    }

    private static DoubleStream known(double[] values, Judged phase) {
        return Arrays.stream(values, phase.settled, phase.end).filter(value -> !Double.isNaN(value));
    }

    /** Empty for NaN. */
    static String tenths(double value) {
        return Double.isNaN(value) ? "" : Numbers.plain(Math.rint(value * 10) / 10);
    }
}
