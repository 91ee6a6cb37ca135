package tidewell.catalog.edit;

import static tidewell.protocol.AreaLimits.NONE;
import static tidewell.protocol.AreaLimits.NO_END;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidewell.catalog.change.RecordedChanges;
import tidewell.catalog.change.RowDifferences;
import tidewell.catalog.wire.LimitEdit;
import tidewell.protocol.AreaLimits;
import tidewell.protocol.StepFunction;
import tidewell.protocol.log.AreaLimit;
import tidewell.protocol.log.Change.Item.Subject;
import tidewell.protocol.log.Steps;

/** One area's limits while they are edited. Each reference has its own, so that a new order never lifts another. */
final class LimitRows {
    /** {@code name} is the area, the stretch of time and the reference. */
    record Change(String name, RowDifferences differences) {
        void noteIn(RecordedChanges recorded, String pool) {
            recorded.note(pool, Subject.LIMIT, name, differences);
        }
    }

    private record Sides(StepFunction up, StepFunction down) {
        Sides() {
            this(
                    new StepFunction(Steps.getDefaultInstance(), NONE),
                    new StepFunction(Steps.getDefaultInstance(), NONE));
        }
    }

    private final String area;
    private final Map<String, Sides> byReference = new TreeMap<>();

    private LimitRows(String area) {
        this.area = area;
    }

    static LimitRows none(String area) {
        return new LimitRows(area);
    }

    static LimitRows of(AreaLimit limit) {
        var rows = new LimitRows(limit.getArea());
        rows.load(limit.getUp(), Sides::up);
        rows.load(limit.getDown(), Sides::down);
        return rows;
    }

    private void load(AreaLimit.Side stored, Function<Sides, StepFunction> side) {
        for (AreaLimit.Row row : stored.getRowsList()) {
            side.apply(sidesOf(row.getReference())).set(row.getFromS(), row.getUntilS(), row.getWatts());
        }
    }

    private Sides sidesOf(String reference) {
        return byReference.computeIfAbsent(reference, _ -> new Sides());
    }

    /** The past stays as it was. */
    void apply(LimitEdit edit, long nowSecond) {
        long fromSecond = Math.max(nowSecond, edit.getFromS());
        for (Sides sides : edit.hasReference() ? List.of(sidesOf(edit.getReference())) : byReference.values()) {
            if (edit.hasUpW()) {
                sides.up().set(fromSecond, edit.getUntilS(), edit.getUpW());
            }
            if (edit.hasDownW()) {
                sides.down().set(fromSecond, edit.getUntilS(), edit.getDownW());
            }
        }
    }

    /** Without the rows that had ended by then. */
    AreaLimit.Builder toLimit(long second) {
        return AreaLimit.newBuilder()
                .setArea(area)
                .setUp(side(Sides::up, second))
                .setDown(side(Sides::down, second));
    }

    private AreaLimit.Side.Builder side(Function<Sides, StepFunction> side, long second) {
        List<AreaLimit.Row> rows = byReference.entrySet().stream()
                .flatMap(one -> rows(one.getKey(), side.apply(one.getValue()).toSteps()))
                .filter(row -> row.getUntilS() > second)
                .sorted(Comparator.comparingLong(AreaLimit.Row::getFromS))
                .toList();
        return AreaLimit.Side.newBuilder().addAllRows(rows).setLimit(AreaLimits.steps(rows));
    }

    /** The last step always ends a limit, if only at {@link AreaLimits#NO_END}. */
    private static Stream<AreaLimit.Row> rows(String reference, Steps steps) {
        return IntStream.range(0, steps.getFromSCount())
                .filter(step -> steps.getWatts(step) != NONE)
                .mapToObj(step -> AreaLimit.Row.newBuilder()
                        .setFromS(steps.getFromS(step))
                        .setUntilS(steps.getFromS(step + 1))
                        .setWatts(steps.getWatts(step))
                        .setReference(reference)
                        .build());
    }

    /** Each stretch from that second on in which a reference allows another power than it did. */
    List<Change> changesFrom(LimitRows old, long second) {
        var changes = new ArrayList<Change>();
        byReference.forEach((reference, sides) -> {
            Steps wasUp = old.sidesOf(reference).up().toSteps();
            Steps wasDown = old.sidesOf(reference).down().toSteps();
            Steps up = sides.up().toSteps();
            Steps down = sides.down().toSteps();
            var starts = new TreeSet<>(List.of(second));
            Stream.of(wasUp, wasDown, up, down).forEach(steps -> starts.addAll(steps.getFromSList()));
            for (long from : starts.tailSet(second)) {
                var differences = new RowDifferences()
                        .note(LimitEditor.UP, cell(wasUp, from), cell(up, from))
                        .note(LimitEditor.DOWN, cell(wasDown, from), cell(down, from));
                if (!differences.none()) {
                    String stretch =
                            RecordedChanges.stretch(from, Objects.requireNonNullElse(starts.higher(from), NO_END));
                    changes.add(new Change(
                            String.join(" ", area, stretch, reference).strip(), differences));
                }
            }
        });
        return changes;
    }

    private static Object cell(Steps limit, long second) {
        long watts = AreaLimits.wattsAt(limit, second);
        return watts == NONE ? "" : Double.valueOf(watts / 1e3);
    }
}
