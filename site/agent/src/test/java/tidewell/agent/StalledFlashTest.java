package tidewell.agent;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Report;

/** A named pipe takes the journal's place, so a write hangs until the inverter is next steered, and then fails. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StalledFlashTest implements Inverter {
    @TempDir
    Path folder;

    private final List<Integer> steered = new ArrayList<>();
    private final List<RandomAccessFile> readers = new ArrayList<>();
    private boolean stalled;

    private static Outcome send(Agent agent, long epoch, int watts, long nowMillis) {
        var command = Command.newBuilder()
                .setBootId(1)
                .setApplyByMs(nowMillis + 1)
                .setSetpointW(watts)
                .setHoldMs(3_000);
        return agent.handle(1, Stamp.of(epoch, 0), command.build(), nowMillis);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, -500})
    void aNoteThatHangsDelaysNoReportNoCommandAndNoEndOfAHold(int nextWatts) throws Exception {
        FileJournal journal = FileJournal.open(folder.resolve("journal"), 10);
        var agent = new Agent(1, this, journal);
        send(agent, 1, 2_000, 0);
        journal.compact();
        stall();
        for (long nowMillis = 500; nowMillis < 3_000; nowMillis += 500) {
            agent.look(nowMillis);
            assertThat(agent.report(0, nowMillis).getSetpointW()).isEqualTo(2_000);
        }
        if (nextWatts == 0) {
            agent.expire(3_000);
        } else {
            send(agent, 2, nextWatts, 3_000);
        }
        journal.saveToken(2);
        readers.getFirst().close();

        assertThat(steered).containsExactly(0, 2_000, nextWatts);
        assertThat(FileJournal.open(folder.resolve("journal"), 10).records())
                .extracting(DeliveryRecord::getInForceMs)
                .containsExactly(3_000);
    }

    @Test
    void aWriteThatHangsKeepsNoSetpointPastItsHold() throws Exception {
        FileJournal journal = FileJournal.open(folder.resolve("journal"), 10);
        var agent = new Agent(1, this, journal);
        send(agent, 1, 2_000, 0);
        journal.compact();
        stall();
        journal.whileWaiting(() -> agent.endHoldIfDue(3_000));

        agent.see(2);
        agent.expire(25_000);
        readers.getFirst().close();

        assertThat(steered).containsExactly(0, 2_000, 0);
        assertThat(FileJournal.open(folder.resolve("journal"), 10).records())
                .extracting(DeliveryRecord::getInForceMs)
                .containsExactly(3_000);
    }

    @Test
    void aFileThatIsMostlyStaleIsWrittenAnewForARecordAndNotForANote() throws IOException {
        FileJournal journal = FileJournal.open(folder.resolve("journal"), 0);
        Files.createDirectory(folder.resolve("journal.new"));

        assertThatNoException().isThrownBy(() -> journal.note(DeliveryRecord.getDefaultInstance()));
        assertThatThrownBy(() -> journal.append(DeliveryRecord.getDefaultInstance()))
                .hasMessageStartingWith("cannot write the journal");
    }

    private void stall() throws Exception {
        Files.move(folder.resolve("journal"), folder.resolve("flash"));
        var mkfifo = new ProcessBuilder("mkfifo", folder.resolve("pipe").toString());
        assertThat(mkfifo.start().waitFor()).isZero();
        Files.createSymbolicLink(folder.resolve("journal"), folder.resolve("pipe"));
        stalled = true;
    }

    @Override
    public void steer(int setpointWatts) {
        steered.add(setpointWatts);
        if (stalled) {
            stalled = false;
            try {
                Files.move(folder.resolve("flash"), folder.resolve("journal"), ATOMIC_MOVE);
                readers.add(new RandomAccessFile(folder.resolve("pipe").toFile(), "rw"));
            } catch (IOException problem) {
                throw new UncheckedIOException(problem);
            }
        }
    }

    @Override
    public double deliveredJoules() {
        return 0;
    }

    @Override
    public void read(Report.Builder report) {}
}
