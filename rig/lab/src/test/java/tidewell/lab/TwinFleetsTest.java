package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.protocol.log.Notice;
import tidewell.testkit.ExpectedToFail;

/** Two fleets send the same reports and give different power, so no rule is right of both. These are the bounds that hold. */
@Tag("slow")
class TwinFleetsTest {
    private static List<Hearing.Told> toldBefore(long millis, Hearing run) {
        return run.told.stream().filter(told -> told.atMillis() < millis).toList();
    }

    private static boolean isAlarm(Hearing.Told told) {
        return told.isWarning() && !told.notice().getAwaitingMeters();
    }

    private static boolean reached(Hearing run, int target) {
        return run.score().verdicts().get(target).reached();
    }

    @Test
    void powerThatSilentUnitsBeginToGiveIsToldOnceTheyReport() {
        String keys = "units: 200, duration_s: 90, events: [{at_s: 20, do: silence, units: {maker: m1}, for_s: 40}%s]";
        Hearing still = Hearing.of(keys.formatted(""), _ -> 0).run();
        Hearing giving = Hearing.of(
                        keys.formatted(", {at_s: 40, do: own_power, to_pct: -80, units: {maker: m1}}"), _ -> 0)
                .run();

        assertThat(toldBefore(60_000, giving)).isEqualTo(toldBefore(60_000, still));
        assertThat(List.of(reached(still, 25), reached(giving, 25))).containsExactly(true, false);
        assertThat(giving.falseMet()).allMatch(told -> told.atMillis() < 60_000);
        assertThat(toldBefore(64_000, giving)).anyMatch(told -> isAlarm(told) && told.atMillis() > 60_000);
    }

    private static Hearing firstReversalAfterARestOf(int millis, double share) {
        return firstReversalAfterARestOf(millis, share, 4);
    }

    private static Hearing firstReversalAfterARestOf(int millis, double share, int deadlineSeconds) {
        String keys = "deadline_s: " + deadlineSeconds
                + ", units: 120, duration_s: 44, drops_per_h: 0, slow_share: 0, columns: {sim_house_kw: 0.5, sim_reverse_ms: "
                + millis + "}";
        return Hearing.of(keys, seconds -> seconds < 29.9 ? 0.2 : share).run();
    }

    /** A rest that was never measured costs more than its own length, since no other unit may stand in meanwhile. */
    @Test
    void aTargetThatUnitsStateEnoughForIsNotShortWhileTheyMayStillSetOut() {
        Hearing brief = firstReversalAfterARestOf(2_000, -0.8, 6);
        Hearing lasting = firstReversalAfterARestOf(20_000, -0.8, 6);

        assertThat(lasting.kw(0, 32_000).toArray())
                .isEqualTo(brief.kw(0, 32_000).toArray());
        assertThat(List.of(reached(brief, 15), reached(lasting, 15))).containsExactly(true, false);
        assertThat(brief.told).noneMatch(told -> told.target() == 15 && told.is(Notice.Kind.SHORT));
        assertThat(toldBefore(36_000, lasting)).anyMatch(told -> told.target() == 15 && isAlarm(told));
    }

    @Test
    @ExpectedToFail("P220")
    void aFirstReversalAfterABriefRestIsReachedByTheUsualDeadline() {
        assertThat(reached(firstReversalAfterARestOf(2_000, -0.8), 15)).isTrue();
    }

    /** No figure is within a fifth of both lacks, which is what is asked of a first {@code short}. */
    @Test
    void oneBeyondAllUnitsLacksMoreIfTheyProveToRestLonger() {
        Hearing brief = firstReversalAfterARestOf(2_000, -3.5);
        Hearing lasting = firstReversalAfterARestOf(20_000, -3.5);

        assertThat(lasting.kw(0, 32_000).toArray())
                .isEqualTo(brief.kw(0, 32_000).toArray());
        assertThat(0.8 * lackKw(lasting, 15)).isGreaterThan(1.2 * lackKw(brief, 15));
        for (Hearing run : List.of(brief, lasting)) {
            assertThat(toldBefore(31_900, run))
                    .anyMatch(told -> told.target() == 15
                            && told.is(Notice.Kind.SHORT)
                            && (double) -told.notice().getMostW() <= 1e3 * lackKw(run, 15)
                            && (double) -told.notice().getLeastW() >= 1e3 * lackKw(run, 15));
        }
    }

    private static double lackKw(Hearing run, int target) {
        return Math.abs(run.score().verdicts().get(target).offKw());
    }

    private static Hearing tightFleetWithSilenceIn(String direction) {
        String keys = "units: 200, duration_s: 70, drops_per_h: 0, nameplate_ratio: 1.3, "
                + "events: [{at_s: 20, do: silence, direction: %s, units: {share: 0.3}}]".formatted(direction);
        return Hearing.of(keys, _ -> 0.9).run();
    }

    @Test
    void aLastingLackThatSilentUnitsMayFillHasAnAlarmForEachTargetAndNoShort() {
        Hearing hearing = tightFleetWithSilenceIn("up");
        Hearing cutOff = tightFleetWithSilenceIn("both");

        assertThat(cutOff.told).isEqualTo(hearing.told);
        for (int each = 18; each < 30; each++) {
            int target = each;
            assertThat(List.of(reached(hearing, target), reached(cutOff, target)))
                    .containsExactly(true, false);
            assertThat(toldBefore(2_000L * target + 4_000, cutOff))
                    .filteredOn(told -> told.target() == target)
                    .anyMatch(TwinFleetsTest::isAlarm)
                    .noneMatch(told -> told.is(Notice.Kind.SHORT));
        }
    }

    /** No node runs from 30 to 50 s, and every hold has ended by 45 s. */
    private static Hearing unreadUntil90From(int seconds) {
        String keys =
                "units: 200, duration_s: 130, drops_per_h: 0, events: [{at_s: 30, do: kill, node: [0, 1, 2], for_s: 20}, "
                        + "{at_s: %d, do: inverter_lost, units: {maker: m1}, for_s: %d}]"
                                .formatted(seconds, 90 - seconds);
        return Hearing.of(keys, at -> at < 40 ? 0.9 : 0.2).run();
    }

    @Test
    void invertersThatWereLostWhileNoNodeRanHoldAnAlarmOnlyUntilTheyAreRead() {
        Hearing off = unreadUntil90From(48);
        Hearing goingOn = unreadUntil90From(31);

        assertThat(List.of(reached(off, 40), reached(goingOn, 40))).containsExactly(true, false);
        for (Hearing run : List.of(off, goingOn)) {
            assertThat(run.falseMet()).isEmpty();
            assertThat(run.told).anyMatch(told -> told.target() == 40 && isAlarm(told));
            assertThat(run.told).anyMatch(told -> told.target() == 52 && told.is(Notice.Kind.MET));
            assertThat(toldBefore(130_000, run)).noneMatch(told -> told.atMillis() > 104_000 && isAlarm(told));
        }
    }
}
