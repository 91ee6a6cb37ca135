package tidewell.planner.proof;

import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import tidewell.planner.estimate.Evidence;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.model.Proof;
import tidewell.planner.survey.UnitTable;

/** Gathers the evidence of a pool's reports, and makes a {@link Proof} of it when asked. */
public final class Prover {
    public final KnownCommands commands = new KnownCommands();

    private final UnitTable table;
    private final MeteredPower metered = new MeteredPower(commands);
    private final ProofReckoning reckoning = new ProofReckoning(metered, commands);

    private final CountedPower counted = new CountedPower(metered.ticks);

    private Proof proof = Proof.NONE;
    private double provedSeconds = Double.NEGATIVE_INFINITY;

    public Prover(UnitTable table) {
        this.table = table;
    }

    public Evidence evidence() {
        return metered;
    }

    /** It comes before the evidence of a report that was heard at this time. */
    public void advanceTo(double nowSeconds) {
        counted.clearUpTo(nowSeconds);
        metered.advanceTo(nowSeconds);
    }

    /** A unit has reported. It was believed to have so much power when it last did. */
    public void counted(TrackedUnit unit, double fromWatts, double fromSeconds) {
        counted.add(unit, fromWatts, fromSeconds);
    }

    /** Reads every unit's row, unless the last proof is young enough. Its times count from the planner's first moment. */
    public Proof proof(double nowSeconds, double listenedSeconds, double oldestSeconds) {
        if (nowSeconds >= provedSeconds + oldestSeconds) {
            advanceTo(nowSeconds);
            table.tails.bringUpToDate();
            proof = reckoning.take(table, listenedSeconds).withCounted(counted.take(table.tails, table.rows()));
            provedSeconds = nowSeconds;
        }
        return proof;
    }

    /** The pool's power at each tick of the last so many seconds, by the estimate in hindsight. It reads every unit's row. */
    public DoubleSummaryStatistics countedLately(double nowSeconds, double seconds) {
        advanceTo(nowSeconds);
        table.tails.bringUpToDate();
        double[] watts = counted.take(table.tails, table.rows());
        return Arrays.stream(watts, watts.length - (int) (seconds / ProofTicks.SECONDS), watts.length)
                .summaryStatistics();
    }
}
