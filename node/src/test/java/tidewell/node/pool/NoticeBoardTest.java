package tidewell.node.pool;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import tidewell.node.ManualClock;
import tidewell.protocol.log.Notice;

class NoticeBoardTest {
    private final ManualClock clock = new ManualClock();
    private final NoticeBoard board = new NoticeBoard(clock, (_, _) -> {});

    @Test
    void itKeepsTheNewestAndItsNumbersShowWhatIsGone() throws InterruptedException {
        for (int i = 0; i < NoticeBoard.KEPT + 5; i++) {
            clock.advance(1_000);
            board.post("p", Notice.getDefaultInstance());
        }
        assertThat(board.warnings().after(0, Duration.ZERO))
                .hasSize(NoticeBoard.KEPT)
                .first()
                .extracting(NoticeBoard.Posted::number)
                .isEqualTo(6L);
        assertThat(board.warnings().after(board.warnings().numberBefore(Duration.ofMillis(2_500)), Duration.ZERO))
                .hasSize(3);
        assertThat(board.warnings().after(board.warnings().count(), Duration.ZERO))
                .isEmpty();
    }

    @Test
    void goodNewsIsOnlyAVerdictAndAReplayedNoticeIsNoNews() {
        board.post("p", Notice.newBuilder().setKind(Notice.Kind.MET).build());
        board.post("p", Notice.newBuilder().setReplayed(true).build());

        assertThat(board.verdicts().count()).isEqualTo(2);
        assertThat(board.warnings().count()).isEqualTo(1);
        assertThat(board.newest(10)).isEmpty();
    }
}
