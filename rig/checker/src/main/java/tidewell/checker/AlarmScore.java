package tidewell.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * Whether a control room could trust a pool's alarms. They are matched by time and not by epoch, as it hears them.
 *
 * @param soundTargets those around which the pool delivered every target
 * @param falseAlarms the sound targets during which an alarm arrived
 * @param plainMisses targets that power stayed far from, and times outside the corridor of over a deadline
 * @param unalarmedMisses the plain misses with no alarm, and no target that was not accepted, within a deadline
 */
public record AlarmScore(int soundTargets, int falseAlarms, int plainMisses, int unalarmedMisses) {
    public static final AlarmScore NONE = new AlarmScore(0, 0, 0, 0);

    /** Targets are known by their place in the score, and times are the scenario's. */
    public static AlarmScore judge(PoolScore score, int deadlineMillis, IntPredicate accepted, List<Long> alarmMicros) {
        long windowMicros = deadlineMillis * 1000L;
        List<PoolScore.Verdict> verdicts = score.verdicts();
        var heard = new TreeSet<>(alarmMicros);
        var told = new TreeSet<>(alarmMicros);
        var missed = new TreeSet<Long>();
        for (int i = 0; i < verdicts.size(); i++) {
            if (!accepted.test(i)) {
                told.add(dueMicros(verdicts, i));
            }
            if (!verdicts.get(i).delivered(accepted.test(i))) {
                missed.add(dueMicros(verdicts, i));
            }
        }
        int sound = 0;
        int falseAlarms = 0;
        for (int i = 0; i < verdicts.size(); i++) {
            long due = dueMicros(verdicts, i);
            if (verdicts.get(i).scored() && !any(missed, due - 2 * windowMicros, due + windowMicros)) {
                sound++;
                falseAlarms += any(heard, due, dueMicros(verdicts, i + 1) - 1) ? 1 : 0;
            }
        }
        List<Long> plain = plainMisses(score, windowMicros);
        long unalarmed = plain.stream()
                .filter(at -> !any(told, at - windowMicros, at + windowMicros))
                .count();
        return new AlarmScore(sound, falseAlarms, plain.size(), (int) unalarmed);
    }

    public AlarmScore plus(AlarmScore other) {
        return new AlarmScore(
                soundTargets + other.soundTargets,
                falseAlarms + other.falseAlarms,
                plainMisses + other.plainMisses,
                unalarmedMisses + other.unalarmedMisses);
    }

    private static List<Long> plainMisses(PoolScore score, long windowMicros) {
        List<Long> startMicros = new ArrayList<>();
        for (PoolScore.Verdict verdict : score.verdicts()) {
            if (verdict.scored() && verdict.plainlyMissed()) {
                startMicros.add(Rules.micros(verdict.target().atSeconds()));
            }
        }
        long scoredMicros = dueMicros(score.verdicts(), 0) + Rules.WARM_UP_SECONDS * Rules.SECOND_MICROS;
        for (PoolScore.Lapse lapse : score.lapses()) {
            long fromMicros = Math.max(lapse.startMicros(), scoredMicros);
            if (lapse.endMicros() - fromMicros > windowMicros) {
                startMicros.add(fromMicros);
            }
        }
        return startMicros;
    }

    /** One past the last target is the end of its time in force. */
    private static long dueMicros(List<PoolScore.Verdict> verdicts, int target) {
        return target < verdicts.size()
                ? Rules.micros(verdicts.get(target).target().atSeconds())
                : dueMicros(verdicts, target - 1) + Rules.LAST_HOLD_SECONDS * Rules.SECOND_MICROS;
    }

    private static boolean any(NavigableSet<Long> times, long since, long until) {
        Long first = times.ceiling(since);
        return first != null && first <= until;
    }
}
