package tidewell.node;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.LoggerFactory;
import tidewell.dispatch.replay.PracticeTakeover;
import tidewell.node.pool.HostedPool;
import tidewell.node.pool.HostedPools;
import tidewell.protocol.Background;

/**
 * Has the code of a takeover compiled before it is needed. A node that has restarted leads nothing for a minute, and at a
 * second fault must take over many logs at once. See journal/decisions/full-size.md.
 */
final class TakeoverWarmUp {
    /** Cold code takes over fewer in time. */
    private static final int WORTHWHILE_UNITS = 30_000;
    /** Each rare case that no sample had sends some code back to the interpreter. */
    private static final int SAMPLES = 20;
    /** What a takeover calls once is optimised only after 60 in all, by `Tier4MinInvocationThreshold`. */
    private static final int ROUNDS_OF_A_SAMPLE = 4;
    /** It leaves the compilers time to keep up, and the cores to the real work. */
    private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(60);

    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

    private TakeoverWarmUp() {}

    /** Once for each process. */
    static void start(HostedPools pools) {
        Thread.ofPlatform()
                .name("practice")
                .daemon()
                .start(Background.task("practising a takeover", () -> practise(pools)));
    }

    private static void practise(HostedPools pools) {
        for (int samples = 0; samples < SAMPLES; ) {
            LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
            if (pools.all().stream().mapToLong(TakeoverWarmUp::steeredUnits).sum() < WORTHWHILE_UNITS) {
                continue;
            }
            for (HostedPool pool : pools.all()) {
                if (samples < SAMPLES && steeredUnits(pool) >= PracticeTakeover.UNITS) {
                    Optional<PracticeTakeover> practice = ask(pool);
                    practice.ifPresent(TakeoverWarmUp::play);
                    samples += practice.isPresent() ? 1 : 0;
                }
            }
        }
        LoggerFactory.getLogger(TakeoverWarmUp.class).info("the code for taking over a pool is warm");
    }

    private static void play(PracticeTakeover practice) {
        for (int round = 0; round < ROUNDS_OF_A_SAMPLE; round++) {
            var _ = practice.play();
            LockSupport.parkNanos(BETWEEN_ROUNDS.toNanos());
        }
    }

    private static long steeredUnits(HostedPool pool) {
        return pool.current()
                .filter(status -> !status.atRest())
                .map(status -> status.figures().units())
                .orElse(0);
    }

    private static Optional<PracticeTakeover> ask(HostedPool pool) {
        return pool.practice()
                .completeOnTimeout(Optional.empty(), BETWEEN_LOOKS.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }
}
