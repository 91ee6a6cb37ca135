package tidewell.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JobHeadroomTest {
    private final JobHeadroom headroom = new JobHeadroom(32);
    private long nowNanos;
    private long cpuNanos;

    private int jobsAfter(int threads, double cores) {
        for (int look = 0; look < JobHeadroom.LOOKS_PER_VERDICT; look++) {
            nowNanos += 1_000;
            cpuNanos += Math.round(1_000 * cores);
            headroom.look(nowNanos, threads, () -> cpuNanos);
        }
        return headroom.jobs();
    }

    @Test
    void threadsThatGetTheirCoresOrHaveNoWorkAreNotLimited() {
        assertThat(jobsAfter(12, 6)).isEqualTo(32);
        assertThat(jobsAfter(0, 0)).isEqualTo(32);
        jobsAfter(1, 0);
        assertThat(headroom.isStarved()).as("with one job that is blocked").isFalse();
    }

    @Test
    void aStarvedProcessRunsFewJobsAtOnceAndThenTriesMore() {
        assertThat(jobsAfter(12, 0.3)).isEqualTo(1);
        assertThat(headroom.isStarved()).isTrue();
        assertThat(jobsAfter(1, 1)).isEqualTo(2);
        assertThat(jobsAfter(2, 2)).isEqualTo(3);
    }
}
