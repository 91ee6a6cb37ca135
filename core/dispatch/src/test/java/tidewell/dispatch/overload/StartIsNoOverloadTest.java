package tidewell.dispatch.overload;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.dispatch.Bench;

/** After a restart of all nodes, ticks are late and targets are lost while the logs are read back. */
class StartIsNoOverloadTest {
    private static final int PERIOD_MILLIS = 2_000;
    private static final int LATE_MILLIS = 1_500;

    private final TickLength tickLength = new TickLength();
    private final TriageTurn turn = new TriageTurn(tickLength::triage);
    private long nowMillis;
    private long seq;

    /** A node's only pool is never set aside. */
    StartIsNoOverloadTest() {
        tickLength
                .triage()
                .rank(PoolRank.of(Bench.POOL.toBuilder().setName("other").build()), ReplicaCost.of(100, true));
    }

    /** Ticks stay late and every target is lost. Says how long it takes until pools are set aside. */
    private long millisUntilTheCut() {
        long fromMillis = nowMillis;
        for (; tickLength.triage().servesAll() && nowMillis < fromMillis + 60_000; nowMillis += 100) {
            tick();
            if (nowMillis % PERIOD_MILLIS == 0) {
                turn.offered(++seq, nowMillis);
            }
        }
        return nowMillis - fromMillis;
    }

    private void tick() {
        tickLength.strain().ticked(nowMillis - LATE_MILLIS, nowMillis, 1);
        turn.tick(PoolRank.of(Bench.POOL), 100, true, true, nowMillis - LATE_MILLIS, nowMillis);
    }

    @Test
    void aStartHasTenSecondsAndIsThenTakenForAnOverload() {
        assertThat(millisUntilTheCut()).isBetween(12_000L, 17_000L);
    }

    @Test
    void itEndsWithThePoolsFirstTarget() {
        tick();
        turn.offered(++seq, nowMillis);
        turn.taken(seq, 0, nowMillis);

        assertThat(millisUntilTheCut()).isLessThan(7_000);
    }

    @Test
    void butNotWithAnOldOneThatTheReplicaOnlyFetches() {
        tick();
        turn.taken(++seq, 0, nowMillis);

        assertThat(millisUntilTheCut()).isGreaterThan(12_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 600_000})
    void coldCodeHasHalfAMinuteFromItsFirstTargetThoughSomeAreTaken(long idleMillis) {
        tickLength.triage().coldCode().expect();
        tick();
        nowMillis += idleMillis;
        turn.offered(++seq, nowMillis);
        turn.taken(seq, 0, nowMillis);

        assertThat(millisUntilTheCut()).isBetween(30_000L, 35_000L);
    }
}
