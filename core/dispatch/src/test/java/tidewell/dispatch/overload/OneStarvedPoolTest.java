package tidewell.dispatch.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.Bench;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.overload.CpuStrain.Work;
import tidewell.dispatch.state.PoolState;
import tidewell.protocol.Clock;
import tidewell.protocol.Loop;
import tidewell.protocol.log.Enrolment;

/** A large pool's ticks take long, beside twenty replicas that are punctual. */
class OneStarvedPoolTest implements Loop, Clock {
    private static final int GAP_MILLIS = 200;
    private static final int OTHERS = 20;

    private final PoolState pool = new PoolState();
    private final TickLength node = new TickLength();
    private final CpuStrain strain = node.strain();
    private final ReplicaTicks ticks =
            new ReplicaTicks(new ReplicaEnvironment(0, 1, this, this, (_, _) -> {}, _ -> {}), this::tick, () -> {});
    private final List<Long> pausesMillis = new ArrayList<>();
    private Runnable timer = () -> {};
    private long timerMillis;
    private long nowMillis;
    private long endedMillis;
    private int tickMillis;
    private boolean waitsForProcessor = true;

    OneStarvedPoolTest() {
        var enrolment = Enrolment.newBuilder().setVersion(1).setSettings(Bench.POOL);
        for (int slot = 0; slot < TickLength.LARGE_POOL_UNITS; slot++) {
            enrolment.addUnits(Bench.UNITS.getFirst().toBuilder().setSlot(slot).setName("u" + slot));
        }
        pool.apply(enrolment.build());
        IntStream.range(0, OTHERS).forEach(_ -> node.join());
        ticks.follow(node);
        ticks.next(GAP_MILLIS);
    }

    @Test
    void theWholeNodeShedsWorkForItAndAsksForRelief() {
        run(2, 300);

        assertThat(strain.shed(nowMillis)).containsExactly(Work.READING, Work.SEALING, Work.REPORTS);
        assertThat(strain.staysStarved(nowMillis)).isTrue();
        assertThat(strain.isAtEase(nowMillis)).isFalse();

        run(1, 700);
        assertThat(strain.shed(nowMillis)).containsExactly(Work.values());

        run(40, 0);
        assertThat(strain.isStarved(nowMillis)).isFalse();
        assertThat(strain.shed(nowMillis)).doesNotContain(Work.REVISIONS);
    }

    @Test
    void notIfItsThreadHasACoreToItself() {
        waitsForProcessor = false;
        run(10, 700);

        assertThat(strain.shed(nowMillis)).isEmpty();
    }

    @Test
    void norForOneStall() {
        run(1, 700);
        waitsForProcessor = false;
        run(10, 0);

        assertThat(strain.shed(nowMillis)).isEmpty();
    }

    @Test
    void reportsGetTwiceAsLongAsEachTick() {
        run(6, 300);

        assertThat(pausesMillis).endsWith(600L, 600L, 600L);
    }

    private void run(int count, int eachMillis) {
        tickMillis = eachMillis;
        for (int until = pausesMillis.size() + count; pausesMillis.size() < until; ) {
            nowMillis = Math.max(nowMillis, timerMillis);
            timer.run();
        }
    }

    private void tick(long plannedMillis) {
        pausesMillis.add(nowMillis - endedMillis);
        ticks.stretchMillis(plannedMillis, pool, false);
        for (int other = 0; other < OTHERS; other++) {
            strain.ticked(nowMillis, nowMillis, OTHERS + 1);
        }
        ticks.next(GAP_MILLIS);
        endedMillis = nowMillis += tickMillis;
    }

    @Override
    public void scheduleRoutine(Runnable task, long delayMillis) {
        timer = task;
        timerMillis = nowMillis + delayMillis;
    }

    /** Signs of life are left out. */
    @Override
    public void schedule(Runnable task, long delayMillis) {}

    @Override
    public void execute(Runnable task) {
        task.run();
    }

    @Override
    public boolean waitsForProcessor() {
        return waitsForProcessor;
    }

    @Override
    public long nowMillis() {
        return nowMillis;
    }

    @Override
    public long wallMicros() {
        return nowMillis * 1_000;
    }
}
