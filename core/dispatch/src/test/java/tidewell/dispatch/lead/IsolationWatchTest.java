package tidewell.dispatch.lead;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IsolationWatchTest {
    private final IsolationWatch isolation = new IsolationWatch();

    @Test
    void whileThePoolIsDownEachTurnLastsLongerUntilItAnswers() {
        assertThat(IntStream.generate(this::newsOfATurn).limit(6)).containsExactly(40, 80, 160, 320, 640, 640);

        isolation.answered();

        assertThat(newsOfATurn()).isEqualTo(40);
    }

    private int newsOfATurn() {
        int news = 0;
        for (; !isolation.givesUp(); news++) {
            isolation.asked();
        }
        return news;
    }
}
