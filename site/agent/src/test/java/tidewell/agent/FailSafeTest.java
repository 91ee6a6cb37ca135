package tidewell.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.OptionalInt;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Report;

/** Whatever the journal or the inverter does, the hold ends and each applied command has its one record. */
@Tag("slow")
class FailSafeTest {
    private static final long BOOT = 11;

    /** The inverter and the journal, whose calls are counted together. */
    private static final class Hardware implements Inverter, Journal {
        final MemoryJournal flash = new MemoryJournal(100);
        final List<Long> appended = new ArrayList<>();
        int watts;
        int calls;
        int failingFrom = Integer.MAX_VALUE;
        int failingCalls;
        boolean failedWritesAct;
        boolean readOnly;

        private void call() {
            if (++calls >= failingFrom && calls - failingFrom < failingCalls) {
                throw new IllegalStateException("call " + calls);
            }
        }

        private void write(Runnable effect) {
            if (!failedWritesAct) {
                call();
            }
            effect.run();
            if (failedWritesAct) {
                call();
            }
        }

        private void save(Runnable effect) {
            if (readOnly) {
                throw new IllegalStateException("read-only");
            }
            write(effect);
        }

        @Override
        public void steer(int setpointWatts) {
            write(() -> watts = setpointWatts);
        }

        @Override
        public double deliveredJoules() {
            call();
            return 0;
        }

        @Override
        public void read(Report.Builder report) {
            call();
        }

        @Override
        public OptionalInt meterWatts() {
            call();
            return OptionalInt.of(watts);
        }

        @Override
        public long token() {
            call();
            return flash.token();
        }

        @Override
        public void saveToken(long token) {
            save(() -> flash.saveToken(token));
        }

        @Override
        public int room() {
            call();
            return flash.room();
        }

        @Override
        public void append(DeliveryRecord record) {
            save(() -> {
                flash.append(record);
                appended.add(record.getEpoch());
            });
        }

        @Override
        public void note(DeliveryRecord soFar) {
            save(() -> flash.note(soFar));
        }

        @Override
        public Collection<DeliveryRecord> records() {
            call();
            return flash.records();
        }

        @Override
        public void forgetThrough(long stamp) {
            write(() -> flash.forgetThrough(stamp));
        }
    }

    private static Outcome send(Agent agent, long token, long epoch, long nowMillis) {
        var command = Command.newBuilder()
                .setBootId(BOOT)
                .setApplyByMs(nowMillis + 1)
                .setSetpointW(1_000 + (int) epoch)
                .setHoldMs(1_500);
        agent.see(token);
        return agent.handle(token, Stamp.of(epoch, 0), command.build(), nowMillis);
    }

    /** Commands that are replaced and that run out, new tokens, reports and receipts. Gives the number of calls. */
    private static int play(int failingFrom, int failingCalls, boolean failedWritesAct, long linkedFromMillis) {
        var hardware = new Hardware();
        var agent = new Agent(BOOT, hardware, hardware);
        hardware.calls = 0;
        hardware.failingFrom = failingFrom;
        hardware.failingCalls = failingCalls;
        hardware.failedWritesAct = failedWritesAct;
        var applied = new ArrayList<Long>();
        var stored = new TreeMap<Long, DeliveryRecord>();
        int callsAtWork = 0;
        for (long nowMillis = 0; nowMillis < 30_000; nowMillis += 100) {
            long epoch = nowMillis / 1_000 + 1;
            if (nowMillis % 1_000 == 0 && epoch <= 6 && epoch != 4) {
                if (send(agent, epoch / 2 + 1, epoch, nowMillis) == Outcome.APPLIED) {
                    applied.add(epoch);
                    assertThat(hardware.flash.token()).isEqualTo(epoch / 2 + 1);
                }
            }
            int callsBefore = hardware.calls;
            agent.expire(nowMillis);
            boolean faultless = hardware.calls < failingFrom || callsBefore >= failingFrom + failingCalls;
            if (faultless && agent.holdEndsMillis() == Agent.NEVER) {
                assertThat(hardware.watts)
                        .as("watts at %d ms, from call %d", nowMillis, failingFrom)
                        .isZero();
            }
            agent.look(nowMillis);
            if (nowMillis >= linkedFromMillis && nowMillis % 500 == 0 && agent.takeTurn(nowMillis)) {
                for (DeliveryRecord record : agent.report(0, nowMillis).getRecordsList()) {
                    // As a pool does, which takes no record below the newest that it has.
                    if (stored.isEmpty() || record.getEpoch() > stored.lastKey()) {
                        stored.put(record.getEpoch(), record);
                    }
                    agent.stored(Stamp.of(record.getEpoch(), 0));
                }
            }
            callsAtWork = nowMillis < 8_000 ? hardware.calls : callsAtWork;
        }
        assertThat(stored.keySet()).as("stored, from call %d", failingFrom).containsExactlyElementsOf(applied);
        // A record that gets its receipt first need not be saved any more.
        assertThat(hardware.appended)
                .as("saved, from call %d", failingFrom)
                .doesNotHaveDuplicates()
                .isSorted()
                .containsAll(linkedFromMillis > 0 ? applied : List.of());
        assertThat(agent.drained()).isTrue();
        hardware.failingCalls = 0;
        assertThat(send(agent, 9, 99, 30_000)).isEqualTo(Outcome.APPLIED);
        return callsAtWork;
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "3, false", "3, true", "40, false", "40, true"})
    void whicheverCallsFail(int failingCalls, boolean failedWritesAct) {
        int calls = play(Integer.MAX_VALUE, 0, false, 0);
        for (int first = 1; first <= calls; first++) {
            play(first, failingCalls, failedWritesAct, 0);
            play(first, failingCalls, failedWritesAct, 28_000);
        }
    }

    @Test
    void withFlashThatStaysReadOnlyItRefusesCommandsAndHandsInItsRecords() {
        var hardware = new Hardware();
        var agent = new Agent(BOOT, hardware, hardware);
        send(agent, 1, 1, 0);
        hardware.readOnly = true;
        assertThat(send(agent, 1, 2, 1_000)).isEqualTo(Outcome.APPLIED);
        assertThat(send(agent, 1, 3, 2_000)).isEqualTo(Outcome.JOURNAL_FAILED);

        assertThat(agent.report(0, 2_500).getRecordsList())
                .extracting(DeliveryRecord::getEpoch)
                .containsExactly(1L, 2L);
        assertThat(hardware.watts).isZero();
        assertThat(agent.safeToExit()).isFalse();
        agent.stored(Stamp.of(2, 0));
        assertThat(agent.safeToExit()).isTrue();
        assertThat(send(agent, 1, 4, 3_000)).isEqualTo(Outcome.JOURNAL_FAILED);
    }

    @Test
    void aTokenThatCouldNotBeSavedStillFences() {
        var hardware = new Hardware();
        var agent = new Agent(BOOT, hardware, hardware);
        hardware.readOnly = true;
        assertThat(send(agent, 5, 1, 0)).isEqualTo(Outcome.JOURNAL_FAILED);
        hardware.readOnly = false;
        assertThat(send(agent, 4, 2, 100)).isEqualTo(Outcome.STALE_TOKEN);
        assertThat(hardware.flash.token()).isEqualTo(5);
    }
}
