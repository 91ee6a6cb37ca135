package tidewell.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import java.util.OptionalInt;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Report;

class AgentTest {
    private static final long BOOT = 11;

    private final IdealInverter inverter = new IdealInverter();
    private final Journal journal = new MemoryJournal(100);
    private Agent agent = new Agent(BOOT, inverter, journal);

    /** Delivers its setpoint at once. */
    private static final class IdealInverter implements Inverter {
        int watts;
        double joules;
        long nowMillis;
        boolean writesFail;
        boolean readsFail;

        long at(long millis) {
            joules += watts * (double) (millis - nowMillis) / 1000;
            nowMillis = millis;
            return millis;
        }

        @Override
        public void steer(int setpointWatts) {
            if (writesFail) {
                throw new IllegalStateException("timed out");
            }
            watts = setpointWatts;
        }

        @Override
        public double deliveredJoules() {
            mayFail();
            return joules;
        }

        @Override
        public void read(Report.Builder report) {
            report.setDeliveredW(watts);
            mayFail();
        }

        @Override
        public OptionalInt meterWatts() {
            mayFail();
            return OptionalInt.of(watts);
        }

        private void mayFail() {
            if (readsFail) {
                throw new IllegalStateException("timed out");
            }
        }
    }

    private static Command.Builder command(int watts) {
        return Command.newBuilder()
                .setBootId(BOOT)
                .setApplyByMs(1_000_000)
                .setSetpointW(watts)
                .setHoldMs(4_000);
    }

    private Outcome send(long token, long epoch, int revision, Command.Builder command, long atMillis) {
        return agent.handle(token, Stamp.of(epoch, revision), command.build(), inverter.at(atMillis));
    }

    private List<Long> turnsUsed(long fromMillis, long toMillis) {
        return LongStream.iterate(fromMillis, millis -> millis < toMillis, millis -> millis + 500)
                .filter(agent::takeTurn)
                .boxed()
                .toList();
    }

    @Test
    void aGapHoldsBackOnlyNewSetpointsOtherThanZero() {
        agent = new Agent(BOOT, new DataSheet(500, 10_000, 0), inverter, journal);
        assertThat(send(1, 1, 0, command(100), 0)).isEqualTo(Outcome.APPLIED);
        assertThat(send(1, 2, 0, command(200), 1_000)).isEqualTo(Outcome.TOO_SOON);
        assertThat(agent.report(0, 1_000))
                .extracting(Report::getEpoch, Report::getGapLeftMs)
                .containsExactly(1L, 9_000);
        assertThat(send(1, 3, 0, command(100), 2_000)).isEqualTo(Outcome.APPLIED);
        assertThat(send(1, 4, 0, command(100), 6_000)).as("it has run out").isEqualTo(Outcome.TOO_SOON);
        assertThat(send(1, 5, 0, command(0), 9_000)).isEqualTo(Outcome.APPLIED);
        assertThat(send(1, 6, 0, command(200), 9_999)).isEqualTo(Outcome.TOO_SOON);
        assertThat(send(1, 7, 0, command(200), 10_000)).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void followsAPaceAtItsOwnPhaseAndAcknowledgesAChangeAtOnce() {
        send(1, 1, 0, command(100).setPaceMs(2_200), 0);
        assertThat(turnsUsed(0, 4_000)).containsExactly(0L, 1_000L, 3_000L);
        assertThat(agent.report(0, 3_000).getPeriodMs()).isEqualTo(2_000);
        send(1, 2, 0, command(100).setPaceMs(2_000), 3_900);
        assertThat(turnsUsed(4_000, 6_000)).as("a renewal waits").containsExactly(5_000L);
        send(1, 3, 0, command(200).setPaceMs(-1), 5_900);
        assertThat(turnsUsed(6_000, 20_000)).containsExactly(6_000L, 7_000L, 17_000L);
        send(1, 4, 0, command(0), 19_900);
        assertThat(turnsUsed(20_000, 22_000)).hasSize(4);
    }

    @Test
    void learnsAMetersPeriodThroughRepeatedValuesAndForgetsAGlitch() {
        for (long millis = 0; millis <= 100_000; millis += Agent.LOOK_PERIOD_MILLIS) {
            boolean repeats = millis / 1_000 % 5 == 0;
            inverter.watts = millis == 20_300 ? 65_535 : (int) (millis / 1_000) - (repeats ? 1 : 0);
            agent.look(millis);
        }
        assertThat(agent.report(0, 100_050))
                .extracting(Report::getMeterAgeMs, Report::getMeterSpanMs)
                .containsExactly(1_050, 1_000);
    }

    @Test
    void aFailedWriteAppliesNothingAndIsUndoneInCaseItWasTaken() {
        send(1, 1, 0, command(100), 0);
        inverter.writesFail = true;
        assertThat(send(1, 2, 0, command(900), 1_000)).isEqualTo(Outcome.WRITE_FAILED);
        inverter.watts = 900;
        inverter.writesFail = false;
        assertThat(agent.report(0, 1_020).getEpoch()).isEqualTo(1);
        assertThat(inverter.watts).isEqualTo(100);
        assertThat(send(1, 2, 0, command(900), 1_050)).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void aHoldStillEndsAfterFailedWritesAndSoDoesAnEarlierBoots() {
        send(1, 1, 0, command(100), 0);
        inverter.writesFail = true;
        agent.expire(inverter.at(4_000));
        agent.expire(inverter.at(4_020));
        inverter.writesFail = false;
        agent.expire(inverter.at(4_040));
        assertThat(inverter.watts).isZero();
        assertThat(journal.records()).extracting(DeliveryRecord::getInForceMs).containsExactly(4_000);

        inverter.watts = 700;
        inverter.writesFail = true;
        agent = new Agent(BOOT + 1, inverter, journal);
        inverter.writesFail = false;
        agent.expire(0);
        assertThat(inverter.watts).isZero();
    }

    @Test
    void failedReadsAreUnknownAndClaimOnlyWhatWasMetered() {
        send(1, 1, 0, command(1_000), 0);
        agent.takeTurn(inverter.at(3_600));
        inverter.readsFail = true;
        agent.look(inverter.at(3_700));
        assertThat(agent.report(0, inverter.at(4_000)).hasDeliveredW()).isFalse();
        assertThat(inverter.watts).isZero();
        send(1, 2, 0, command(1_000), 9_000);
        inverter.readsFail = false;
        agent.expire(inverter.at(13_000));
        assertThat(journal.records()).extracting(DeliveryRecord::getDeliveredW).containsExactly(900, 0);
    }

    @Test
    void appliesCommandsOnlyInRisingOrder() {
        assertThat(send(1, 2, 1, command(100), 0)).isEqualTo(Outcome.APPLIED);
        assertThat(send(1, 2, 0, command(200), 1)).isEqualTo(Outcome.SUPERSEDED);
        assertThat(send(2, 1, 9, command(300), 2)).isEqualTo(Outcome.SUPERSEDED);
        assertThat(inverter.watts).isEqualTo(100);
        assertThat(send(2, 3, 0, command(400), 3)).isEqualTo(Outcome.APPLIED);
        assertThat(inverter.watts).isEqualTo(400);
    }

    @Test
    void aCopyNeitherExtendsTheHoldNorMakesARecord() {
        send(1, 1, 0, command(100), 0);
        assertThat(send(1, 1, 0, command(100), 900)).isEqualTo(Outcome.DUPLICATE);
        assertThat(agent.holdEndsMillis()).isEqualTo(4_000);
        agent.expire(inverter.at(4_000));
        assertThat(send(1, 1, 0, command(100), 4_100)).isEqualTo(Outcome.DUPLICATE);
        assertThat(inverter.watts).isZero();
        assertThat(journal.records()).hasSize(1);
    }

    @Test
    void refusesFromTheDeadlineOn() {
        assertThat(send(1, 1, 0, command(100).setApplyByMs(50), 49)).isEqualTo(Outcome.APPLIED);
        assertThat(send(1, 2, 0, command(200).setApplyByMs(50), 50)).isEqualTo(Outcome.LATE);
        assertThat(inverter.watts).isEqualTo(100);
    }

    @Test
    void aRefusedCommandStillRaisesTheTokenAndCarriesItsReceipt() {
        send(1, 1, 0, command(100), 0);
        send(1, 2, 0, command(100), 10);
        assertThat(send(5, 3, 0, command(1).setBootId(99).setStoredEpoch(1), 20))
                .isEqualTo(Outcome.WRONG_BOOT);
        assertThat(journal.records())
                .as("another boot's receipt may be for another journal")
                .hasSize(1);
        assertThat(send(4, 4, 0, command(1).setStoredEpoch(1), 30)).isEqualTo(Outcome.STALE_TOKEN);
        assertThat(journal.records()).isEmpty();
    }

    @Test
    void theHoldEndsWithinTenSecondsWhateverIsAsked() {
        send(1, 1, 0, command(100).setHoldMs(-1), 0);
        assertThat(agent.report(0, inverter.at(9_999)).getHoldLeftMs()).isEqualTo(1);
        Report after = agent.report(0, inverter.at(10_000));
        assertThat(inverter.watts).isZero();
        assertThat(after.getSetpointW()).isZero();
        assertThat(after.getEpoch()).isEqualTo(1);
        assertThat(after.getAppliedAgeMs()).isEqualTo(10_000);
    }

    @Test
    void recordsAreRepeatedUntilTheirReceipt() {
        send(1, 1, 0, command(100), 0);
        send(1, 1, 1, command(-300), 1_500);
        assertThat(agent.report(0, inverter.at(5_500)).getRecordsList())
                .extracting(
                        DeliveryRecord::getRevision,
                        DeliveryRecord::getDeliveredW,
                        DeliveryRecord::getInForceMs,
                        DeliveryRecord::getFirstSinceBoot)
                .containsExactly(tuple(0, 100, 1_500, true), tuple(1, -300, 4_000, false));
        agent.stored(Stamp.of(1, 0));
        assertThat(agent.report(0, 6_000).getRecordsCount()).isEqualTo(1);
        assertThat(agent.drained()).isFalse();
        agent.stored(Stamp.of(1, 1));
        assertThat(agent.drained()).isTrue();
    }

    @Test
    void aUnitAtWorkSendsEachNewRecordAtOnceAndRepeatsEveryTwoSeconds() {
        send(1, 1, 0, command(100).setHoldMs(9_000), 0);
        send(1, 1, 1, command(200).setHoldMs(9_000), 100);
        assertThat(agent.report(0, 200).getRecordsCount()).isOne();
        assertThat(agent.report(0, 1_700).getRecordsCount()).isZero();
        assertThat(agent.report(0, 2_200).getRecordsCount()).isOne();
        send(1, 1, 2, command(300).setHoldMs(9_000).setApplyByMs(3_000), 2_300);
        assertThat(agent.report(0, 2_700).getRecordsCount()).isEqualTo(2);
    }

    private static Command.Builder keepAlive(long epoch, int leaseMillis) {
        return command(0).clearHoldMs().setKeepsEpoch(epoch).setLeaseMs(leaseMillis);
    }

    @Test
    void keepAlivesCarryOneCommandAndOneRecordToTheEndOfItsHold() {
        send(1, 1, 0, command(100).setHoldMs(6_000).setLeaseMs(3_000), 0);
        assertThat(agent.holdEndsMillis()).isEqualTo(3_000);

        assertThat(send(1, 1, 1, keepAlive(1, 3_000), 2_000)).isEqualTo(Outcome.APPLIED);
        assertThat(agent.report(0, inverter.at(2_500)))
                .extracting(Report::getRevision, Report::getAppliedAgeMs, Report::getSetpointW, Report::getHoldLeftMs)
                .containsExactly(1, 500, 100, 2_500);
        assertThat(send(1, 1, 1, keepAlive(1, 3_000), 2_600)).isEqualTo(Outcome.DUPLICATE);
        assertThat(send(1, 3, 0, keepAlive(1, 3_000), 4_000)).isEqualTo(Outcome.APPLIED);

        assertThat(agent.holdEndsMillis()).isEqualTo(6_000);
        assertThat(agent.report(0, inverter.at(6_000)).getRecordsList())
                .extracting(DeliveryRecord::getEpoch, DeliveryRecord::getDeliveredW, DeliveryRecord::getInForceMs)
                .containsExactly(tuple(1L, 100, 6_000));
    }

    @Test
    void aKeepAliveIsFencedAndRevivesNothing() {
        send(5, 2, 0, command(100).setLeaseMs(2_000), 0);

        assertThat(send(4, 3, 0, keepAlive(2, 2_000), 100)).isEqualTo(Outcome.STALE_TOKEN);
        assertThat(send(5, 3, 0, keepAlive(2, 2_000).setApplyByMs(100), 100)).isEqualTo(Outcome.LATE);
        assertThat(send(5, 3, 0, keepAlive(1, 2_000), 100)).isEqualTo(Outcome.NOT_IN_FORCE);
        assertThat(send(5, 3, 0, keepAlive(2, 2_000), 2_000)).isEqualTo(Outcome.NOT_IN_FORCE);

        send(5, 4, 0, command(100).setLeaseMs(2_000), 2_100);
        assertThat(send(6, 5, 0, keepAlive(4, 2_000), 2_200)).isEqualTo(Outcome.NOT_IN_FORCE);
        assertThat(agent.holdEndsMillis()).isEqualTo(4_100);
    }

    @Test
    void aRebootKeepsTheTokenAndEveryRecordAndStopsTheInverter() {
        send(7, 1, 0, command(100), 0);
        send(7, 2, 0, command(200), 1_000);
        agent = new Agent(BOOT + 1, inverter, journal);

        assertThat(inverter.watts).isZero();
        assertThat(agent.report(0, 5).getEpoch()).isZero();
        assertThat(send(7, 3, 0, command(1), 5)).isEqualTo(Outcome.WRONG_BOOT);
        assertThat(send(6, 3, 0, command(1).setBootId(BOOT + 1), 5)).isEqualTo(Outcome.STALE_TOKEN);
        assertThat(send(7, 1, 0, command(1).setBootId(BOOT + 1), 5)).isEqualTo(Outcome.SUPERSEDED);
        assertThat(send(7, 3, 0, command(1).setBootId(BOOT + 1), 5)).isEqualTo(Outcome.APPLIED);
        assertThat(agent.report(0, inverter.at(4_005)).getRecordsList())
                .extracting(DeliveryRecord::getEpoch, DeliveryRecord::getFirstSinceBoot)
                .containsExactly(tuple(1L, true), tuple(2L, false), tuple(3L, true));
    }

    @Test
    void aFullJournalRefusesCommandsAndDropsNoRecord() {
        for (int epoch = 1; epoch <= 100; epoch++) {
            assertThat(send(1, epoch, 0, command(epoch), epoch)).isEqualTo(Outcome.APPLIED);
        }
        assertThat(send(1, 101, 0, command(1), 101)).isEqualTo(Outcome.JOURNAL_FULL);

        Report backlog = agent.report(0, inverter.at(4_100));
        assertThat(journal.records()).hasSize(100);
        assertThat(backlog.getRecordsCount()).isEqualTo(Agent.MAX_RECORDS_PER_REPORT);
        assertThat(backlog.getRecords(0).getEpoch()).isEqualTo(1);
        assertThat(send(1, 102, 0, command(1).setStoredEpoch(64), 4_200)).isEqualTo(Outcome.APPLIED);
    }
}
