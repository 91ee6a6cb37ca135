package tidewell.drill.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tidewell.checker.Rules;
import tidewell.scenario.Target;

/** A scenario's target on the wall clock. It is retried until {@code giveUpMicros}, when the pool's next is due. */
record DueTarget(String pool, long seq, double kw, long dueMicros, long giveUpMicros) {
    /** The same seq with another value. */
    DueTarget contradicted() {
        return new DueTarget(pool, seq, kw + 1, dueMicros, giveUpMicros);
    }

    /** The targets must be in time order. Each pool's are numbered from 1. */
    static List<DueTarget> schedule(List<Target> targets, long zeroMicros) {
        Map<String, Long> seqs = new HashMap<>();
        targets.forEach(target -> seqs.merge(target.pool(), 1L, Long::sum));
        Map<String, Double> nextSeconds = new HashMap<>();
        List<DueTarget> latestFirst = new ArrayList<>();
        for (Target target : targets.reversed()) {
            double endSeconds = nextSeconds.getOrDefault(target.pool(), target.atSeconds() + Rules.LAST_HOLD_SECONDS);
            nextSeconds.put(target.pool(), target.atSeconds());
            latestFirst.add(new DueTarget(
                    target.pool(),
                    seqs.merge(target.pool(), -1L, Long::sum) + 1,
                    target.kw(),
                    zeroMicros + Rules.micros(target.atSeconds()),
                    zeroMicros + Rules.micros(endSeconds)));
        }
        return latestFirst.reversed();
    }
}
