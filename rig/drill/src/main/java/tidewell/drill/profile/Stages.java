package tidewell.drill.profile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.InputStreamReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tidewell.common.Table;

/** Samples by stage. A stack belongs to its innermost frame that a row of {@code stages.csv} names, by the first such row. */
public final class Stages {
    private static final int NAMED_CLASSES = 4;

    private record Rule(String stage, Pattern frames) {}

    private final List<Rule> rules = new ArrayList<>();
    private final Map<String, Optional<String>> stageOfFrame = new HashMap<>();
    private final Map<String, Map<String, Long>> byStageAndClass = new HashMap<>();

    /** A stack has its outermost frame first, and semicolons between frames. */
    Stages(String command, Map<String, Long> samplesByStack) {
        var text = new InputStreamReader(requireNonNull(Stages.class.getResourceAsStream("stages.csv")), UTF_8);
        Table.read("stages.csv", text, List.of("command", "stage", "frames"), row -> {
            if (List.of(command, "any").contains(row.text("command"))) {
                rules.add(new Rule(row.text("stage"), Pattern.compile(row.text("frames"))));
            }
        });
        samplesByStack.forEach((stack, samples) -> {
            List<String> frames = List.of(stack.split(";", -1)).reversed();
            byStageAndClass
                    .computeIfAbsent(stage(frames), _ -> new HashMap<>())
                    .merge(ownClass(frames), samples, Long::sum);
        });
    }

    private String stage(List<String> frames) {
        return frames.stream()
                .flatMap(frame -> stageOfFrame.computeIfAbsent(frame, this::stageOf).stream())
                .findFirst()
                .orElse("other");
    }

    private Optional<String> stageOf(String frame) {
        return rules.stream()
                .filter(rule -> rule.frames.matcher(frame).lookingAt())
                .map(Rule::stage)
                .findFirst();
    }

    private static String ownClass(List<String> frames) {
        return frames.stream()
                .filter(frame -> frame.startsWith("tidewell/") && !frame.startsWith("tidewell/protocol/"))
                .map(frame -> frame.replaceAll("[.$].*", "").replaceAll(".*/", ""))
                .findFirst()
                .orElse("libraries");
    }

    Map<String, Long> samples() {
        return byStageAndClass.entrySet().stream()
                .collect(Collectors.toMap(Map.Entry::getKey, stage -> sum(stage.getValue())));
    }

    /** A line for each stage, dearest first, with its dearest classes. Samples give only shares, of this measured whole. */
    public String table(double nanosPerUnitSecond) {
        double each = nanosPerUnitSecond
                / byStageAndClass.values().stream().mapToLong(Stages::sum).sum();
        return byStageAndClass.entrySet().stream()
                .sorted(Comparator.comparingLong(stage -> -sum(stage.getValue())))
                .map(stage -> String.format(
                        Locale.ROOT,
                        "  %-18s %6.0f   %s",
                        stage.getKey(),
                        sum(stage.getValue()) * each,
                        dearest(stage.getValue(), each)))
                .collect(Collectors.joining("\n"));
    }

    private static String dearest(Map<String, Long> byClass, double each) {
        return byClass.entrySet().stream()
                .sorted(Comparator.comparingLong(named -> -named.getValue()))
                .limit(NAMED_CLASSES)
                .map(named -> named.getKey() + " " + Math.round(named.getValue() * each))
                .collect(Collectors.joining(", "));
    }

    private static long sum(Map<String, Long> byClass) {
        return byClass.values().stream().mapToLong(Long::longValue).sum();
    }
}
