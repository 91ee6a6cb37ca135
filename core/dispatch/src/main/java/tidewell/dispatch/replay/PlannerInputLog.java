package tidewell.dispatch.replay;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Unit;

/** The recent {@link PlannerInput}s in their order, and the gist of all earlier ones. */
final class PlannerInputLog {
    /** A command that left before then has run out, and its power has faded, by the time of any target that is still due. */
    static final int KEPT_MILLIS = 30_000;

    /** Several for each unit of the largest log. */
    private static final int MOST_LINES = 1 << 18;

    /** A corridor reaches back to the targets before its own. */
    private static final int EARLIER_AIMS = 8;

    /** Some milliseconds' work. */
    private static final int ENROLLED_AT_ONCE = 8_192;

    private static final long NEVER = Long.MIN_VALUE;

    /** @param beforeReport the number of the first report that came after it */
    record Line(PlannerInput input, long atMillis, long beforeReport) {}

    /** A target is judged by the band and the deadline that it came under. */
    private record EarlierAim(Line line, PoolSettings settings) {}

    private final Deque<Line> lines = new ArrayDeque<>();
    private final Deque<EarlierAim> earlierAims = new ArrayDeque<>();
    private final List<Unit> units = new ArrayList<>();
    private PoolSettings settings = PoolSettings.getDefaultInstance();
    private PlannerInput.Unread unread = new PlannerInput.Unread(Map.of());
    private long forgottenStamp = Stamp.NONE;
    private long forgottenMillis = NEVER;
    private long firstHeardMillis = NEVER;

    void heard(long heardMillis) {
        if (firstHeardMillis == NEVER) {
            firstHeardMillis = heardMillis;
        }
    }

    void add(Line line) {
        if (line.input() instanceof PlannerInput.Enrolled && firstHeardMillis == NEVER) {
            keepGist(line);
        } else {
            lines.addLast(line);
        }
        tick(line.atMillis());
    }

    /** They would take the place of committed ones among the few that are kept. */
    void withdrawAimsAfter(long epoch) {
        Predicate<Line> withdrawn = line -> line.input() instanceof PlannerInput.Aimed aimed && aimed.epoch() > epoch;
        lines.removeIf(withdrawn);
        earlierAims.removeIf(aim -> withdrawn.test(aim.line));
    }

    void tick(long nowMillis) {
        while (lines.size() > MOST_LINES
                || (!lines.isEmpty() && lines.getFirst().atMillis() < nowMillis - KEPT_MILLIS)) {
            keepGist(lines.removeFirst());
        }
    }

    private void keepGist(Line line) {
        switch (line.input()) {
            case PlannerInput.Enrolled(var next, var changed) -> {
                settings = next;
                changed.forEach(this::enrol);
            }
            case PlannerInput.Commanded commanded -> {
                forgottenStamp = commanded.stamp();
                forgottenMillis = line.atMillis();
            }
            case PlannerInput.Missed _ -> forgottenMillis = line.atMillis();
            case PlannerInput.Aimed _, PlannerInput.GaveUpEarlierAims _ -> keepAim(line);
            case PlannerInput.Unread newer -> unread = newer;
            case PlannerInput.Passing _ -> {}
        }
    }

    /** A deadline can be far longer than lines are kept. */
    private void keepAim(Line line) {
        earlierAims.addLast(new EarlierAim(line, settings));
        long bygoneMillis = line.atMillis() - 2L * settings.getDeadlineMs();
        while (earlierAims.size()
                > (earlierAims.getFirst().line.atMillis() < bygoneMillis ? EARLIER_AIMS : MOST_LINES)) {
            earlierAims.removeFirst();
        }
    }

    /** They are in the order of their slots, of which a prequalification test has only some. */
    private void enrol(Unit unit) {
        int place = Collections.binarySearch(units, unit, Comparator.comparingInt(Unit::getSlot));
        if (place >= 0) {
            units.set(place, unit);
        } else {
            units.add(-place - 1, unit);
        }
    }

    /** A copy for a {@link PracticeTakeover}, with only the enrolment and the commands of the first slots, and their share of what is sold. */
    PlannerInputLog ofFirst(int slots) {
        var part = new PlannerInputLog();
        units.stream().takeWhile(unit -> unit.getSlot() < slots).forEach(part.units::add);
        part.settings = settings.toBuilder()
                .setSoldW(settings.getSoldW() / Math.max(1, units.size()) * part.units.size())
                .build();
        part.forgottenStamp = forgottenStamp;
        part.forgottenMillis = forgottenMillis;
        part.firstHeardMillis = firstHeardMillis;
        for (Line line : lines) {
            if (line.input() instanceof PlannerInput.Commanded revision) {
                PlannerInput kept = revision.only(i -> revision.setpoints().getSlots(i) < slots);
                part.lines.add(new Line(kept, line.atMillis(), line.beforeReport()));
            }
        }
        return part;
    }

    /** Whether it has long had so many units, and has commands from before this time. */
    boolean hasSteered(int leastUnits, long beforeMillis) {
        return units.size() >= leastUnits
                && lines.stream()
                        .takeWhile(line -> line.atMillis() < beforeMillis)
                        .anyMatch(line -> line.input() instanceof PlannerInput.Commanded revision
                                && revision.setpoints().getSlotsCount() > 0);
    }

    /** All that a new planner is to be told. It learns that commands were forgotten, and so proves nothing by their absence. */
    List<Line> whole() {
        var gist = new ArrayList<PlannerInput>();
        for (int from = 0; from <= units.size() && !settings.getName().isEmpty(); from += ENROLLED_AT_ONCE) {
            gist.add(new PlannerInput.Enrolled(
                    settings, List.copyOf(units.subList(from, Math.min(units.size(), from + ENROLLED_AT_ONCE)))));
        }
        if (!unread.bySlot().isEmpty()) {
            gist.add(unread);
        }
        long unknownUntilMillis = forgottenMillis != NEVER ? forgottenMillis : firstHeardMillis;
        if (unknownUntilMillis != NEVER) {
            gist.add(new PlannerInput.Missed(planner -> planner.commandsMissed(unknownUntilMillis)));
        }
        if (forgottenMillis != NEVER) {
            gist.add(new PlannerInput.Missed(planner -> planner.chargeInFull(unknownUntilMillis)));
        }
        if (forgottenStamp != Stamp.NONE) {
            gist.add(new PlannerInput.Commanded(forgottenStamp, Setpoints.getDefaultInstance(), forgottenMillis));
        }
        gist.addAll(earlierAimsUnderTheirSettings());
        return Stream.concat(gist.stream().map(input -> new Line(input, unknownUntilMillis, 0)), lines.stream())
                .toList();
    }

    private List<PlannerInput> earlierAimsUnderTheirSettings() {
        var inputs = new ArrayList<PlannerInput>();
        PoolSettings told = settings;
        for (EarlierAim aim : earlierAims) {
            if (inputs.isEmpty() && aim.line.input() instanceof PlannerInput.GaveUpEarlierAims) {
                continue;
            }
            if (!aim.settings.equals(told) && !aim.settings.getName().isEmpty()) {
                told = aim.settings;
                inputs.add(new PlannerInput.Enrolled(told, List.of()));
            }
            inputs.add(aim.line.input());
        }
        if (!told.equals(settings)) {
            inputs.add(new PlannerInput.Enrolled(settings, List.of()));
        }
        return inputs;
    }
}
