package tidewell.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tidewell.web.ClientHeap.Kind;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;

class ClientHeapTest {
    private final ClientHeap heap = new ClientHeap(3_200);
    private final MemoryBudget uploads = new MemoryBudget(1_600, heap);
    private final ReadingRoom queries = new ReadingRoom(800, Duration.ZERO, heap);

    @Test
    void besideAllThatLinksMayHaveThereIsRoomForSmallUploadsAndTwoQueries() throws InterruptedException {
        var links = new EmbeddedChannel();
        heap.addFor(links, Kind.LINKS, 1_600);
        query("ann").reserve(200);
        query("bob").reserve(200);
        uploads.new Share().grow(100);

        assertThatThrownBy(() -> query("cy").reserve(200)).hasMessageContaining("in use");
        assertThatThrownBy(() -> uploads.new Share().grow(1)).hasMessageContaining("in use");

        links.finish();
        query("cy").reserve(200);
        uploads.new Share().grow(1_000);
    }

    @Test
    void uploadsAndQueriesCountAgainstLinksUntilTheyEnd() throws InterruptedException {
        try (var upload = uploads.new Share();
                var query = query("ann")) {
            upload.grow(1_000);
            query.reserve(600);
            assertThat(heap.hasRoom(Kind.LINKS, 201)).isFalse();
        }
        assertThat(heap.hasRoom(Kind.LINKS, 1_800)).isTrue();
    }

    private ReadingRoom.Place query(String reader) {
        return queries.enter(new Identity(Role.VIEWER, reader, Set.of()));
    }
}
