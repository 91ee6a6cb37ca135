package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidewell.node.RevokedLines.Piece;
import tidewell.node.RevokedLines.Wanted;
import tidewell.web.identity.Distrust;

class RevokedLinesTest {
    /** So many that a part does not fit a piece. */
    private static final int MANY = 150_000;

    @Test
    void aNodeThatHasNothingIsSentAllInSmallPieces() {
        assertThat(sent(first(MANY), List.of()).stream().sorted().toList())
                .isEqualTo(first(MANY).stream().sorted().toList());
    }

    @Test
    void oneThatLacksAFewIsSentLittleElse() {
        List<String> newer = first(MANY + 5);

        assertThat(sent(newer, first(MANY)))
                .containsAll(newer.subList(MANY, MANY + 5))
                .hasSizeLessThan(MANY / 25);
    }

    @Test
    void equalListsHaveOneVersion() {
        assertThat(of(first(9).reversed()).version())
                .isEqualTo(of(first(9)).version())
                .isNotEqualTo(of(first(8)).version());
    }

    private static List<String> sent(List<String> theirs, List<String> own) {
        RevokedLines peer = of(theirs);
        var lines = new ArrayList<String>();
        for (Wanted wanted = of(own).lacking(); ; ) {
            Piece piece = peer.piece(wanted);
            assertThat(piece.lines()).hasSizeLessThanOrEqualTo(RevokedLines.MAX_LINES_OF_PIECE);
            lines.addAll(piece.lines());
            if (piece.last()) {
                return lines;
            }
            wanted = wanted.after(piece);
        }
    }

    private static RevokedLines of(List<String> lines) {
        return new RevokedLines(Distrust.parse(lines));
    }

    private static List<String> first(int count) {
        return IntStream.range(0, count)
                .mapToObj(serial -> "any:" + Integer.toHexString(serial))
                .toList();
    }
}
