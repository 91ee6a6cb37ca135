package tidewell.catalog.edit;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summarizingLong;
import static java.util.stream.Collectors.toList;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tidewell.catalog.change.CatalogDraft;
import tidewell.catalog.change.PastRows;
import tidewell.catalog.change.RecordedChanges;
import tidewell.catalog.change.RequestTally;
import tidewell.catalog.change.RowDifferences;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.wire.BidBlock;
import tidewell.catalog.wire.PoolRow;
import tidewell.catalog.wire.ScheduleEdit;
import tidewell.catalog.wire.ScheduleEdits;
import tidewell.common.Numbers;
import tidewell.protocol.Award;
import tidewell.protocol.EnergySchedule;
import tidewell.protocol.Prequalifications;
import tidewell.protocol.StepFunction;
import tidewell.protocol.log.Change.Item.Subject;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Schedule;
import tidewell.protocol.log.Steps;

/** Changes what pools have sold for the time to come. The past stays as it was, since statements rest on it. */
final class ScheduleEditor {
    /** Each segment of the record carries the schedule, so it reaches no further either way than it must. */
    private static final Duration FURTHEST_AHEAD = Duration.ofDays(35);

    private static final Duration PAST_KEPT = Duration.ofDays(1);
    private static final int MAX_STEPS = 1_000;

    /** One of the schedule's step functions, as a column of the table. */
    private record Column(
            String name,
            Predicate<ScheduleEdit> given,
            ToLongFunction<ScheduleEdit> watts,
            Function<Schedule, Steps> steps) {
        List<BidTotals.Block> blocks(List<ScheduleEdit> byStart) {
            return BidTotals.sum(byStart.stream().filter(given).toList(), name, watts);
        }
    }

    private static final Column UP = new Column("up_kw", ScheduleEdit::hasUpW, ScheduleEdit::getUpW, Schedule::getUp);
    private static final Column DOWN =
            new Column("down_kw", ScheduleEdit::hasDownW, ScheduleEdit::getDownW, Schedule::getDown);

    private static final Column ENERGY =
            new Column("scheduled_kw", ScheduleEdit::hasScheduledW, ScheduleEdit::getScheduledW, Schedule::getEnergy);

    private final CatalogDraft draft;
    private final RequestTally tally;
    private final ScheduleEdits request;
    private final PastRows past;

    ScheduleEditor(CatalogDraft draft, RequestTally tally, ScheduleEdits request, PastRows past) {
        this.draft = draft;
        this.tally = tally;
        this.request = request;
        this.past = past;
    }

    void apply() {
        tally.warnOfThePast(request.getEditsList().stream()
                .filter(edit -> edit.getUntilS() <= request.getNowS())
                .count());
        request.getEditsList().stream()
                .sorted(Comparator.comparingLong(ScheduleEdit::getFromS))
                .collect(groupingBy(ScheduleEdit::getPool, TreeMap::new, toList()))
                .forEach(this::change);
    }

    private void change(String pool, List<ScheduleEdit> edits) {
        PoolRow row = draft.base()
                .directory()
                .poolRow(pool)
                .filter(Directory::isPool)
                .orElseThrow(() -> RequestTally.refusal(
                        edits.getFirst().getLine(), "there is no pool " + pool + ". See `tidewell pools list`."));
        PoolSettings old = row.getSettings();
        draft.concerns(pool);
        Schedule was = old.getSchedule();
        Steps energy = changed(old, was.getEnergy(), ENERGY, edits);
        Schedule.Builder schedule = was.toBuilder()
                .setUp(changed(old, was.getUp(), UP, edits))
                .setDown(changed(old, was.getDown(), DOWN, edits));
        replaceBids(row, edits);
        if (energy.getFromSCount() > 0) {
            schedule.setEnergy(energy);
        }
        if (schedule.getUp().equals(was.getUp())
                && schedule.getDown().equals(was.getDown())
                && energy.equals(was.getEnergy())) {
            tally.unchanged();
            return;
        }
        draft.pool(pool).setSettings(old.toBuilder().setSchedule(schedule)).setDefinitionVersion(draft.version());
        requireUnitsFor(old, draft.pool(pool).getSettings(), edits.getFirst());
        boolean begins = !hasAwards(was) && hasAwards(schedule.build());
        List<ScheduleEdit> awards =
                edits.stream().filter(UP.given().or(DOWN.given())).toList();
        if (begins && awards.stream().allMatch(edit -> edit.getUntilS() <= request.getNowS())) {
            throw RequestTally.refusal(
                    awards.getLast().getLine(),
                    "all awards of pool %s lie in the past, and as its first would leave it with nothing sold. Check the dates, or add a row of 0 kW for the time to come."
                            .formatted(pool));
        }
        tally.changed("changed", () -> described(pool, was, edits, begins));
        noteStretches(old, draft.pool(pool).getSettings());
    }

    private void replaceBids(PoolRow pool, List<ScheduleEdit> byStart) {
        var before = new ArrayList<BidBlock>();
        var after = new ArrayList<BidBlock>();
        for (Column column : List.of(UP, DOWN, ENERGY)) {
            var bids = new LoadedBids(column.name(), pool.getBidsList(), request.getNowS());
            before.addAll(bids.toBlocks());
            Steps sums = column.steps().apply(pool.getSettings().getSchedule());
            column.blocks(byStart).forEach(block -> bids.replace(block, sums));
            after.addAll(bids.toBlocks());
        }
        if (!after.equals(before)) {
            draft.pool(pool.getSettings().getName()).clearBids().addAllBids(after);
        }
    }

    /** A pool that is already short of units must still be able to lower what it owes. */
    private void requireUnitsFor(PoolSettings old, PoolSettings pool, ScheduleEdit first) {
        long backSecond = Prequalifications.backSecond(pool.getPrequalification());
        PoolRow row = draft.base().directory().poolRow(pool.getName()).orElseThrow();
        if (PrequalificationEditor.owesMoreThanTheRest(draft, row, pool, request.getNowS())
                && !PrequalificationEditor.owesMoreThanTheRest(draft, row, old, request.getNowS())) {
            throw RequestTally.refusal(
                    first.getLine(),
                    "units of pool %s are under test until %s, and too few are left to deliver this. Let it begin later, or end the test with `tidewell prequalify --pool %1$s --stop`."
                            .formatted(pool.getName(), Instant.ofEpochSecond(backSecond)));
        }
    }

    /** Each stretch of the time to come in which a power differs. */
    private void noteStretches(PoolSettings before, PoolSettings after) {
        var starts = new TreeSet<>(List.of(request.getNowS()));
        Stream.of(before.getSchedule(), after.getSchedule())
                .flatMap(schedule -> Stream.of(schedule.getUp(), schedule.getDown(), schedule.getEnergy()))
                .forEach(steps -> starts.addAll(steps.getFromSList()));
        for (long from : starts.tailSet(request.getNowS())) {
            String stretch =
                    RecordedChanges.stretch(from, Objects.requireNonNullElse(starts.higher(from), Long.MAX_VALUE));
            Award old = Award.at(before, from);
            Award award = Award.at(after, from);
            tally.recorded()
                    .note(
                            after.getName(),
                            Subject.AWARD,
                            stretch,
                            new RowDifferences()
                                    .note(UP.name(), old.upWatts() / 1e3, award.upWatts() / 1e3)
                                    .note(DOWN.name(), old.downWatts() / 1e3, award.downWatts() / 1e3));
            tally.recorded()
                    .note(
                            after.getName(),
                            Subject.SCHEDULE,
                            stretch,
                            new RowDifferences()
                                    .note(
                                            ENERGY.name(),
                                            StepFunction.wattsAt(
                                                            before.getSchedule().getEnergy(), from)
                                                    / 1e3,
                                            StepFunction.wattsAt(
                                                            after.getSchedule().getEnergy(), from)
                                                    / 1e3));
        }
    }

    private static boolean hasAwards(Schedule schedule) {
        return schedule.getUp().getFromSCount() + schedule.getDown().getFromSCount() > 0;
    }

    /** With the power and its time, in which a misread cell shows. */
    private String described(String pool, Schedule was, List<ScheduleEdit> byStart, boolean beginsAwards) {
        long fromSecond = Math.max(request.getNowS(), byStart.getFirst().getFromS());
        long untilSecond = byStart.stream().mapToLong(ScheduleEdit::getUntilS).reduce(fromSecond, Math::max);
        var text = new StringJoiner(
                "; ",
                "schedule %s from %s until %s: "
                        .formatted(pool, Instant.ofEpochSecond(fromSecond), Instant.ofEpochSecond(untilSecond)),
                "");
        for (Column column : List.of(UP, DOWN, ENERGY)) {
            List<BidTotals.Block> toCome = column.blocks(byStart).stream()
                    .filter(block -> block.untilSecond() > fromSecond)
                    .toList();
            LongSummaryStatistics watts = toCome.stream().collect(summarizingLong(BidTotals.Block::watts));
            long seconds = toCome.stream()
                    .mapToLong(block -> block.untilSecond() - Math.max(fromSecond, block.fromSecond()))
                    .sum();
            if (!toCome.isEmpty()) {
                text.add("%s %s for %s h%s"
                        .formatted(
                                column.name(),
                                range(watts),
                                Numbers.plain(Math.round(seconds / 36.0) / 100.0),
                                replaced(column.steps().apply(was), toCome, fromSecond)));
            }
        }
        return (beginsAwards ? text.add("from its first award on, it sells nothing outside its awards") : text)
                .toString();
    }

    /** A row is a new total, which its sender may take for an addition. */
    private static String replaced(Steps old, List<BidTotals.Block> blocks, long fromSecond) {
        var watts = new LongSummaryStatistics();
        for (BidTotals.Block block : blocks) {
            IntStream.rangeClosed(
                            Math.max(0, StepFunction.stepAt(old, Math.max(fromSecond, block.fromSecond()))),
                            StepFunction.stepAt(old, block.untilSecond() - 1))
                    .mapToLong(old::getWatts)
                    .filter(before -> before != 0 && before != block.watts())
                    .forEach(watts);
        }
        return watts.getCount() == 0 ? "" : ", in place of " + range(watts);
    }

    private static String range(LongSummaryStatistics watts) {
        return Numbers.plain(watts.getMin() / 1e3)
                + (watts.getMax() == watts.getMin() ? "" : " to " + Numbers.plain(watts.getMax() / 1e3));
    }

    /** The largest award or trade from that second on, without its sign. None may pass the pool's sold power. */
    static long largestWatts(Schedule schedule, long fromSecond) {
        return Stream.of(UP, DOWN, ENERGY)
                .map(column -> column.steps().apply(schedule))
                .flatMap(steps ->
                        steps.getWattsList().stream().skip(Math.max(0, StepFunction.stepAt(steps, fromSecond))))
                .mapToLong(Math::abs)
                .max()
                .orElse(0);
    }

    /** With each award and trade from that second on cut to its sold power. */
    static PoolSettings withinSoldPower(PoolSettings pool, long fromSecond) {
        UnaryOperator<Steps> cut = steps -> {
            var function = new StepFunction(steps);
            for (int i = 0; i + 1 < steps.getFromSCount(); i++) {
                if (steps.getFromS(i + 1) > fromSecond) {
                    function.set(
                            Math.max(fromSecond, steps.getFromS(i)),
                            steps.getFromS(i + 1),
                            Math.clamp(steps.getWatts(i), -pool.getSoldW(), pool.getSoldW()));
                }
            }
            return function.toSteps();
        };
        Schedule was = pool.getSchedule();
        return pool.toBuilder()
                .setSchedule(was.toBuilder()
                        .setUp(cut.apply(was.getUp()))
                        .setDown(cut.apply(was.getDown()))
                        .setEnergy(cut.apply(was.getEnergy())))
                .build();
    }

    private Steps changed(PoolSettings pool, Steps old, Column column, List<ScheduleEdit> byStart) {
        long earliestSecond = column.equals(ENERGY)
                ? EnergySchedule.firstChangeableSecond(pool, request.getNowS())
                : request.getNowS();
        var function = new StepFunction(old);
        for (BidTotals.Block block : column.blocks(byStart)) {
            check(pool, column, block);
            if (column.equals(ENERGY)) {
                warnIfTooLate(old, block, earliestSecond);
            }
            if (block.untilSecond() > earliestSecond) {
                function.set(Math.max(earliestSecond, block.fromSecond()), block.untilSecond(), block.watts());
            } else if (!column.equals(ENERGY)) {
                // An award that is over still shows that the pool now works by awards.
                function.set(earliestSecond, earliestSecond, StepFunction.wattsAt(old, earliestSecond));
            }
        }
        function.forgetBefore(past.horizon(request.getNowS(), PAST_KEPT));
        Steps steps = function.toSteps();
        if (steps.getFromSCount() > MAX_STEPS) {
            throw RequestTally.refusal(
                    0,
                    "%s of pool %s would change over %d times. Load the later days later."
                            .formatted(column.name(), pool.getName(), MAX_STEPS));
        }
        return steps;
    }

    /** Time that is still to come, and is yet too near for a step's ramp, keeps the power that it has. */
    private void warnIfTooLate(Steps old, BidTotals.Block block, long earliestSecond) {
        boolean running = block.fromSecond() <= request.getNowS();
        boolean whole = block.untilSecond() <= earliestSecond;
        boolean lost = LongStream.range(
                        Math.max(block.fromSecond(), request.getNowS()), Math.min(block.untilSecond(), earliestSecond))
                .anyMatch(second -> StepFunction.wattsAt(old, second) != block.watts());
        if (lost && (whole || !running)) {
            tally.warn("line %d: it is too late for the ramp of this scheduled_kw, so it counts %s"
                    .formatted(
                            block.line(),
                            whole ? "for nothing" : "only from " + Instant.ofEpochSecond(earliestSecond)));
        }
    }

    private void check(PoolSettings pool, Column column, BidTotals.Block block) {
        if (Math.abs(block.watts()) > pool.getSoldW()) {
            throw RequestTally.refusal(
                    block.line(),
                    "%s is more than the sold_kw of pool %s (%s). Check its unit, or raise sold_kw first."
                            .formatted(column.name(), pool.getName(), Numbers.plain(pool.getSoldW() / 1e3)));
        }
        if (block.untilSecond() > request.getNowS() + FURTHEST_AHEAD.toSeconds()) {
            throw RequestTally.refusal(
                    block.line(), "it ends over " + FURTHEST_AHEAD.toDays() + " days from now. Check the date.");
        }
    }
}
