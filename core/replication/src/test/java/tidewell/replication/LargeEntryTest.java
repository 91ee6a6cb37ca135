package tidewell.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.replication.format.LogItem;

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
        var found = new Stored(1, Optional.empty(), List.of(large), 0);

        assertThat(UnsentEntries.voided(found, List.of(0, 1, 2)).entries().equals(List.of(place)))
                .isTrue();
        assertThat(UnsentEntries.voided(found, List.of(0)).equals(found)).isTrue();
    }
}
