package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidewell.catalog.wire.Poll;

class MixedReleasesTest {
    private static final Poll OLD = Poll.getDefaultInstance();
    private static final Poll NEW =
            Poll.newBuilder().setKnowsEnergySchedules(true).build();

    @Test
    void theFirstEnergyScheduleWaitsUntilEveryNodeIsHeardToFollowIt() {
        assertThatThrownBy(() -> load(Map.of(0, NEW, 1, OLD))).hasMessageContaining("nodes [1, 2] are older or down");
        assertThatCode(() -> load(Map.of(0, NEW, 1, NEW, 2, NEW))).doesNotThrowAnyException();
    }

    private static void load(Map<Integer, Poll> polls) {
        var nodes = IntStream.range(0, 3)
                .mapToObj(id -> new NodeAddress(id, "host" + id, 1, 2, 3))
                .toList();
        ScheduleEditor.requireAllCanFollow(
                Directory.founding(nodes), new Census(0, polls, Map.of(), Map.of(), List.of()));
    }
}
