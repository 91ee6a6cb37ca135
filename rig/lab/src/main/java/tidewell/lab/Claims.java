package tidewell.lab;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import tidewell.planner.model.Proof;
import tidewell.protocol.Pools;
import tidewell.protocol.log.PoolSettings;

/**
 * What the coordinator's proofs claimed of the pool's power, to be held against the truth. A false claim becomes a silent
 * miss only if the target is missed too, so these show a hole in the proof far sooner than misses do.
 */
final class Claims {
    /** Not a multiple of any period, so that claims are made at every age of a target. */
    static final int EVERY_MILLIS = 1_700;

    /** A verdict keeps this share of the band in hand. */
    private static final double SPARE_BAND_SHARE = 0.05;

    private record Claim(long fromMillis, long toMillis, Proof.Extremes proved) {}

    private final List<Claim> claims = new ArrayList<>();
    private final PoolSettings settings;

    Claims(PoolSettings settings) {
        this.settings = settings;
    }

    /** Asks a node what it can prove of the deadline that ends at this time of the scenario. */
    void ask(Node node, long nowMillis) {
        Proof proof = node.planner.proof(node.nowMillis());
        claims.add(new Claim(
                nowMillis - settings.getDeadlineMs(),
                nowMillis,
                proof.extremes(node.nowMillis() - settings.getDeadlineMs(), node.nowMillis())));
    }

    int count() {
        return claims.size();
    }

    /** How many said that power had been higher, or lower, than it ever was in their span. */
    long falseOnes(List<Recording.Sample> samples) {
        return claims.stream().filter(claim -> isFalse(claim, samples)).count();
    }

    private boolean isFalse(Claim claim, List<Recording.Sample> samples) {
        int found = Collections.binarySearch(
                samples,
                new Recording.Sample(claim.fromMillis * 1000, 0, 0, 0),
                Comparator.comparingLong(Recording.Sample::micros));
        DoubleSummaryStatistics watts = samples.subList(found < 0 ? -found - 1 : found, samples.size()).stream()
                .takeWhile(sample -> sample.micros() <= claim.toMillis * 1000)
                .mapToDouble(sample -> sample.deliveredKw() * 1000)
                .summaryStatistics();
        double spareWatts = SPARE_BAND_SHARE * Pools.bandWatts(settings, Math.round(watts.getAverage()));
        return claim.proved.highWatts() > watts.getMax() + spareWatts
                || claim.proved.lowWatts() < watts.getMin() - spareWatts;
    }
}
