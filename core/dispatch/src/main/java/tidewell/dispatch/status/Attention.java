package tidewell.dispatch.status;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import tidewell.dispatch.notices.AlarmEpisode;
import tidewell.dispatch.status.PoolFinding.Cause;
import tidewell.dispatch.status.PoolFinding.Severity;
import tidewell.dispatch.wire.Alarm;
import tidewell.planner.model.Figures;
import tidewell.protocol.Commanding;
import tidewell.protocol.LoggedAlarms;
import tidewell.protocol.Pools;

/**
 * Tells what needs a person now from what is advice, and from what is neither. The status, the dashboard, the metrics and the
 * history of alarms all go by this. The operator's notices do not. See journal/decisions/alarms-and-advice.md.
 */
public final class Attention {
    /** Some units are always silent. A maker with this share of them silent has an outage. */
    private static final double OUTAGE_SHARE = 0.25;
    /** With fewer silent units than this, a share says little. */
    private static final int OUTAGE_UNITS = 5;

    /** Late meters and small steps alone take a small pool's figures about one band past its own. */
    private static final int CLEARLY_OFF_BANDS = 2;

    private Attention() {}

    /** Worst first. */
    static List<PoolFinding> findings(PoolStatus pool) {
        var found = new ArrayList<PoolFinding>();
        alarm(pool).ifPresent(found::add);
        for (Condition condition : pool.conditions()) {
            switch (condition) {
                case NO_COORDINATOR -> {
                    // Its figures and its order may be far behind.
                    return List.of(plain(Cause.NO_COORDINATOR, Severity.CRITICAL, 0));
                }
                case STOPPED -> found.add(plain(Cause.STOPPED, Severity.WARNING, 0));
                case MANUAL -> found.add(plain(Cause.MANUAL, Severity.WARNING, 0));
                case OPERATOR_SILENT -> found.add(plain(Cause.OPERATOR_SILENT, Severity.WARNING, 0));
                case SPENDING_RESERVE ->
                    found.add(plain(
                            Cause.SPENDING_RESERVE,
                            Severity.ADVICE,
                            (pool.targetWatts() < 0 ? -1 : 1) * pool.spentReserveWatts()));
                default -> {}
            }
        }
        for (int sign : new int[] {1, -1}) {
            pool.lack(sign).ifPresent(lack -> found.add(lacking(pool, sign, lack)));
        }
        found.sort(Comparator.comparing(PoolFinding::severity).thenComparing(PoolFinding::cause));
        return found;
    }

    /** The pool's alarm, unless it is a passing doubt. */
    public static Optional<PoolFinding> alarm(PoolStatus pool) {
        return pool.alarm()
                .filter(_ -> pool.lingering().alarmNeedsAPerson() || alarmNeedsAPerson(pool))
                .map(alarm -> new PoolFinding(
                        Cause.valueOf(alarm.getCause().name()),
                        Severity.valueOf(alarm.getSeverity().name()),
                        alarm.getWatts(),
                        0,
                        silentMaker(pool.figures()),
                        alarm.getDetail()));
    }

    /** By the figures of now. */
    static boolean alarmNeedsAPerson(PoolStatus pool) {
        return pool.alarm()
                .filter(alarm -> alarm.getCause() != Alarm.Cause.AT_RISK
                        || outlastsADropout(pool, alarm)
                        || isClearlyOff(pool, alarm)
                        || !silentMaker(pool.figures()).isEmpty())
                .isPresent();
    }

    /** A unit that drops out is in doubt until its hold ends. Its stand-ins then have a deadline, and the alarm its calm. */
    private static boolean outlastsADropout(PoolStatus pool, Alarm alarm) {
        long millis =
                (long) Commanding.LONGEST_HOLD_MILLIS + pool.settings().getDeadlineMs() + AlarmEpisode.CALM_MILLIS;
        return pool.wallSeconds() * 1_000 - alarm.getStartUs() / 1_000 >= millis;
    }

    /** By the estimate, and also by the meters with what silent units should still give. */
    private static boolean isClearlyOff(PoolStatus pool, Alarm alarm) {
        double farWatts = CLEARLY_OFF_BANDS * Pools.bandWatts(pool.settings(), pool.standingWatts());
        long givenWatts = pool.figures().deliveredWatts() + pool.figures().heldWatts();
        return Math.abs(alarm.getWatts()) > farWatts && Math.abs(pool.standingWatts() - givenWatts) > farWatts;
    }

    /** Of the makers that have an outage, the one with most silent units. Empty if none has. */
    private static String silentMaker(Figures figures) {
        List<Figures.Maker> out =
                figures.makers().stream().filter(Attention::hasOutage).toList();
        if (out.size() > 1 && out.size() == figures.makers().size()) {
            return LoggedAlarms.ALL_MAKERS;
        }
        // One unit is a dropout, even where it is all that a pool has of its maker.
        return out.stream()
                .filter(maker -> maker.overdue() > 1)
                .max(Comparator.comparingInt(Figures.Maker::overdue))
                .map(maker -> "maker " + maker.name())
                .orElse("");
    }

    public static boolean hasOutage(Figures.Maker maker) {
        return areMany(maker.overdue(), maker.answering() + maker.silent());
    }

    /** Whether so many of a maker's units point to a fault of the maker. */
    public static boolean areMany(int some, int all) {
        return some >= Math.min(OUTAGE_UNITS, all) && some > OUTAGE_SHARE * all;
    }

    /** A lack that only lingers has nothing missing. */
    private static PoolFinding lacking(PoolStatus pool, int sign, LackOfCover lack) {
        Figures.Direction way = sign > 0 ? pool.figures().up() : pool.figures().down();
        long hasWatts = switch (lack) {
            case POWER -> way.firmWatts();
            case SPEED -> way.inTimeWatts() + way.untestedWatts();
            case CHARGE -> way.lastingWatts();
            case UNTESTED -> way.inTimeWatts();
        };
        Cause cause = switch (lack) {
            case POWER -> Cause.LACKS_POWER;
            case SPEED -> Cause.LACKS_SPEED;
            case CHARGE -> Cause.LACKS_CHARGE;
            case UNTESTED -> Cause.UNTESTED;
        };
        long neededWatts = pool.neededWatts(sign, lack);
        return new PoolFinding(
                cause, Severity.ADVICE, sign * Math.max(0, neededWatts - hasWatts), sign * neededWatts, "", "");
    }

    private static PoolFinding plain(Cause cause, Severity severity, long watts) {
        return new PoolFinding(cause, severity, watts, 0, "", "");
    }
}
