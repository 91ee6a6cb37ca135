package tidewell.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.protocol.Wire;
import tidewell.replication.format.Ballot;
import tidewell.replication.format.DiskRecord;
import tidewell.replication.format.LogItem;
import tidewell.replication.liveness.FailureDetector;
import tidewell.replication.model.RaftGroup;
import tidewell.replication.storage.FileDisk;
import tidewell.replication.storage.Frames;
import tidewell.replication.storage.LogStore;
import tidewell.replication.storage.StoredFile;
import tidewell.replication.storage.StoredState;
import tidewell.replication.storage.UnsentEntries;

class LargeEntryTest {
    private static final int TOO_LARGE_BYTES = 65 << 20;

    @Test
    void oneThatCannotBeSentIsRefusedAndTheLogGoesOn(@TempDir Path folder) throws Exception {
        try (var replica = new SoleReplica(new FileDisk(folder))) {
            replica.await(replica.log::leads);

            assertThat(replica.log.propose(SoleReplica.entry(TOO_LARGE_BYTES))).isFalse();
            replica.commit(SoleReplica.entry(10));
        }
    }

    @Test
    void oneOnDiskIsVoidUnlessItsLeaderCouldCommitItAlone() {
        var place = LogItem.newBuilder().setIndex(1).setTerm(1).build();
        var large =
                place.toBuilder().setPayload(SoleReplica.entry(TOO_LARGE_BYTES)).build();
        var found = new StoredState(1, Optional.empty(), List.of(large), 0);

        assertThat(UnsentEntries.voided(found, List.of(0, 1, 2)).entries().equals(List.of(place)))
                .isTrue();
        assertThat(UnsentEntries.voided(found, List.of(0)).equals(found)).isTrue();
    }

    @Test
    void aGroupThatItHadStoppedGoesOnAfterAStart(@TempDir Path folder) throws Exception {
        var large = LogItem.newBuilder().setIndex(1).setTerm(1).setPayload(SoleReplica.entry(TOO_LARGE_BYTES));
        List<ByteString> records = Stream.of(
                        DiskRecord.newBuilder().setHeader(LogStore.header("pair", 0)),
                        DiskRecord.newBuilder().setBallot(Ballot.newBuilder().setTerm(1)),
                        DiskRecord.newBuilder().setEntry(large))
                .map(record -> record.build().toByteString())
                .toList();
        Path file = Files.createDirectory(folder.resolve("0")).resolve(new StoredFile(StoredFile.Kind.LOG, 1).name());
        Files.write(file, Frames.frame(records).toByteArray());
        var logs = new ArrayList<RaftLog>();
        var states = List.of(new KeepsEntries(), new KeepsEntries());

        try (var loop = new SoleReplica(new FileDisk(folder.resolve("unused")))) {
            for (int node : List.of(0, 1)) {
                Wire wire = (to, message) -> {
                    if (message.size() < TOO_LARGE_BYTES) {
                        loop.execute(() -> logs.get(to).receive(node, message));
                    }
                };
                logs.add(RaftLog.open(
                        new RaftGroup("pair", node, List.of(0, 1)),
                        new FileDisk(folder.resolve(Integer.toString(node))),
                        new SharedLogServices(null, FailureDetector.start(loop, loop, (_, _) -> {})),
                        loop,
                        loop,
                        wire,
                        states.get(node),
                        new Random(node)));
            }
            loop.await(() -> logs.stream().allMatch(RaftLog::caughtUp));
            logs.forEach(RaftLog::close);
        }

        assertThat(states)
                .flatMap(state -> state.applied.stream().map(ByteString::size).toList())
                .doesNotContain(TOO_LARGE_BYTES);
    }
}
