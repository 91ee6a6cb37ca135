package tidewell.settlement.prequalify;

import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidewell.common.InputException;
import tidewell.common.Range;
import tidewell.common.TextFiles;
import tidewell.common.Yaml;
import tidewell.protocol.Prequalifications;
import tidewell.settlement.statement.PjmScore;

/** A test as its file has it: what is asked in each phase, and the rules by which the answer is judged. */
public record Profile(
        String title,
        @Nullable String caveat,
        @Nullable Tolerances tolerances,
        @Range(min = 2, max = 100) @Nullable Double leastScorePct,
        @Nullable Tracking tracking,
        List<Phase> phases) {
    private static final List<String> SHIPPED = List.of("de-afrr", "pjm");

    /** A signal moves in steps of this length. */
    private static final int SIGNAL_SECONDS = 2;

    /** For phases with one value. Band and limit lie around a phase's mean, and are shares of the qualified power. */
    record Tolerances(
            @Range(min = 1, max = Prequalifications.LONGEST_SECONDS)
            int reactSeconds,

            @Range(min = 1, max = Prequalifications.LONGEST_SECONDS)
            int arriveSeconds,

            @Range(min = 0.5, max = 50) double bandPct,
            @Range(min = 50, max = 100) double inBandPct,
            @Range(min = 0.5, max = 100) double limitPct) {
        Tolerances {
            if (reactSeconds > arriveSeconds || bandPct > limitPct) {
                throw new InputException("react_s cannot exceed arrive_s, nor band_pct limit_pct. Swap them.");
            }
        }
    }

    /** For any phase. Power must lie between the targets of the last so many seconds, widened by a share of the test's power. */
    record Tracking(
            @Range(min = 1, max = 300) int lagSeconds,
            @Range(min = 0.5, max = 100) double limitPct) {}

    /** @param pct of the test's power. Several lie evenly over the phase, from its start to its end */
    record Phase(
            String name,

            @Range(min = 1, max = Prequalifications.LONGEST_SECONDS)
            int seconds,

            @Range(min = -100, max = 100) List<Double> pct) {
        Phase {
            if (pct.isEmpty() || name.isBlank()) {
                throw new InputException("a phase needs a name, and a value for pct. Give both.");
            }
        }

        boolean isSteady() {
            return pct.size() == 1;
        }

        private double shareAt(int second) {
            double place = (double) (second - second % SIGNAL_SECONDS) / seconds * (pct.size() - 1);
            double before = pct.get((int) place);
            return (before + (pct.get((int) Math.ceil(place)) - before) * (place % 1)) / 100;
        }
    }

    /** A run of seconds with one target. */
    public record Step(int seconds, double kw) {}

    public Profile {
        if (tolerances == null && leastScorePct == null && tracking == null) {
            throw new InputException("nothing would be judged. Give tolerances, tracking or least_score_pct.");
        }
        if (phases.stream().flatMap(phase -> phase.pct().stream()).noneMatch(pct -> Math.abs(pct) > 1)) {
            throw new InputException(
                    "no phase asks for over a hundredth of the power. Give pct in percent, from -100 to 100.");
        }
        long seconds = phases.stream().mapToLong(Phase::seconds).sum();
        if (seconds > Prequalifications.LONGEST_SECONDS) {
            throw new InputException(
                    "the phases last over " + Prequalifications.LONGEST_SECONDS + " seconds. Shorten them.");
        }
        if (leastScorePct != null && seconds % PjmScore.WINDOW_SECONDS != 0) {
            throw new InputException(
                    "a score is of whole five minutes, and the phases last %d seconds. Make that a multiple of %d."
                            .formatted(seconds, PjmScore.WINDOW_SECONDS));
        }
        var names = new HashSet<String>();
        for (Phase phase : phases) {
            String named = "phase " + TextFiles.quote(phase.name());
            if (!names.add(phase.name())) {
                throw new InputException(named + " is there twice. Give each a name of its own.");
            }
            if (tolerances != null && !phase.isSteady()) {
                throw new InputException(
                        named
                                + " has several values, which tolerances cannot judge. Give it one, with a decimal point if any.");
            }
            if (tolerances != null && phase.seconds() <= tolerances.arriveSeconds()) {
                throw new InputException(named + " is over by arrive_s, so none of it would be judged. Lengthen it.");
            }
        }
    }

    /** @param name that of a shipped profile, or a file's */
    public static Profile read(String name) {
        if (SHIPPED.contains(name)) {
            InputStream shipped = Objects.requireNonNull(Profile.class.getResourceAsStream(name + ".yaml"));
            return Yaml.read(name, TextFiles.utf8(shipped)).as(Profile.class);
        }
        if (!Files.exists(Path.of(name))) {
            throw new InputException("there is no profile %s. Name a YAML file, or one of: %s."
                    .formatted(TextFiles.quote(name), String.join(", ", SHIPPED)));
        }
        return Yaml.read(Path.of(name)).as(Profile.class);
    }

    /** The same rules for the signal in this file, in phases that are named by their minutes. */
    public Profile following(Path signalFile) {
        if (tolerances != null) {
            throw new InputException("this profile has tolerances, which cannot judge a signal. Use one like pjm.");
        }
        int seconds = phases.stream().mapToInt(Phase::seconds).sum();
        var signal = Signal.read(signalFile, seconds);
        var parts = new ArrayList<Phase>();
        for (int from = 0; from < seconds; from += PjmScore.WINDOW_SECONDS) {
            int end = Math.min(seconds, from + PjmScore.WINDOW_SECONDS);
            parts.add(new Phase(
                    "min %d to %d".formatted(from / 60, Math.ceilDiv(end, 60)),
                    end - from,
                    IntStream.rangeClosed(from, end).mapToObj(signal::pctAt).toList()));
        }
        return new Profile(
                title + ", with the signal of " + signalFile.getFileName(),
                caveat,
                null,
                leastScorePct,
                tracking,
                parts);
    }

    /** By second, in whole watts. */
    public double[] targetsKw(double kw) {
        return phases.stream()
                .flatMapToDouble(phase -> IntStream.range(0, phase.seconds()).mapToDouble(phase::shareAt))
                .map(share -> (double) Math.round(share * kw * 1e3) / 1e3)
                .toArray();
    }

    public List<Step> steps(double kw) {
        var steps = new ArrayList<Step>();
        for (double target : targetsKw(kw)) {
            boolean goesOn = !steps.isEmpty() && steps.getLast().kw() == target;
            steps.add(new Step(goesOn ? steps.removeLast().seconds() + 1 : 1, target));
        }
        if (steps.size() > Prequalifications.MOST_STEPS) {
            throw new InputException("the profile's target changes over " + Prequalifications.MOST_STEPS
                    + " times. Shorten its signal.");
        }
        return steps;
    }
}
