package tidewell.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.Counters;
import tidewell.protocol.unit.Counters.Flag;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Report;

/** The unit has no link, so nothing but its looks at the meter makes the agent count. */
class AgentCountersTest implements Inverter {
    private final MemoryJournal journal = new MemoryJournal(10);
    private boolean hasOwnTimer = true;
    private boolean takesWrites = true;
    private double joules = 1e9;
    private double doubtJoules = 5e6;
    private long nowMillis = 7_000;
    private Agent agent = new Agent(1, this, journal);

    private void command(long epoch, int holdMillis) {
        var command = Command.newBuilder()
                .setBootId(1)
                .setApplyByMs(Long.MAX_VALUE)
                .setSetpointW(2_000)
                .setHoldMs(holdMillis);
        assertThat(agent.handle(1, Stamp.of(epoch, 0), command.build(), nowMillis))
                .isEqualTo(Outcome.APPLIED);
    }

    private void shareTheBatterysPower() {
        hasOwnTimer = false;
        agent = new Agent(1, this, journal);
    }

    private void give(int watts, int millis) {
        for (int passed = 0; passed < millis; passed += 500) {
            nowMillis += 500;
            joules += watts / 2.0;
            agent.expire(nowMillis);
            agent.look(nowMillis);
        }
    }

    @Test
    void eachDirectionIsCountedAndTheNextRecordHasTenSecondsOfTheFall() {
        command(1, 3_000);
        give(-800, 500);
        give(2_560, 2_500);
        give(1_500, 1_000);
        give(-10, 30_000);
        command(2, 10_000);
        give(1_000, 1_000);
        command(3, 10_000);

        assertThat(journal.records()).extracting(DeliveryRecord::getDeliveredW).containsExactly(2_000, 1_000);
        assertThat(journal.records())
                .extracting(DeliveryRecord::getCounters)
                .containsExactly(
                        Counters.newBuilder()
                                .setStartClockMs(7_000)
                                .setUpJ(6_400)
                                .setDownJ(400)
                                .build(),
                        Counters.newBuilder()
                                .setStartClockMs(41_000)
                                .setUpJ(1_000)
                                .setFallUpJ(1_500)
                                .setFallDownJ(90)
                                .build());
    }

    /** The inverter goes on for the given time into the pause. The agent's first call after it is a look, which notes. */
    @ParameterizedTest
    @CsvSource({"1000, 4000, 0", "2000, 6000, 0", "3000, 6000, 2000"})
    void aPausePastTheHoldDoesNotLengthenTheRecord(int followedMillis, int recordJoules, int fallJoules) {
        command(1, 3_000);
        give(2_000, 1_000);
        nowMillis += 6_000;
        joules += 2 * followedMillis;
        agent.look(nowMillis);
        assertThat(journal.noted().orElseThrow().getInForceMs()).isEqualTo(3_000);
        give(0, 500);
        command(2, 1_000);
        give(0, 1_000);

        assertThat(journal.records())
                .extracting(
                        DeliveryRecord::getInForceMs,
                        record -> record.getCounters().getUpJ(),
                        record -> record.getCounters().getFallUpJ())
                .containsExactly(tuple(3_000, recordJoules, 0), tuple(1_000, 0, fallJoules));
    }

    @Test
    void whatTheBatteryGivesWhileNoRecordCountsIsStatedWithItsDirection() {
        command(1, 1_000);
        give(0, 20_000);
        give(-3_000, 20_000);
        give(0, 20_000);
        command(2, 1_000);
        give(0, 1_000);

        Counters counters = journal.records().stream().toList().getLast().getCounters();
        assertThat(counters.getDoubtJ()).isEqualTo(60_000);
        assertThat(counters.getFlags()).isEqualTo(Flag.UNCOUNTED_DOWN_VALUE);
    }

    @Test
    void aRecordSaysIfItsSetpointWasNotReleasedAndARebootKeepsWhatFollowed() {
        shareTheBatterysPower();
        command(1, 1_000);
        takesWrites = false;
        give(2_000, 41_000);
        takesWrites = true;
        agent = new Agent(1, this, journal);
        command(2, 1_000);
        give(0, 1_000);

        assertThat(journal.records())
                .extracting(record -> record.getCounters().getFlags())
                .containsExactly(Flag.UNRELEASED_VALUE, Flag.UNCOUNTED_UP_VALUE);
    }

    /** 50 W make a watt-hour only in several such rests. */
    @Test
    void soIsASmallPowerInTheEnd() {
        for (int epoch = 1; epoch <= 9; epoch++) {
            command(epoch, 1_000);
            give(0, 11_000);
            give(50, 20_000);
        }

        assertThat(journal.records().stream()
                        .mapToInt(record -> record.getCounters().getDoubtJ())
                        .sum())
                .isBetween(8_000 - 3_600, 8_000);
    }

    @Test
    void aReportHasTheOpenRecordAsItWouldBeClosed() {
        command(1, 10_000);
        give(2_000, 1_000);
        nowMillis += 100;
        joules += 200;
        Report running = agent.report(0, nowMillis);
        agent.stop(nowMillis);
        Report stopped = agent.report(0, nowMillis);

        assertThat(running.getOpenRecord().getCounters().getUpJ()).isEqualTo(2_200);
        assertThat(stopped.getRecordsList()).containsExactly(running.getOpenRecord());
        assertThat(stopped.hasOpenRecord()).isFalse();
        assertThat(stopped.getRecordsHeld()).isOne();
    }

    @Test
    void aRebootLosesOnlyWhatFollowedTheLastNote() {
        shareTheBatterysPower();
        command(1, 10_000);
        give(2_000, 1_500);
        joules += 900;
        agent = new Agent(1, this, journal);
        agent = new Agent(1, this, journal);

        assertThat(agent.report(0, nowMillis).getRecordsList())
                .extracting(DeliveryRecord::getCounters)
                .containsExactly(Counters.newBuilder()
                        .setStartClockMs(7_000)
                        .setUpJ(3_000)
                        .setCutShort(true)
                        .build());
    }

    @Test
    void aRebootLosesNothingThatWasReported() {
        shareTheBatterysPower();
        command(1, 10_000);
        nowMillis += 100;
        joules += 200;
        DeliveryRecord.Builder reported = agent.report(0, nowMillis).getOpenRecord().toBuilder();
        reported.getCountersBuilder().setCutShort(true);
        agent = new Agent(1, this, journal);

        assertThat(journal.records()).containsExactly(reported.build());
    }

    @Test
    void aFallOutlastsRebootsAndIsHandedInOnce() {
        command(1, 3_000);
        give(2_000, 3_000);
        give(1_500, 1_000);
        agent = new Agent(1, this, journal);
        give(700, 1_000);
        for (int epoch = 2; epoch <= 4; epoch++) {
            agent = new Agent(1, this, journal);
            command(epoch, 3_000);
        }

        assertThat(journal.records())
                .extracting(record -> record.getCounters().getFallUpJ())
                .containsExactly(0, 1_500, 0);
    }

    @Test
    void onlyTheRecordInWhichTheCounterResetIsMarked() {
        for (int epoch = 1; epoch <= 3; epoch++) {
            command(epoch, 2_000);
            joules = epoch == 2 ? 0 : joules;
            give(2_000, 2_000);
        }
        assertThat(journal.records())
                .extracting(record -> record.getCounters().getBridged())
                .containsExactly(false, true, false);
    }

    @Test
    void aRecordHasWhatTheInverterDoubtedOfItAndOfTheFallBefore() {
        command(1, 1_000);
        doubtJoules += 700;
        give(2_000, 500);
        doubtJoules -= 400;
        give(2_000, 500);
        doubtJoules -= 300;
        give(1_000, 500);
        doubtJoules += 50;
        give(0, 500);
        agent = new Agent(1, this, journal);
        command(2, 1_000);
        give(2_000, 1_000);
        command(3, 1_000);
        doubtJoules = Double.NaN;
        give(2_000, 1_000);

        assertThat(journal.records())
                .extracting(record -> record.getCounters().getDoubtJ())
                .containsExactly(300, 50, 2_000);
    }

    @Test
    void aCrashPutsTheRestOfTheHoldInDoubtSinceTheInverterGoesOn() {
        command(1, 9_000);
        give(2_000, 1_000);
        agent = new Agent(2, this, journal);

        assertThat(journal.records())
                .singleElement()
                .satisfies(
                        record -> assertThat(record.getCounters().getDoubtJ()).isBetween(2 * 8_000, 2 * 12_000));
    }

    @Test
    void aFallWaitsForAsLongAsItTakesACommandToCome() {
        command(1, 3_000);
        give(2_000, 3_000);
        give(1_500, 1_000);
        give(0, 20_000);
        command(2, 500);
        give(0, 500);

        assertThat(agent.report(0, nowMillis).toString()).contains("fall_up_j: 1500");
    }

    @Override
    public void steer(int setpointWatts) {
        if (!takesWrites) {
            throw new IllegalStateException("no answer");
        }
    }

    @Override
    public boolean endsHolds() {
        return hasOwnTimer;
    }

    @Override
    public double deliveredJoules() {
        return joules;
    }

    @Override
    public double doubtJoules() {
        return doubtJoules;
    }

    @Override
    public void read(Report.Builder report) {}
}
