package tidewell.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.wire.Alarm;

class AlarmRouteTest {
    private static final Alarm AT_RISK =
            Alarm.newBuilder().setId(7).setCause(Alarm.Cause.AT_RISK).build();
    private static final Map<String, Alarm> TOLD = Map.of("north", AT_RISK);
    private static final long NOW_MICROS = 5_000_000;

    @Test
    void anAlarmIsToldAgainWhenItsCauseChangesAndNotWhenItsSizeDoes() {
        assertThat(AlarmRoute.news(Map.of(), TOLD, NOW_MICROS))
                .extracting(AlarmView::id, AlarmView::severity, AlarmView::cause, AlarmView::end)
                .containsExactly(tuple(7L, "warning", "at_risk", null));
        assertThat(AlarmRoute.news(TOLD, north(AT_RISK.toBuilder().setWatts(900)), NOW_MICROS))
                .isEmpty();
        assertThat(AlarmRoute.news(TOLD, north(AT_RISK.toBuilder().setCause(Alarm.Cause.DARK)), NOW_MICROS))
                .extracting(AlarmView::cause)
                .containsExactly("dark");
    }

    @Test
    void anAlarmGetsItsEndButNotBecauseAReplicaLeaves() {
        Instant now = Instant.ofEpochSecond(5);
        assertThat(AlarmRoute.news(TOLD, north(AT_RISK.toBuilder().setEndUs(NOW_MICROS)), 0))
                .extracting(AlarmView::end)
                .containsExactly(now);
        assertThat(AlarmRoute.news(TOLD, Map.of(), NOW_MICROS)).isEmpty();
        assertThat(AlarmRoute.news(
                        north(AT_RISK.toBuilder().setCause(Alarm.Cause.NO_COORDINATOR)), Map.of(), NOW_MICROS))
                .extracting(AlarmView::end)
                .containsExactly(now);
        assertThat(AlarmRoute.news(TOLD, north(AT_RISK.toBuilder().setId(8)), NOW_MICROS))
                .extracting(AlarmView::id, AlarmView::end)
                .containsExactly(tuple(7L, now), tuple(8L, null));
    }

    @Test
    void oneThatEndedAsItsReplicaLeftComesBackUnderANewId() {
        var ended = new HashMap<String, Long>();
        AlarmRoute.renameReturned(
                north(AT_RISK.toBuilder().setCause(Alarm.Cause.NO_COORDINATOR)), new HashMap<>(), ended);
        var now = new HashMap<>(TOLD);

        AlarmRoute.renameReturned(Map.of(), now, ended);

        assertThat(now.values()).extracting(Alarm::getId).containsExactly(8L);
    }

    @Test
    void thePoolsAlarmDoesNotEndWithAReplicaThoughNoCoordinatorWasHeard() {
        Map<String, Alarm> unjudged = north(AT_RISK.toBuilder().setId(8).setCause(Alarm.Cause.NO_COORDINATOR));
        var ended = new HashMap<String, Long>();

        AlarmRoute.renameReturned(unjudged, new HashMap<>(), ended);

        assertThat(AlarmRoute.news(unjudged, Map.of(), NOW_MICROS)).isEmpty();
        assertThat(ended).isEmpty();
    }

    private static Map<String, Alarm> north(Alarm.Builder alarm) {
        return Map.of("north", alarm.build());
    }
}
