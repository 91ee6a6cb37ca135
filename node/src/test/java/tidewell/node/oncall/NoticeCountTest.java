package tidewell.node.oncall;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidewell.protocol.log.Notice;

class NoticeCountTest {
    @Test
    void aNoticeThatAwaitsMetersIsCountedApartFromAlarms() {
        var doubt = Notice.newBuilder().setKind(Notice.Kind.UNCONFIRMED);
        assertThat(Metrics.kindOf(doubt.build())).isEqualTo("unconfirmed");
        assertThat(Metrics.kindOf(doubt.setAwaitingMeters(true).build())).isEqualTo("awaiting_meters");
    }
}
