package tidewell.lab;

import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;
import tidewell.planner.Planner;
import tidewell.planner.model.Plan;
import tidewell.protocol.Aim;
import tidewell.scenario.Recipe;

/** Times a whole plan, survey included, for one pool of 60,000 units that has been following its targets. */
@State(Scope.Benchmark)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MILLISECONDS)
@Fork(1)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 5, time = 1)
public class PlannerBenchmark {
    private Planner planner = Planner.create();
    private long epoch;
    private long nowMillis;
    private long targetWatts;
    private long calls;

    @Setup
    public void followTargets() {
        var recipe = Recipe.parse("{pools: 1, duration_s: 6, activations: [{from_s: 0, to_s: 6, level: 0.6}]}");
        PoolCase pool = PoolCase.of(recipe.generate(), 0).getFirst();
        Run run = Run.of(pool, pool.settings(), Contender.TIDEWELL);
        planner = run.coordinator().planner;
        epoch = run.recording().revisions.getLast().allocation().getEpoch() + 1;
        nowMillis = run.coordinator().nowMillis();
        targetWatts = Math.round(pool.targets().getLast().kw() * 1000);
        System.gc();
    }

    /** A step of 2%, which is above the median of PJM's RegD. */
    @Benchmark
    public Plan ordinaryStep() {
        return plan(targetWatts + targetWatts / 50);
    }

    /** Nearly every unit gets a new setpoint. */
    @Benchmark
    public Plan fullReversal() {
        return plan(-targetWatts);
    }

    /** The time alternates, so that no plan can use the survey of the one before. */
    private Plan plan(long watts) {
        planner.aim(epoch, new Aim(watts, 0), nowMillis);
        return planner.plan(nowMillis + (calls++ & 1));
    }
}
