package tidewell.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidewell.testkit.VirtualTime;

class HeapGrowthTest {
    private long markings;
    private boolean allowed;

    @Test
    void theHeapMayGrowOnlyAtAMarkingThatSoonFollowsAnother() {
        var time = new VirtualTime(0);
        new HeapGrowth(time, () -> markings, () -> HeapGrowth.SMALL_BYTES, now -> allowed = now).keepLooking(time);
        time.pass(HeapGrowth.RARE_MILLIS);
        assertThat(allowed).isFalse();

        markings++;
        time.pass(HeapGrowth.RARE_MILLIS);
        assertThat(allowed).isTrue();
        time.pass(1_000);
        assertThat(allowed).isFalse();
    }

    @Test
    void aSmallHeapIsMarkedMoreOftenBeforeItGrows() {
        var time = new VirtualTime(0);
        new HeapGrowth(time, () -> markings, () -> HeapGrowth.SMALL_BYTES / 2, now -> allowed = now).keepLooking(time);
        time.pass(HeapGrowth.RARE_IF_SMALL_MILLIS - 1_000);
        assertThat(allowed).isTrue();

        time.pass(1_000);
        assertThat(allowed).isFalse();
    }
}
