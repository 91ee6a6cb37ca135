package tidewell.desk.offer;

import java.util.List;

/**
 * What the desk did to a pool in the time that its series tells of. Times are seconds of UTC.
 *
 * @param fromSecond before this, nothing was asked for or retention may have deleted the record
 * @param latelySecond since then the pool has worked for two days in all, or less if that is all that it has
 * @param changed what was added to the active ratings of units that the pool had, or taken off
 * @param joined the ratings of units that were new to it
 * @param withheld what grid limits kept back of those ratings, for each quarter-hour in which they did
 * @param tests when a prequalification test had some of the units
 */
public record PastConditions(
        long fromSecond,
        long latelySecond,
        List<Step> changed,
        List<Step> joined,
        List<Step> withheld,
        List<Stretch> tests) {
    public static final String ROUTE = "conditions.json";

    public static final PastConditions NONE = new PastConditions(0, 0, List.of(), List.of(), List.of(), List.of());

    public record Step(long second, double upKw, double downKw) {
        double kw(Way way) {
            return way == Way.UP ? upKw : downKw;
        }
    }

    public record Stretch(long fromSecond, long untilSecond) {}
}
