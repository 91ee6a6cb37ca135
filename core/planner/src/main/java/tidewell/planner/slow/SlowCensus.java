package tidewell.planner.slow;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import tidewell.planner.figures.BesideSchedule;
import tidewell.planner.figures.Reserve;
import tidewell.planner.model.Figures;
import tidewell.planner.model.HouseTally;
import tidewell.planner.model.Troubles;
import tidewell.planner.model.UnheardBaseline;

/** Adds a log's slow units to what people are shown of its quick ones. */
final class SlowCensus {
    private static final double DROPOUT_CHANCE = 0.01;
    private static final double QUARTER_HOUR_SECONDS = 900;
    private static final double HOUR_SECONDS = 3_600;

    private final List<SlowUnit> units;
    private final List<SlowUnit> sound;
    private final List<String> makers;
    private final SlowQuotas quotas;
    private final double deadlineSeconds;
    private final double nowSeconds;
    private final double listenedSeconds;

    SlowCensus(
            Collection<SlowUnit> all,
            SlowQuotas quotas,
            double deadlineSeconds,
            double nowSeconds,
            double listenedSeconds) {
        units = all.stream().filter(unit -> !unit.isRetired()).toList();
        sound = units.stream()
                .filter(unit -> unit.isAnswering(listenedSeconds) && unit.isSound(nowSeconds))
                .toList();
        makers = sound.stream()
                .map(unit -> unit.enrolled().getMaker())
                .distinct()
                .toList();
        this.quotas = quotas;
        this.deadlineSeconds = deadlineSeconds;
        this.nowSeconds = nowSeconds;
        this.listenedSeconds = listenedSeconds;
    }

    /** Delivery has their readings as they are. What those have yet to show is in doubt. */
    Figures figures(Figures quick, SlowSums sums, double aimWatts) {
        List<SlowUnit> answering =
                units.stream().filter(unit -> unit.isAnswering(listenedSeconds)).toList();
        List<SlowUnit> read = answering.stream()
                .filter(unit -> !Double.isNaN(unit.readWatts()) && unit.strayWatts() == 0)
                .toList();
        double readWatts = sum(read, SlowUnit::readWatts);
        double unreadWatts = Math.abs(sum(answering, unit -> unit.watts(nowSeconds)) - readWatts)
                + sum(answering, unit -> Math.abs(unit.strayWatts()))
                + Math.max(sums.unseenWatts(1), sums.unseenWatts(-1));
        return new Figures(
                quick.units() + units.size(),
                quick.answering() + answering.size(),
                quick.deliveredWatts() + Math.round(readWatts),
                quick.baselineWatts() + Math.round(sum(answering, unit -> unit.charge.baselineWatts())),
                quick.heldWatts() + sums.heldWatts(),
                direction(1, quick.up(), sums, aimWatts),
                direction(-1, quick.down(), sums, aimWatts),
                makers(quick.makers()),
                worstFirst(quick.suspects(), suspects())
                        .filter(suspect -> suspect.trouble().compareTo(Figures.Trouble.SILENT) < 0)
                        .limit(Figures.MAX_SUSPECTS)
                        .toList(),
                quick.uncoveredWatts(),
                quick.unread() + answering.size() - read.size(),
                quick.unreadWatts() + Math.round(unreadWatts),
                quick.unheardBaseline().map(unheardBaseline()::plus),
                quick.announced());
    }

    private UnheardBaseline unheardBaseline() {
        var houses = new HouseTally();
        for (SlowUnit unit : units) {
            double watts = unit.charge.baselineWatts();
            double ageSeconds = listenedSeconds - unit.charge.baselineSeconds();
            houses.member(unit.slot());
            if (unit.isAnswering(listenedSeconds)) {
                houses.answering(watts, ageSeconds, unit.nameplateWatts());
            } else {
                houses.silent(
                        Double.isNaN(ageSeconds) ? Double.NaN : watts,
                        listenedSeconds - unit.heardSeconds(),
                        unit.nameplateWatts());
            }
        }
        return houses.sum();
    }

    /** Only units that meet the deadline count as firm. Each group is without its own worst maker, which errs low. */
    private Figures.Direction direction(int sign, Figures.Direction quick, SlowSums sums, double aimWatts) {
        List<SlowUnit> inTime = sound.stream()
                .filter(unit -> unit.landingSeconds() <= deadlineSeconds)
                .toList();
        SlowQuotas.Allowed now = quotas.allowed(sign, 0);
        SlowQuotas.Allowed coverTime = quotas.allowed(sign, Figures.COVER_MINUTES * 60);
        SlowQuotas.Allowed quarterHour = quotas.allowed(sign, BesideSchedule.SELLING_QUARTER_MINUTES * 60);
        SlowQuotas.Allowed fourHours = quotas.allowed(sign, BesideSchedule.FOUR_HOURS_MINUTES * 60);
        long usableWatts = quick.usableWatts() + Math.round(sum(sound, now.watts()));
        long inTimeWatts = Math.round(sum(inTime, now.watts()));
        double carriedWatts = inTime.isEmpty() ? sign * sums.watts(0) : (double) inTimeWatts;
        return new Figures.Direction(
                usableWatts,
                quick.firmWatts() + firmWatts(inTime, sign, now, 1),
                Math.round(Math.max(0, (double) quick.usableWatts() + carriedWatts - Math.max(0, sign * aimWatts))),
                quick.lastingWatts() + firmWatts(inTime, sign, coverTime, Figures.COVER_MINUTES * 60),
                quick.inTimeWatts() + inTimeWatts,
                quick.energyWattHours()
                        + Math.round(sum(sound, unit -> unit.charge.joules(sign, unit.enrolled())) / HOUR_SECONDS),
                quick.sellableQuarterHourWatts() + firmWatts(inTime, sign, quarterHour, QUARTER_HOUR_SECONDS),
                quick.sellableFourHoursWatts() + firmWatts(inTime, sign, fourHours, 4 * HOUR_SECONDS),
                quick.untestedWatts(),
                quick.withheld().plus(coverTime.withheld()));
    }

    private long firmWatts(List<SlowUnit> counted, int sign, SlowQuotas.Allowed allowed, double forSeconds) {
        var reserve = new Reserve(makers.size());
        for (SlowUnit unit : counted) {
            double watts = Math.min(
                    allowed.watts().applyAsDouble(unit), unit.charge.sustainedWatts(sign, forSeconds, unit.enrolled()));
            reserve.add(makers.indexOf(unit.enrolled().getMaker()), watts, DROPOUT_CHANCE);
        }
        return reserve.firmWatts();
    }

    private List<Figures.Maker> makers(List<Figures.Maker> quick) {
        Map<String, Figures.Maker> byName = new LinkedHashMap<>();
        quick.forEach(maker -> byName.put(maker.name(), maker));
        for (SlowUnit unit : units) {
            int answering = unit.isAnswering(listenedSeconds) ? 1 : 0;
            var its = new Figures.Maker(
                    unit.enrolled().getMaker(), answering, 1 - answering, unit.isSound(nowSeconds) ? 0 : answering);
            byName.merge(its.name(), its, Figures.Maker::plus);
        }
        return List.copyOf(byName.values());
    }

    /** @param quick the list of the quick units from its start, as far as the page reaches */
    Troubles troubles(Troubles quick, int offset, int limit) {
        List<Figures.Suspect> own = suspects();
        Map<Figures.Trouble, Integer> counts = new EnumMap<>(Figures.Trouble.class);
        counts.putAll(quick.counts());
        own.forEach(suspect -> counts.merge(suspect.trouble(), 1, Integer::sum));
        return new Troubles(
                counts, worstFirst(quick.page(), own).skip(offset).limit(limit).toList());
    }

    private List<Figures.Suspect> suspects() {
        List<Figures.Suspect> suspects = new ArrayList<>();
        for (SlowUnit unit : units) {
            Figures.Trouble trouble = unit.trouble(nowSeconds, listenedSeconds);
            if (trouble != null) {
                suspects.add(new Figures.Suspect(unit.enrolled().getName(), trouble));
            }
        }
        return suspects;
    }

    private static Stream<Figures.Suspect> worstFirst(List<Figures.Suspect> quick, List<Figures.Suspect> slow) {
        return Stream.concat(quick.stream(), slow.stream()).sorted(Comparator.comparing(Figures.Suspect::trouble));
    }

    private static double sum(List<SlowUnit> some, ToDoubleFunction<SlowUnit> value) {
        return some.stream().mapToDouble(value).sum();
    }
}
