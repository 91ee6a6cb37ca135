package tidewell.planner.survey;

import java.util.BitSet;
import tidewell.planner.estimate.CommandDelays;
import tidewell.planner.estimate.LinkEstimate;
import tidewell.planner.estimate.SentCommands;
import tidewell.planner.estimate.Stagger;
import tidewell.planner.tuning.SteeringRule;
import tidewell.protocol.Commanding;

/**
 * How long setpoints last, and when they are renewed. Each unit is renewed at its own phase of a fixed cycle, so that
 * the holds of any group that falls silent run out evenly, as a ramp that substitutes can follow.
 *
 * <p>A whole fence window is left of a hold at its renewal. That rides out a failover, and delays the cover for a trip.
 */
public final class Holds {
    /** Renewals go out in rounds this far apart. */
    public static final double ROUND_SECONDS = 0.5;

    private static final double CYCLE_SECONDS = 1.75;

    /** After a trip. It costs half as many commands again. */
    private static final double SHORT_CYCLE_SECONDS = 1;

    /** For a maker that nothing could replace. An early end of its holds would only begin the shortfall sooner. */
    private static final double LONG_CYCLE_SECONDS = 6.25;

    /** In a pool with a long deadline. Its ticks may be a second apart, and a round allows for a late one. */
    private static final double RARE_CYCLE_SECONDS = 5.5;

    static final double RARE_ROUND_SECONDS = 1.3;

    /** A renewal that is this late does not wait for a round. */
    public static final double OVERDUE_SECONDS = 0.35;

    /** A turn this share of a cycle after a round is taken in that round, so that jitter never renews a unit twice. */
    private static final double JITTER_SHARE = 0.03;

    static {
        assert ROUND_SECONDS + (1 + JITTER_SHARE) * LONG_CYCLE_SECONDS <= SentCommands.LONGEST_RENEWAL_SECONDS;
        assert RARE_ROUND_SECONDS + (1 + JITTER_SHARE) * RARE_CYCLE_SECONDS <= SentCommands.LONGEST_RENEWAL_SECONDS;
    }

    private final CommandDelays delays;
    private final Survey survey;
    private BitSet makersBeyondCover = new BitSet();

    public Holds(Survey survey, CommandDelays delays) {
        this.survey = survey;
        this.delays = delays;
    }

    /** By their numbers, the makers whose loss the rest of the pool could not make up. */
    public void beyondCover(BitSet makers) {
        makersBeyondCover = makers;
    }

    /** The hold for a command that leaves now. It lasts past the unit's next turn in a later round. */
    public double seconds(int slot, double nowSeconds) {
        double phase = Stagger.phase(slot);
        double cycleSeconds = cycleSeconds(slot);
        // A long cycle has no room for more.
        double roundSeconds = cycleSeconds < LONG_CYCLE_SECONDS ? roundSeconds() : ROUND_SECONDS;
        double turns = (nowSeconds + roundSeconds) / cycleSeconds - phase;
        return (Math.floor(turns + JITTER_SHARE) + 1 + phase) * cycleSeconds - nowSeconds + delays.fenceSeconds();
    }

    public double roundSeconds() {
        return survey.roundSeconds();
    }

    /** No hold is longer. One may begin at the very end of its window. */
    public double longestSeconds() {
        return Math.min(
                SentCommands.LONGEST_RENEWAL_SECONDS + delays.fenceSeconds(),
                Commanding.LONGEST_HOLD_MILLIS / 1e3 - delays.fenceSeconds());
    }

    /** What a command that leaves now would need as its hold, to end with the setpoint that a loaded unit has. */
    public double leftSeconds(int slot) {
        return Math.max(0, survey.table.renewals.bySeconds(slot) - survey.nowSeconds()) + delays.fenceSeconds();
    }

    private double cycleSeconds(int slot) {
        if (survey.table.renewals.areRare()) {
            return RARE_CYCLE_SECONDS;
        }
        if (makersBeyondCover.get((int) survey.table.value(slot, UnitTable.MAKER))
                && survey.follows(SteeringRule.LONG_HOLDS)) {
            return LONG_CYCLE_SECONDS;
        }
        return survey.unreachable.hasTrippedLately() && survey.follows(SteeringRule.SHORT_HOLDS)
                ? SHORT_CYCLE_SECONDS
                : CYCLE_SECONDS;
    }

    /** When the command that renews this hold should leave. */
    public static double renewBySeconds(LinkEstimate link, double holdEndSeconds) {
        return holdEndSeconds - link.latencySeconds() - link.fenceSeconds();
    }
}
