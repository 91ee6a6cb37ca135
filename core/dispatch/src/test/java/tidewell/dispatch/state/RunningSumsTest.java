package tidewell.dispatch.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RunningSumsTest {
    @Test
    void onlyTheNewestValuesCountHoweverManyCameBefore() {
        var sums = new RunningSums(3);
        LongStream.of(Long.MAX_VALUE, Long.MAX_VALUE, 7, 100, -20, 3).forEach(sums::add);
        assertThat(sums.ofNewest(3)).isEqualTo(83);
        assertThat(sums.ofNewest(1)).isEqualTo(3);
        assertThat(sums.ofNewest(0)).isZero();
    }
}
