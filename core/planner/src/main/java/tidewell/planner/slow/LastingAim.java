package tidewell.planner.slow;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import tidewell.planner.estimate.Lesson;

/** How much of a log's aim has been asked for long enough to be worth the slow units' writes. */
final class LastingAim {
    private static final double LASTING_SECONDS = 120;

    /** A new planner need not have seen the first seconds of that, and a lesson has one aim for each such span. */
    private static final double SPAN_SECONDS = 15;

    private record Asked(double atSeconds, double watts, double bandWatts) {}

    /** Since the one that was in force {@link #LASTING_SECONDS} ago. */
    private final Deque<Asked> asked = new ArrayDeque<>();

    /** The time of the newest lesson, or for ever once this planner has steered. */
    private double knownSeconds = Double.NEGATIVE_INFINITY;

    /** The part of the newest aim that has been asked without a break. */
    double watts(double newestWatts, double bandWatts, double nowSeconds) {
        knownSeconds = Double.POSITIVE_INFINITY;
        asked.add(new Asked(nowSeconds, newestWatts, bandWatts));
        boolean lasted = false;
        while (asked.getFirst().atSeconds <= nowSeconds - LASTING_SECONDS) {
            lasted = asked.removeFirst().atSeconds > nowSeconds - 2 * LASTING_SECONDS;
        }
        double watts =
                lasted || asked.getFirst().atSeconds < nowSeconds - LASTING_SECONDS + SPAN_SECONDS ? newestWatts : 0;
        for (Asked each : asked) {
            watts = common(watts, each.watts);
        }
        return watts;
    }

    private static double common(double watts, double otherWatts) {
        return Math.clamp(watts, Math.min(0, otherWatts), Math.max(0, otherWatts));
    }

    /** A signal that only passes through zero will soon allow a quick pace again. */
    double widestBandWatts() {
        return asked.stream().mapToDouble(Asked::bandWatts).max().orElse(0);
    }

    /** The bands are left out, since an heir has others. */
    void recall(Lesson lesson, double takenSeconds) {
        List<Asked> had = lesson.isRead() ? List.of() : spans();
        List<Asked> spans = new ArrayList<>();
        for (int i = 0, count = lesson.count(had.size()); i < count; i++) {
            Asked span = i < had.size() ? had.get(i) : new Asked(0, 0, 0);
            spans.add(new Asked(lesson.time(span.atSeconds), lesson.wide(span.watts), 0));
        }
        if (lesson.isRead() && takenSeconds > knownSeconds) {
            knownSeconds = takenSeconds;
            asked.clear();
            asked.addAll(spans);
        }
    }

    private List<Asked> spans() {
        List<Asked> spans = new ArrayList<>();
        for (Asked each : asked) {
            if (spans.isEmpty() || each.atSeconds >= spans.getLast().atSeconds + SPAN_SECONDS) {
                spans.add(each);
            } else {
                Asked span = spans.removeLast();
                spans.add(new Asked(span.atSeconds, common(span.watts, each.watts), 0));
            }
        }
        return spans;
    }
}
