package tidewell.verification.pool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.protocol.log.PoolSettings;

/** A schedule outlasts the operator's last target, and then ends. */
@Tag("slow")
class EndOfAScheduleTest {
    @Test
    void thePoolComesToRest() {
        assertThat(mostWattsFrom(70_000, 1)).isZero();
        assertThat(mostWattsFrom(70_000, 3)).isZero();
    }

    @Test
    void powerDoesNotStrayOnceItsDeadlineHasPassed() {
        assertThat(Math.max(mostWattsFrom(55_000, 1), mostWattsFrom(55_000, 3)))
                .isLessThan(Scene.POOL.getSoldW() / 100);
    }

    /** The schedule ends 50 s after the target. */
    private static long mostWattsFrom(long millis, int shards) {
        PoolSettings.Builder pool = Scene.POOL.toBuilder().setScheduleRampMs(0);
        pool.getScheduleBuilder()
                .getEnergyBuilder()
                .addFromS(25)
                .addWatts(30_000)
                .addFromS(70)
                .addWatts(0);
        var scene = new Scene(1, pool.build(), shards);
        scene.offer(scene.coordinator(), 1, -50_000);
        scene.timeline.run(millis);
        var watts = new LongSummaryStatistics();
        scene.timeline.every(100, () -> watts.accept(Math.abs(scene.watts())));
        scene.timeline.run(15_000);
        return watts.getMax();
    }
}
