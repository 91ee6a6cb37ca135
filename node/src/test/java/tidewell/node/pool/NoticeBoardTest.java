package tidewell.node.pool;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import tidewell.protocol.Clock;
import tidewell.protocol.log.Notice;

class NoticeBoardTest implements Clock {
    private final NoticeBoard board = new NoticeBoard(this, (_, _) -> {});
    private long nowMillis;

    @Override
    public long nowMillis() {
        return nowMillis;
    }

    @Override
    public long wallMicros() {
        return 0;
    }

    @Test
    void itKeepsTheNewestAndItsNumbersShowWhatIsGone() throws InterruptedException {
        for (int i = 0; i < NoticeBoard.KEPT + 5; i++) {
            nowMillis += 1_000;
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
