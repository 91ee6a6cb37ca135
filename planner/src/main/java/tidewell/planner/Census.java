package tidewell.planner;

import java.util.Collection;
import java.util.List;

/** Works out a pool's figures for the people who watch it. */
final class Census {
    private static final double DROPOUT_CHANCE = 0.01;
    private static final double PROBATION_DROPOUT_CHANCE = 0.25;
    private static final double QUARTER_HOUR_SECONDS = 900;
    private static final double FOUR_HOURS_SECONDS = 4 * 3600;

    private Census() {}

    static Figures figures(List<TrackedUnit> units, Collection<Maker> makers, Survey survey, double targetWatts) {
        var counts = new java.util.LinkedHashMap<Maker, int[]>();
        makers.forEach(maker -> counts.put(maker, new int[3]));
        double deliveredWatts = 0;
        double baselineWatts = 0;
        for (TrackedUnit unit : units) {
            if (unit.enrolled().getStanding() == tidewell.protocol.log.Unit.Standing.RETIRED) {
                continue;
            }
            int[] count = counts.computeIfAbsent(unit.maker, _ -> new int[3]);
            if (survey.isAnswering(unit)) {
                count[0]++;
                count[2] += unit.isSetAside() || unit.meter.hasCeiling() ? 1 : 0;
                deliveredWatts += unit.watts();
                baselineWatts += unit.charge.baselineWatts();
            } else {
                count[1]++;
            }
        }
        List<Figures.Maker> byMaker = counts.entrySet().stream()
                .map(e -> new Figures.Maker(e.getKey().name, e.getValue()[0], e.getValue()[1], e.getValue()[2]))
                .toList();
        return new Figures(
                byMaker.stream()
                        .mapToInt(maker -> maker.answering() + maker.silent())
                        .sum(),
                byMaker.stream().mapToInt(Figures.Maker::answering).sum(),
                Math.round(deliveredWatts),
                Math.round(baselineWatts),
                Math.round(survey.heldWatts()),
                direction(survey, 1, targetWatts),
                direction(survey, -1, targetWatts),
                byMaker);
    }

    private static Figures.Direction direction(Survey survey, int sign, double targetWatts) {
        var now = new Reserve();
        var quarterHour = new Reserve();
        var fourHours = new Reserve();
        double usableWatts = 0;
        double joules = 0;
        for (Tier tier : survey.tiers) {
            double chance = tier.trusted ? DROPOUT_CHANCE : PROBATION_DROPOUT_CHANCE;
            usableWatts += tier.side(sign).usableWatts;
            for (int row = 0; row < tier.count; row++) {
                TrackedUnit unit = tier.units[row];
                double watts = unit.usableWatts(sign);
                double unitJoules = watts > 0 ? unit.charge.joules(sign) : 0;
                joules += unitJoules;
                now.add(unit.maker, watts, chance);
                quarterHour.add(unit.maker, Math.min(watts, unitJoules / QUARTER_HOUR_SECONDS), chance);
                fourHours.add(unit.maker, Math.min(watts, unitJoules / FOUR_HOURS_SECONDS), chance);
            }
        }
        double usedWatts = Math.max(0, sign * targetWatts);
        return new Figures.Direction(
                Math.round(usableWatts),
                now.firmWatts(),
                Math.round(Math.max(0, usableWatts - usedWatts)),
                now.firmWatts() >= usedWatts,
                Math.round(joules / 3600),
                quarterHour.firmWatts(),
                fourHours.firmWatts());
    }
}
