package tidewell.dispatch.links;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.unit.Report;

/** Unit 0 takes keep-alives, and unit 1 does not. Both are given 500 W for 3.3 s at time 0. */
class LeasesTest {
    private static final int WINDOW_MILLIS = 1_500;
    private static final Setpoints BOTH = Setpoints.newBuilder()
            .addAllSlots(List.of(0, 1))
            .addAllWatts(List.of(500, 500))
            .addAllHoldMs(List.of(3_300, 3_300))
            .build();

    private final Leases leases = new Leases();
    private final Setpoints first;
    private int revision;

    LeasesTest() {
        leases.grow(2);
        leases.heard(ReportRow.of(Report.newBuilder().setTakesKeepAlives(true).build()), -100);
        first = leases.logged(BOTH, Stamp.of(1, 0), WINDOW_MILLIS, 0);
    }

    @Test
    void onlyAUnitThatTakesThemGetsALeaseAndKeepAlives() {
        assertThat(first.getHoldMsList()).containsExactly(10_000, 3_300);
        assertThat(first.getLeaseMsList()).containsExactly(3_300, 0);

        Setpoints second = after(report(), 1_750, BOTH);

        assertThat(second.getSlotsList()).containsExactly(1);
        assertThat(second.getKeepAlives().getKeptStampsList()).containsExactly(Stamp.of(1, 0));
        assertThat(List.of(Leases.planned(first), Leases.planned(second))).containsOnly(BOTH);
    }

    @Test
    void aCommandTakesOverBeforeTheHoldWouldCutALeaseShort() {
        assertThat(after(report(), 6_500, BOTH).hasKeepAlives()).isTrue();
        assertThat(after(report(), 6_700, BOTH).hasKeepAlives()).isFalse();
    }

    @Test
    void whatAKeepAliveCouldNotDoIsLeftToACommand() {
        assertThat(after(report().setEpoch(0), 500, BOTH).hasKeepAlives())
                .as("unconfirmed")
                .isFalse();
        assertThat(after(report().setHoldLeftMs(1_400), 1_000, BOTH).hasKeepAlives())
                .as("might lapse")
                .isFalse();
        assertThat(after(report().setMeterAgeMs(1_100), 1_500, BOTH).hasKeepAlives())
                .as("still meter")
                .isFalse();
        assertThat(after(report(), 2_000, BOTH).hasKeepAlives()).isTrue();
        leases.tokenChanged();
        assertThat(after(report(), 2_500, BOTH).hasKeepAlives())
                .as("another token")
                .isFalse();
        assertThat(after(report(), 3_000, BOTH.toBuilder().setWatts(0, 501).build())
                        .hasKeepAlives())
                .as("a change")
                .isFalse();
    }

    @Test
    void aRevisionNeverHasOnlyKeepAlives() {
        var alone = Setpoints.newBuilder().addSlots(0).addWatts(500).addHoldMs(3_300);

        assertThat(after(report(), 1_750, alone.build()).getSlotsList()).containsExactly(0);
    }

    private Report.Builder report() {
        return Report.newBuilder()
                .setTakesKeepAlives(true)
                .setEpoch(1)
                .setRevision(revision)
                .setHoldLeftMs(1_600)
                .setDeliveredW(490 + revision);
    }

    private Setpoints after(Report.Builder report, long nowMillis, Setpoints planned) {
        leases.heard(ReportRow.of(report.build()), nowMillis);
        return leases.logged(planned, Stamp.of(1, ++revision), WINDOW_MILLIS, nowMillis);
    }
}
