package tidewell.node.clock;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import tidewell.protocol.Clock;

/**
 * The wall time that most machines agree on. Where there is no majority, the monotonic clock carries the last agreed
 * time on. So it does when most clocks step together, and then closes up with them slowly: the record measures durations by
 * this time. Any thread may read it.
 */
public final class AgreedClock implements Clock {
    /** Clocks this near agree. It is far more than NTP leaves, and far less than would matter to a statement. */
    private static final long TOLERANCE_MICROS = 500_000;

    private static final long FRESH_MILLIS = 5_000;

    /** 0.5%, which is how far off a duration is meanwhile. A step of 30 s is made up in 100 minutes. */
    private static final long SLEW_MICROS_PER_MILLI = 5;

    /**
     * What a node says of the time.
     *
     * @param onceConfirmed {@code agreedUs} is carried on from a time that had a majority
     */
    public record Reading(long machineUs, long agreedUs, boolean onceConfirmed, long uptimeMs) {}

    /** A reading as offsets from this process's monotonic clock, right to within {@code slackMicros}. */
    private record Witness(
            long machineOffset,
            long agreedOffset,
            boolean onceConfirmed,
            long startedMillis,
            long slackMicros,
            long heardMillis) {
        boolean shows(long offset) {
            return Math.abs(machineOffset - offset) <= TOLERANCE_MICROS + slackMicros;
        }

        boolean carries(long offset) {
            return Math.abs(agreedOffset - offset) <= TOLERANCE_MICROS + slackMicros;
        }
    }

    private record Agreement(long offset, Trust trust, boolean onceConfirmed) {}

    private final Clock machine;
    private final long startedMillis;
    private final Map<Integer, Witness> others = new HashMap<>();
    private final CompletableFuture<Boolean> checked = new CompletableFuture<>();
    private volatile Agreement agreement;
    private volatile Duration leap = Duration.ZERO;
    private long consideredMillis;
    private int clocksAsked = 1;

    public AgreedClock(Clock machine) {
        this.machine = machine;
        startedMillis = machine.nowMillis();
        consideredMillis = startedMillis;
        agreement = new Agreement(machine.wallMicros() - startedMillis * 1_000, Trust.ALONE, false);
    }

    @Override
    public long nowMillis() {
        return machine.nowMillis();
    }

    /** The machine's own clock while that agrees, since it is the finer one. */
    @Override
    public long wallMicros() {
        long carriedMicros = machine.nowMillis() * 1_000 + agreement.offset();
        long ownMicros = machine.wallMicros();
        return Math.abs(ownMicros - carriedMicros) <= TOLERANCE_MICROS ? ownMicros : carriedMicros;
    }

    @Override
    public Trust wallTrust() {
        return agreement.trust();
    }

    @Override
    public boolean isInDoubt() {
        return wallTrust() == Trust.DISPUTED || !checked.isDone();
    }

    /** How far this machine's clock is ahead of the agreed time. Zero while they agree. */
    public Duration machineError() {
        long errorMicros = machine.wallMicros() - machine.nowMillis() * 1_000 - agreement.offset();
        return Math.abs(errorMicros) <= TOLERANCE_MICROS ? Duration.ZERO : Duration.ofMillis(errorMicros / 1_000);
    }

    @Override
    public Duration leap() {
        return leap;
    }

    /** Done once the time has had a majority, or the cluster has no second clock. Until then it may be wrong by any amount. */
    public Future<?> checked() {
        return checked;
    }

    /** With this machine's. A first agreement takes most of them, since the few that are heard first may be wrong together. */
    synchronized void asks(int clocks) {
        clocksAsked = clocks;
    }

    void hasNoWitness() {
        checked.complete(true);
    }

    Reading reading() {
        return new Reading(machine.wallMicros(), wallMicros(), agreement.onceConfirmed(), nowMillis() - startedMillis);
    }

    /** The reading was taken between {@code askedMillis} and now. */
    synchronized void heard(int node, Reading reading, long askedMillis) {
        others.put(node, witness(reading, askedMillis));
        reconsider();
    }

    synchronized void reconsider() {
        long nowMillis = nowMillis();
        others.values().removeIf(witness -> nowMillis - witness.heardMillis() > FRESH_MILLIS);
        // This machine comes first, so that it goes by its own clock whenever that will do.
        var all = new ArrayList<Witness>();
        all.add(new Witness(
                machine.wallMicros() - nowMillis * 1_000,
                agreement.offset(),
                agreement.onceConfirmed(),
                startedMillis,
                0,
                nowMillis));
        all.addAll(others.values());
        Optional<Long> shown = majority(all);
        long slewMicros = (nowMillis - consideredMillis) * SLEW_MICROS_PER_MILLI;
        consideredMillis = nowMillis;
        Agreement next = shown.map(offset -> mayConfirm(offset, all)
                        ? closingUpWith(offset, all, slewMicros)
                        : new Agreement(offset, Trust.ALONE, false))
                .orElseGet(() -> carriedOn(all));
        leap = shown.filter(_ -> next.trust() == Trust.DISPUTED)
                .map(offset -> Duration.ofMillis((offset - next.offset()) / 1_000))
                .orElse(Duration.ZERO);
        agreement = next;
        if (next.onceConfirmed()) {
            checked.complete(true);
        }
    }

    private boolean mayConfirm(long offset, List<Witness> all) {
        return all.stream().anyMatch(Witness::onceConfirmed)
                || all.stream().filter(witness -> witness.shows(offset)).count() > clocksAsked / 2;
    }

    private Witness witness(Reading reading, long askedMillis) {
        long nowMillis = nowMillis();
        long middleMicros = (askedMillis + nowMillis) * 500;
        return new Witness(
                reading.machineUs() - middleMicros,
                reading.agreedUs() - middleMicros,
                reading.onceConfirmed(),
                nowMillis - reading.uptimeMs(),
                (nowMillis - askedMillis) * 500,
                nowMillis);
    }

    private static Optional<Long> majority(List<Witness> all) {
        return all.stream()
                .map(Witness::machineOffset)
                .filter(offset ->
                        all.stream().filter(witness -> witness.shows(offset)).count() > Math.max(1, all.size() / 2))
                .findFirst();
    }

    /**
     * Most clocks show this offset. It has leapt if most nodes that have had a majority carry another. One node's word is
     * not enough against another's, since its monotonic clock may have stood still with its virtual machine.
     */
    private static Agreement closingUpWith(long shown, List<Witness> all, long slewMicros) {
        List<Witness> keepers = all.stream().filter(Witness::onceConfirmed).toList();
        long carried = keepers.stream()
                .min(Comparator.comparingLong((Witness keeper) -> -carriers(keeper.agreedOffset(), keepers))
                        .thenComparing(keeper -> !keeper.carries(shown)))
                .map(Witness::agreedOffset)
                .orElse(shown);
        long offset = carried + Math.clamp(shown - carried, -slewMicros, slewMicros);
        return new Agreement(
                offset, Math.abs(shown - offset) <= TOLERANCE_MICROS ? Trust.CONFIRMED : Trust.DISPUTED, true);
    }

    private static long carriers(long offset, List<Witness> keepers) {
        return keepers.stream().filter(keeper -> keeper.carries(offset)).count();
    }

    /** The time that once had a majority, or else the one that has been kept for longest. */
    private static Agreement carriedOn(List<Witness> all) {
        Witness keeper = Collections.min(
                all,
                Comparator.comparing((Witness witness) -> !witness.onceConfirmed())
                        .thenComparingLong(Witness::startedMillis));
        Optional<Witness> backer = all.stream()
                .filter(witness -> witness.shows(keeper.agreedOffset()))
                .findFirst();
        boolean settled = backer.isPresent() && (keeper.onceConfirmed() || all.size() == 1);
        return new Agreement(
                backer.map(Witness::machineOffset).orElse(keeper.agreedOffset()),
                settled ? Trust.ALONE : Trust.DISPUTED,
                keeper.onceConfirmed());
    }
}
