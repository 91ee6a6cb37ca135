package tidewell.lab;

import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import tidewell.checker.AlarmScore;
import tidewell.checker.PoolScore;
import tidewell.common.Words;

/** The scores of any number of trials, added up. */
final class ScoreTally {
    static final String HEADER =
            "| delivered % | worst pool % | energy error % | overshoot % | longest outside s | stray % "
                    + "| silent | short unsaid | notice % | needless % | throughput | travel | turns/h | commands/unit/s "
                    + "| false bounds % | misses | traded % | false met | false alarms % | unalarmed | met % | episodes | unasked % |";

    private final Map<Miss, Integer> misses = new EnumMap<>(Miss.class);
    private AlarmScore alarms = AlarmScore.NONE;
    private int targets;
    private int met;
    private int episodes;
    private int delivered;
    private int silentMisses;
    private int impossibleWithoutShort;
    private int needlessNotices;
    private int noticed;
    private long claims;
    private long falseClaims;
    private int falseMet;
    private double strayShare;
    private double travelWatts;
    private double targetTravelWatts;
    private double turns;
    private double worstRate = 1;
    private double errorKwSeconds;
    private double wantedKwSeconds;
    private double tradedKwSeconds;
    private double grossJoules;
    private double netJoules;
    private double overshoot;
    private double unaskedShare;
    private double outsideSeconds;
    private long commands;

    private double poolSeconds;
    private double unitSeconds;

    synchronized void add(PoolCase pool, Recording recording, PoolScore score) {
        int targetsBefore = targets;
        int deliveredBefore = delivered;
        for (int target = 0; target < score.verdicts().size(); target++) {
            PoolScore.Verdict verdict = score.verdicts().get(target);
            Recording.Notices notices = recording.accepted.getOrDefault(target, new Recording.Notices());
            falseMet += notices.met && !verdict.reached() ? 1 : 0;
            if (verdict.scored()) {
                add(pool, target, verdict, recording);
            }
        }
        silentMisses +=
                (int) score.lapses().stream().filter(recording::isUntold).count();
        if (targets > targetsBefore) {
            worstRate = Math.min(worstRate, (double) (delivered - deliveredBefore) / (targets - targetsBefore));
        }
        alarms = alarms.plus(recording.alarms(score));
        episodes += recording.episodes.size();
        errorKwSeconds += score.errorKwSeconds();
        wantedKwSeconds += score.wantedKwSeconds();
        overshoot = Math.max(overshoot, score.overshoot());
        unaskedShare = Math.max(unaskedShare, score.unaskedShare());
        outsideSeconds = Math.max(outsideSeconds, score.outsideSeconds());
        strayShare = Math.max(strayShare, Objects.requireNonNullElse(score.strayShare(), 0.0));
        tradedKwSeconds += recording.desk.tradedKwh() * 3600;
        grossJoules += recording.wear.grossJoules;
        netJoules += recording.wear.netJoules;
        travelWatts += recording.wear.travelWatts;
        targetTravelWatts += pool.travelWatts();
        turns += recording.wear.turnsOfTheWorst();
        commands += recording.commands;
        claims += recording.claims.count();
        falseClaims += recording.claims.falseOnes(recording.unitSamples);
        double seconds = recording.samples.getLast().micros() / 1e6
                - pool.targets().getFirst().atSeconds();
        poolSeconds += seconds;
        unitSeconds += seconds * pool.units().size();
    }

    private void add(PoolCase pool, int target, PoolScore.Verdict verdict, Recording recording) {
        boolean accepted = recording.accepted.containsKey(target);
        Recording.Notices notices = recording.accepted.getOrDefault(target, new Recording.Notices());
        targets++;
        if (verdict.delivered(accepted)) {
            delivered++;
            met += notices.met ? 1 : 0;
            needlessNotices += notices.alarmed() && !notices.owed ? 1 : 0;
            noticed += notices.any() ? 1 : 0;
        } else {
            misses.merge(Miss.of(pool, target, verdict, accepted), 1, Integer::sum);
        }
        silentMisses += verdict.silentMiss(accepted, notices.any()) ? 1 : 0;
        impossibleWithoutShort += verdict.impossible() && accepted && !notices.shortfall ? 1 : 0;
    }

    int misses() {
        return targets - delivered;
    }

    int silentMisses() {
        return silentMisses;
    }

    int falseMet() {
        return falseMet;
    }

    long falseClaims() {
        return falseClaims;
    }

    int impossibleWithoutShort() {
        return impossibleWithoutShort;
    }

    int unalarmedMisses() {
        return alarms.unalarmedMisses();
    }

    double deliveredPercent() {
        return percent(delivered, targets);
    }

    double overshootPercent() {
        return 100 * overshoot;
    }

    double unaskedPercent() {
        return 100 * unaskedShare;
    }

    double strayPercent() {
        return 100 * strayShare;
    }

    double falseAlarmPercent() {
        return percent(alarms.falseAlarms(), alarms.soundTargets());
    }

    /** Of the delivered targets. */
    double metPercent() {
        return percent(met, delivered);
    }

    /** The energy through the batteries over that delivered. */
    double throughput() {
        return grossJoules / Math.max(netJoules, 1e-9);
    }

    double travel() {
        return travelWatts / Math.max(targetTravelWatts, 1);
    }

    double commandsPerUnitSecond() {
        return commands / Math.max(unitSeconds, 1);
    }

    /** A table row under {@link #HEADER}. */
    String row() {
        return String.format(
                Locale.ROOT,
                "| %6.2f | %5.1f | %5.2f | %5.1f | %4.1f | %4.1f | %d | %d | %4.1f | %4.1f | %.3f | %.2f | %3.0f | %.2f | %.1f | %s | %.0f | %d | %4.1f | %d | %4.1f | %d | %4.1f |",
                deliveredPercent(),
                100 * worstRate,
                percent(errorKwSeconds, wantedKwSeconds),
                overshootPercent(),
                outsideSeconds,
                strayPercent(),
                silentMisses,
                impossibleWithoutShort,
                percent(noticed, delivered),
                percent(needlessNotices, delivered),
                throughput(),
                travel(),
                3600 * turns / Math.max(poolSeconds, 1),
                commandsPerUnitSecond(),
                percent((double) falseClaims, (double) claims),
                misses.entrySet().stream()
                        .map(miss -> miss.getValue() + " " + Words.of(miss.getKey()))
                        .collect(Collectors.joining(", ")),
                percent(tradedKwSeconds, wantedKwSeconds),
                falseMet,
                falseAlarmPercent(),
                alarms.unalarmedMisses(),
                metPercent(),
                episodes,
                unaskedPercent());
    }

    private static double percent(double part, double whole) {
        return whole > 0 ? 100 * part / whole : 0;
    }
}
