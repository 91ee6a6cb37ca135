package tidewell.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tidewell.protocol.unit.Commands;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Reports;
import tidewell.protocol.unit.Standby;

class StandbyLinksTest {
    private static final List<String> HOLDERS = List.of("a", "b");
    private static final Downlink COMMANDS =
            Downlink.newBuilder().setCommands(Commands.getDefaultInstance()).build();

    private final StandbyLinks<String> links = new StandbyLinks<>();

    private static Downlink standby(boolean allowed) {
        return Downlink.newBuilder()
                .setStandby(Standby.newBuilder().setAllowed(allowed))
                .build();
    }

    private List<String> post(long atMillis) {
        return links.post(Reports.newBuilder().setSlotsVersion(atMillis).build(), HOLDERS, atMillis)
                .links();
    }

    @BeforeEach
    void goQuiet() {
        links.heard("a", standby(true), 0);
        assertThat(post(0)).isEqualTo(HOLDERS);
        links.heard("b", standby(true), 0);
        assertThat(post(500)).containsExactly("a");
    }

    @Test
    void aQuietLinkGetsAReportEveryTenSeconds() {
        assertThat(LongStream.rangeClosed(2, 50)
                        .map(turn -> turn * 500)
                        .filter(millis -> post(millis).contains("b")))
                .containsExactly(10_000L, 20_000L);
    }

    @Test
    void aHolderThatCallsGetsTheLastReportAtOnceAndAllThatFollow() {
        assertThat(links.heard("b", standby(false), 700).map(Reports::getSlotsVersion))
                .contains(500L);
        assertThat(post(1_000)).isEqualTo(HOLDERS);
    }

    @Test
    void aClosedLinkEndsTheQuiet() {
        links.closed("a");
        assertThat(post(1_000)).isEqualTo(HOLDERS);
    }

    @Test
    void soDoesACommandThatOnlyTheOtherLinkBrings() {
        links.heard("b", COMMANDS, 2_000);
        assertThat(post(2_100)).isEqualTo(HOLDERS);
        links.heard("a", COMMANDS, 2_200);
        assertThat(post(2_600)).containsExactly("a");
    }
}
