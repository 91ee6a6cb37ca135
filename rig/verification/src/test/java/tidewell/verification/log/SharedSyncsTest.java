package tidewell.verification.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.verification.world.Timeline;
import tidewell.verification.world.Volume;

@Tag("slow")
class SharedSyncsTest {
    private static final int SECTOR_BYTES = 512;

    private final Timeline time = new Timeline(0);
    private int syncs;
    private final Volume volume = new Volume(time, (_, _) -> syncs++);
    private Rack rack = new Rack(time, volume, 0);

    @Test
    void aHundredLogsThatWriteTogetherNeedTwoSyncs() {
        start(100);
        time.run(1_000);
        syncs = 0;

        commitToAll(20);

        assertThat(syncs).isEqualTo(2);
    }

    @Test
    void onASlowDiskLargeAppendsOverlapToo() {
        start(1);
        volume.slow(400);
        Rack.Log log = rack.logs.getFirst();
        log.write(30);
        time.run(1_000);

        log.write(Rack.SHARE_BYTES);
        time.run(60);
        log.write(Rack.SHARE_BYTES);
        time.run(610);

        assertThat(log.applied).hasSize(3);
        assertThat(volume.image().entrySet())
                .filteredOn(file -> file.getKey().startsWith("p0/"))
                .allMatch(file -> file.getValue().size() < Rack.SHARE_BYTES);
    }

    @Test
    void noCrashOrLossOfPowerLosesAnEntryOrLooksLikeDamage() {
        start(5);
        for (int round = 0; round < 400; round++) {
            volume.slow(time.chance(0.3) ? 200 : 0);
            for (long left = time.spread(1, 100); left > 0; left--) {
                volume.full(time.chance(0.01));
                time.anyOf(rack.logs).write((int) time.spread(1, Rack.SHARE_BYTES / 3));
                time.run(time.spread(1, 60) - 1);
            }
            var confirmed = rack.applied();
            volume.slow(0);
            volume.full(false);
            do {
                rack = rack.restart(time.chance(0.7), () -> {});
                assertThat(rack.troubled()).as("round %d", round).isEmpty();
                time.run(time.chance(0.1) ? 5_001 : time.spread(1, 6) - 1);
            } while (time.chance(0.5));
            awaitLeaders();
            assertHolds(confirmed);
            if (round % 20 == 0) {
                rack = rack.restart(true, () -> volume.replaceWith(Map.of()));
                awaitLeaders();
            }
        }
        assertThat(time.findings()).isEmpty();
    }

    @Test
    void aFlippedByteCostsAtMostOneLogWhichSaysSo() {
        start(4);
        commitToAll(30);
        commitToAll(30);
        var confirmed = rack.applied();
        var image = volume.image();
        String file = sharedFiles().getFirst();
        int harmful = 0;
        int end = usedBytes(file) + 2 * SECTOR_BYTES;
        for (int offset = 0; offset < end; offset++) {
            int flipped = offset;
            rack = rack.restart(true, () -> {
                volume.replaceWith(image);
                volume.flipByte(file, flipped);
            });
            var troubled = rack.troubled();
            time.run(5_100);

            assertThat(troubled).as("byte %d", offset).hasSizeLessThan(2);
            for (int log = 0; log < confirmed.size(); log++) {
                if (troubled.contains(rack.logs.get(log))) {
                    harmful++;
                    assertThat(rack.logs.get(log).raft.leads()).isFalse();
                    assertThat(volume.image()).containsKey(file + ".damaged");
                } else {
                    assertThat(rack.logs.get(log).applied).as("byte %d", offset).isEqualTo(confirmed.get(log));
                }
            }
        }
        assertThat(harmful).isGreaterThan(2 * 4 * 30);
    }

    @ParameterizedTest
    @ValueSource(bytes = {0, 7})
    void whenAWholeBatchIsLostEveryLogSaysThatItMayLackEntries(byte filling) {
        start(3);
        commitToAll(30);
        String file = sharedFiles().getFirst();
        int from = Math.ceilDiv(usedBytes(file), SECTOR_BYTES) * SECTOR_BYTES;
        commitToAll(30);

        var image = volume.image();
        byte[] bytes = image.getOrDefault(file, ByteString.EMPTY).toByteArray();
        Arrays.fill(bytes, from, filling == 0 ? from + SECTOR_BYTES : bytes.length, filling);
        image.put(file, ByteString.copyFrom(bytes));
        rack = rack.restart(true, () -> volume.replaceWith(image));

        assertThat(rack.troubled()).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"syncs/.*", ".*shared", ".*inventory"})
    void whenSharedFilesAreDeletedAfterACrashEveryLogSaysSoHoweverOftenItStarts(String deleted) {
        start(3);
        commitToAll(30);
        var image = volume.image();
        assertThat(image.keySet().removeIf(file -> file.matches(deleted))).isTrue();

        for (int lifeMillis = 0; lifeMillis < 40; lifeMillis++) {
            rack = rack.restart(true, () -> volume.replaceWith(image));
            assertThat(rack.troubled()).hasSize(3);
            time.run(lifeMillis / 2);
            if (lifeMillis % 2 == 0) {
                rack.stop();
                time.run(100);
            }
            rack = rack.restart(true, () -> {});
            time.run(6_000);

            assertThat(rack.logs).noneMatch(log -> log.raft.leads());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 5, 8, 1_000})
    void afterAnOrderlyStopNoLogNeedsTheSharedFolder(int lifeMillis) {
        start(3);
        commitToAll(30);
        var confirmed = rack.applied();
        rack = rack.restart(true, () -> {});
        time.run(lifeMillis);

        rack.stop();
        time.run(100);
        assertThat(volume.image().keySet()).noneMatch(file -> file.startsWith("syncs/"));
        rack = rack.restart(false, () -> {});

        assertThat(rack.troubled()).isEmpty();
        awaitLeaders();
        assertThat(rack.applied()).isEqualTo(confirmed);
    }

    @Test
    void aFolderThatWasEmptiedGetsNothingOfTheLogThatWasInIt() {
        start(2);
        for (int entry = 0; entry < 3; entry++) {
            commitToAll(200);
        }
        var image = volume.image();
        image.keySet().removeIf(file -> file.startsWith("p0/"));
        rack = rack.restart(true, () -> volume.replaceWith(image));
        awaitLeaders();
        commitToAll(10);
        var confirmed = rack.applied();

        rack = rack.restart(true, () -> {});
        awaitLeaders();

        assertThat(confirmed).map(List::size).containsExactly(1, 4);
        assertThat(rack.applied()).isEqualTo(confirmed);
    }

    @Test
    void aReplicaThatIsOpenedAgainInTheSameProcessHasAll() {
        start(2);
        commitToAll(30);
        var confirmed = rack.applied();

        rack.reopen(0);
        awaitLeaders();

        assertThat(rack.applied()).isEqualTo(confirmed);
    }

    @Test
    void anOrderlyStopLeavesNoSharedFileEvenInTheMiddleOfASync() {
        start(2);
        commitToAll(30);
        var confirmed = rack.applied();
        rack.logs.getFirst().write(30);
        time.run(0);

        rack.stop();
        time.run(100);

        assertThat(sharedFiles()).isEmpty();
        rack = rack.restart(true, () -> {});
        awaitLeaders();
        assertHolds(confirmed);
    }

    @Test
    void aLogThatIsNotOpenedGetsItsEntriesBeforeTheSharedFileGoes() {
        start(2);
        commitToAll(30);
        var confirmed = rack.applied();
        String file = sharedFiles().getFirst();

        rack = rack.restart(true, () -> {});
        rack.logs.getFirst().raft.close();
        time.run(6_000);
        assertThat(sharedFiles()).doesNotContain(file);
        rack = rack.restart(true, () -> {});
        awaitLeaders();

        assertThat(rack.applied()).isEqualTo(confirmed);
    }

    @Test
    void aFolderThatCannotBeWrittenStopsOnlyItsLogAndFewFilesAreKeptForIt() {
        start(3);
        rack.readOnlyFolders.add("p0");
        for (int entry = 0; entry < 500; entry++) {
            rack.logs.forEach(log -> log.write(500));
            time.run(50);
            assertThat(sharedFiles()).hasSizeLessThan(8);
        }
        assertThat(rack.troubled()).containsExactly(rack.logs.getFirst());
        assertThat(rack.logs.getLast().applied).hasSize(500);
        var confirmed = rack.applied();

        rack = rack.restart(true, () -> {});
        awaitLeaders();

        assertThat(confirmed.getFirst()).isNotEmpty();
        assertHolds(confirmed);
    }

    @Test
    void logsSyncByThemselvesWhileNoSharedFileCanBeWritten() {
        start(3);
        rack.readOnlyFolders.add("syncs");
        commitToAll(30);
        var confirmed = rack.applied();

        rack = rack.restart(true, () -> {});
        awaitLeaders();

        assertThat(rack.applied()).isEqualTo(confirmed);
    }

    private void start(int logs) {
        rack = new Rack(time, volume, logs);
        awaitLeaders();
    }

    private void awaitLeaders() {
        assertThat(time.runUntil(rack::allLead, 3_000)).isTrue();
    }

    private void commitToAll(int bytes) {
        var expected = rack.applied().stream().map(log -> log.size() + 1).toList();
        rack.logs.forEach(log -> log.write(bytes));
        time.run(30);
        assertThat(rack.applied()).map(List::size).isEqualTo(expected);
    }

    private void assertHolds(List<List<ByteString>> confirmed) {
        for (int log = 0; log < confirmed.size(); log++) {
            assertThat(rack.logs.get(log).applied.stream()
                            .limit(confirmed.get(log).size())
                            .toList())
                    .isEqualTo(confirmed.get(log));
        }
    }

    private List<String> sharedFiles() {
        return volume.image().keySet().stream()
                .filter(file -> file.endsWith(".shared"))
                .toList();
    }

    private int usedBytes(String file) {
        byte[] bytes = volume.image().getOrDefault(file, ByteString.EMPTY).toByteArray();
        int used = bytes.length;
        while (bytes[used - 1] == 0) {
            used--;
        }
        return used;
    }
}
