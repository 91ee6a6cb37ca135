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
        assertThat(board.after(0, Duration.ZERO))
                .hasSize(NoticeBoard.KEPT)
                .first()
                .extracting(NoticeBoard.Posted::number)
                .isEqualTo(6L);
        assertThat(board.after(board.numberBefore(Duration.ofMillis(2_500)), Duration.ZERO))
                .hasSize(3);
        assertThat(board.after(board.count(), Duration.ZERO)).isEmpty();
    }
}
