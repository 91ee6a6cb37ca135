package tidewell.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;

class ReadingRoomTest {
    private final ReadingRoom room = new ReadingRoom(1_000, Duration.ZERO);

    private static Identity viewer(int number) {
        return new Identity(Role.VIEWER, "v" + number, Set.of());
    }

    /** Opens queries until one is refused. */
    private List<ReadingRoom.Place> fill(Identity reader, long bytes) throws InterruptedException {
        var open = new ArrayList<ReadingRoom.Place>();
        while (true) {
            var place = room.enter(reader);
            try {
                place.reserve(bytes);
                open.add(place);
            } catch (HttpException full) {
                place.close();
                return open;
            }
        }
    }

    @Test
    void queriesStayWithinTheMemoryAndEachIdentityLeavesRoomForTheNext() throws InterruptedException {
        var counts = new ArrayList<Integer>();
        for (int reader = 0; reader < 6; reader++) {
            counts.add(fill(viewer(reader), 100).size());
        }
        assertThat(counts).containsExactly(5, 2, 1, 1, 1, 0);
    }

    @Test
    void twoIdentitiesReadHoweverLargeTheQueryAndAPlaceIsGivenBack() throws InterruptedException {
        var first = fill(viewer(0), 2_000);
        assertThat(first).hasSize(1);
        assertThat(fill(viewer(1), 2_000)).hasSize(1);
        assertThat(fill(viewer(2), 2_000)).isEmpty();
        first.getFirst().close();
        assertThat(fill(viewer(2), 2_000)).hasSize(1);
    }

    @Test
    void oneIdentitysWaitingQueriesCannotTakeAllPlacesForRequests() {
        for (int i = 0; i < ReadingRoom.MAX_QUERIES_OF_IDENTITY; i++) {
            var _ = room.enter(viewer(0));
        }
        assertThatThrownBy(() -> room.enter(viewer(0))).hasMessageContaining("viewer v0 has 64 queries");
    }
}
