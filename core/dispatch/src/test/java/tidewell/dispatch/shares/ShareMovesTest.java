package tidewell.dispatch.shares;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShareMovesTest {
    /** The share before was 40 of 80, either way. */
    @ParameterizedTest
    @CsvSource({"40, 80, 0", "20, 40, 0", "60, 120, 0", "50, 80, 0", "-70, -80, 0", "30, 80, 10", "15, 40, 5"})
    void onlyAFallBeyondThePoolsIsAMove(long shareWatts, long poolWatts, double movedWatts) {
        for (int sign : new int[] {1, -1}) {
            var moves = new ShareMoves();
            moves.movedWatts(sign * 40L, sign * 80L);

            assertThat(moves.movedWatts(sign * shareWatts, sign * poolWatts)).isEqualTo(movedWatts);
        }
    }
}
