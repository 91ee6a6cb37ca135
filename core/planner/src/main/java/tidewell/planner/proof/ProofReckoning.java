package tidewell.planner.proof;

import java.util.Arrays;
import java.util.BitSet;
import tidewell.planner.estimate.Delivery;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.estimate.UnreadTails;
import tidewell.planner.model.Proof;
import tidewell.planner.survey.UnitTable;

/**
 * Completes the metered power to a proof. From its last reading that is borne out, a unit counts as anything that it
 * was told, or may give unasked. While its whole maker is quiet, it counts as anything within its nameplate.
 */
final class ProofReckoning {
    /** Any longer, and the time that was waited for would have left the proof. */
    private static final double LONGEST_WAIT_SECONDS = 12;

    private final MeteredPower metered;
    private final KnownCommands commands;
    private final ProofTicks ticks;
    private final PowerEnvelope envelope;

    /** The units whose rows are not enough. */
    private final BitSet doubted = new BitSet();

    // What units add to single ticks, and to all from a tick on.
    private final ProofSums single = new ProofSums();
    private final ProofSums onward = new ProofSums();
    private final RestReadings rest = new RestReadings();

    private double awaitedSeconds;

    ProofReckoning(MeteredPower metered, KnownCommands commands) {
        this.metered = metered;
        this.commands = commands;
        ticks = metered.ticks;
        envelope = new PowerEnvelope(commands, ticks);
    }

    Proof take(UnitTable table, double listenedSeconds) {
        UnreadTails tails = table.tails;
        doubted.clear();
        single.clear();
        onward.clear();
        rest.clear();
        awaitedSeconds = ticks.newest() * ProofTicks.SECONDS;
        for (int slot = 0; slot < table.rows(); slot++) {
            double readSeconds = tails.get(slot, UnreadTails.READ_SECONDS);
            double vouchedSeconds = tails.get(slot, UnreadTails.VOUCHED_SECONDS);
            if (vouchedSeconds < readSeconds && ticks.after(vouchedSeconds) <= ticks.upTo(readSeconds)) {
                // The metered sums have a repeated value here, which may yet turn out to have been frozen.
                widen(vouchedSeconds, readSeconds, tails.get(slot, UnreadTails.FROZEN_WATTS));
            }
            if (listenedSeconds <= tails.get(slot, UnreadTails.ENOUGH_UNTIL) && !table.isQuiet(slot)) {
                await(tails, slot);
                add(tails, slot);
            } else {
                doubted.set(slot);
            }
        }
        table.forEach(doubted, unit -> add(tails, unit, listenedSeconds));
        rest.holdAndAdd(metered.rest, ticks);
        rest.addTo(single, ticks);
        long last = ticks.upTo(commands.completeUntilSeconds());
        int count = last < ticks.oldest() ? 0 : (int) (last - ticks.oldest() + 1);
        double[] least = new double[count];
        double[] most = new double[count];
        double[] noise = new double[count];
        double[] variance = new double[count];
        double[] unheard = new double[count];
        double unheardOnward = 0;
        double leastOnward = 0;
        double mostOnward = 0;
        for (int i = 0; i < count; i++) {
            long tick = ticks.oldest() + i;
            leastOnward += onward.get(tick, ProofSums.LEAST);
            mostOnward += onward.get(tick, ProofSums.MOST);
            unheardOnward += onward.get(tick, ProofSums.UNHEARD);
            unheard[i] = metered.sums.get(tick, ProofSums.UNHEARD) + unheardOnward;
            least[i] = metered.sums.get(tick, ProofSums.LEAST) + single.get(tick, ProofSums.LEAST) + leastOnward;
            most[i] = metered.sums.get(tick, ProofSums.MOST) + single.get(tick, ProofSums.MOST) + mostOnward;
            noise[i] = metered.sums.get(tick, ProofSums.NOISE) + single.get(tick, ProofSums.NOISE);
            variance[i] = metered.sums.get(tick, ProofSums.VARIANCE)
                    + single.get(tick, ProofSums.VARIANCE)
                    + metered.sums.sharedVariance(tick);
        }
        double readSeconds = Math.max(awaitedSeconds, ticks.newest() * ProofTicks.SECONDS - LONGEST_WAIT_SECONDS);
        return new Proof(ticks.oldest() * Proof.TICK_MILLIS, least, most, noise, variance)
                .withUnheard(unheard)
                .withUnsure(fromOldest(metered.unsureAboveWatts), fromOldest(metered.unsureBelowWatts))
                .readUntil(Math.round(readSeconds * 1e3));
    }

    private double[] fromOldest(double[] byIndex) {
        double[] column = new double[byIndex.length];
        Arrays.setAll(column, i -> byIndex[ProofTicks.index(ticks.oldest() + i)]);
        return column;
    }

    private void await(UnreadTails tails, int slot) {
        awaitedSeconds = Math.min(awaitedSeconds, tails.get(slot, UnreadTails.AWAITED_SECONDS));
    }

    private void add(UnreadTails tails, int slot) {
        boundFrom(
                tails.get(slot, UnreadTails.READ_SECONDS),
                tails.get(slot, UnreadTails.LEAST_WATTS),
                tails.get(slot, UnreadTails.MOST_WATTS));
        addRest(tails, slot);
    }

    private void addRest(UnreadTails tails, int slot) {
        long tick = ticks.after(tails.get(slot, UnreadTails.READ_SECONDS));
        if (tick <= ticks.newest() && !Double.isNaN(tails.get(slot, UnreadTails.REST_WATTS))) {
            rest.add(tick, tails.get(slot, UnreadTails.REST_WATTS), 0, tails.get(slot, UnreadTails.REST_VARIANCE));
        }
    }

    private void add(UnreadTails tails, TrackedUnit unit, double listenedSeconds) {
        if (unit.isAnswering(listenedSeconds)) {
            await(tails, unit.slot);
        }
        if (unit.statedDoubt != null) {
            unit.statedDoubt.forEach(this::widen);
        }
        if (UnreadTails.isBounded(unit) && unit.isAnswering(listenedSeconds)) {
            add(tails, unit.slot);
            return;
        }
        Delivery delivery = unit.delivery;
        boolean unheard = !unit.isAnswering(listenedSeconds) || !delivery.isUnbroken();
        if (unheard
                && (!unit.isRetired() || unit.isBetweenLogs())
                && ticks.after(delivery.seconds()) <= ticks.newest()) {
            onward.unheard(ticks.after(delivery.seconds()), unit.nameplateWatts);
            if (unit.maker.isQuiet() && !unit.isRetired()) {
                boundFrom(delivery.seconds(), -unit.nameplateWatts, unit.nameplateWatts);
                return;
            }
        }
        if (unit.isBetweenLogs()) {
            addRest(tails, unit.slot);
        }
        envelope.of(unit, delivery.seconds(), Double.NEGATIVE_INFINITY);
        boundFrom(delivery.seconds(), -unit.unasked.lastingWatts(-1), unit.unasked.lastingWatts(1));
        addEnvelope();
        if (envelope.goOnToKept(unit)) {
            addEnvelope();
        }
    }

    private void addEnvelope() {
        if (!envelope.isEmpty()) {
            boundFrom(envelope.startSeconds(), envelope.leastWatts(), envelope.mostWatts());
            boundFrom(envelope.endSeconds(), -envelope.leastWatts(), -envelope.mostWatts());
            envelope.fade(ticks.newest() * ProofTicks.SECONDS, single);
        }
    }

    private void boundFrom(double seconds, double leastWatts, double mostWatts) {
        long tick = ticks.after(seconds);
        if (tick <= ticks.newest()) {
            onward.bound(tick, leastWatts, mostWatts);
        }
    }

    private void widen(double fromSeconds, double untilSeconds, double watts) {
        if (fromSeconds < untilSeconds) {
            boundFrom(fromSeconds, -watts, watts);
            boundFrom(Math.min(untilSeconds, ticks.newest() * ProofTicks.SECONDS), watts, -watts);
        }
    }
}
