package tidewell.node.alarms;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import tidewell.protocol.log.Acknowledgement;
import tidewell.protocol.log.LoggedAlarm;

class IncidentTest {
    private static final long STANDS = -1;
    private static final Acknowledgement OF_A_WARNING =
            Acknowledgement.newBuilder().setBy("ada").build();
    private static final Acknowledgement OF_CRITICAL =
            OF_A_WARNING.toBuilder().setOfCritical(true).build();

    private final List<PoolAlarm> alarms = new ArrayList<>();

    @Test
    void aMakersOutageInAThousandPoolsIsOneIncidentUntilNoneHasStoodForAMinute() {
        for (int pool = 0; pool < 1_000; pool++) {
            add("p" + pool, pool, pool + 5, alarm -> alarm.setSilentMakers("maker acme"));
        }
        add("p0", 1_064, 1_070, alarm -> alarm.setSilentMakers("maker acme").setWatts(-3_000));
        add("p1", 1_131, STANDS, alarm -> alarm.setSilentMakers("maker acme"));
        add("p2", 3, 9, alarm -> alarm.setSilentMakers("maker bolt"));

        assertThat(incidents())
                .extracting(IncidentJson::id, IncidentJson::origin, IncidentJson::alarms, IncidentJson::kw)
                .containsExactly(
                        tuple("p1-1131", "maker acme", 1, 1.0),
                        tuple("p2-3", "maker bolt", 1, 1.0),
                        tuple("p0-0", "maker acme", 1_001, 1_002.0));
    }

    @Test
    void aLostSiteIsOneIncidentThoughEachPoolLostAnotherNode() {
        add("a", 0, 8, alarm -> alarm.addLostNodes(1).setCause(LoggedAlarm.Cause.NO_COORDINATOR));
        add("b", 2, 9, alarm -> alarm.addLostNodes(4).setSilentMakers("maker acme"));
        add("c", 1, 9, alarm -> alarm.addLostNodes(2));

        assertThat(incidents())
                .extracting(IncidentJson::origin, IncidentJson::cause, IncidentJson::pools)
                .containsExactly(
                        tuple("nodes in site s2", "short", List.of("c")),
                        tuple("nodes in site s1", "short", List.of("a", "b")));
    }

    @Test
    void aLaterAlarmWithNoOriginDoesNotPassForAcknowledged() {
        add("a", 0, STANDS, alarm -> alarm.addAcknowledgements(OF_CRITICAL));
        add("b", 10, STANDS, alarm -> alarm);
        add("c", 11, STANDS, alarm -> alarm);

        assertThat(incidents())
                .extracting(IncidentJson::pools, IncidentJson::acknowledged)
                .containsExactly(tuple(List.of("c"), false), tuple(List.of("a", "b"), true));
    }

    @Test
    void aWarningThatBecomesCriticalMustBeAcknowledgedAgain() {
        add(
                "a",
                0,
                STANDS,
                alarm -> alarm.setCritical(false).setSilentMakers("maker acme").addAcknowledgements(OF_A_WARNING));
        assertThat(incidents()).extracting(IncidentJson::acknowledged).containsExactly(true);
        add("b", 500, STANDS, alarm -> alarm.setSilentMakers("maker acme"));
        assertThat(incidents()).extracting(IncidentJson::acknowledged).containsExactly(false);
    }

    private void add(String pool, long fromSecond, long toSecond, UnaryOperator<LoggedAlarm.Builder> more) {
        var alarm = LoggedAlarm.newBuilder()
                .setId(fromSecond)
                .setCause(LoggedAlarm.Cause.SHORT)
                .setCritical(true)
                .setWatts(1_000)
                .setStartUs(fromSecond * 1_000_000);
        if (toSecond != STANDS) {
            alarm.setEndUs(toSecond * 1_000_000);
        }
        alarms.add(new PoolAlarm(pool, 0, more.apply(alarm).build()));
    }

    private List<IncidentJson> incidents() {
        return Incident.among(alarms, node -> "s" + node % 3).stream()
                .map(IncidentJson::of)
                .toList();
    }
}
