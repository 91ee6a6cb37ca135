package tidewell.web;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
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

    /** Returns once the query has ended, or waits. */
    private static Thread ask(ReadingRoom room, long bytes, List<Long> admitted) throws InterruptedException {
        Thread query = Thread.ofPlatform()
                .start(() -> assertDoesNotThrow(() -> {
                    try (var place = room.enter(viewer(0))) {
                        place.reserve(bytes);
                        admitted.add(bytes);
                    }
                }));
        while (query.isAlive() && query.getState() != Thread.State.TIMED_WAITING) {
            Thread.sleep(1);
        }
        return query;
    }

    @Test
    @Timeout(30)
    void smallQueriesPassALargeOneThatWaitsForASlowDownload() throws InterruptedException {
        var patient = new ReadingRoom(1_000, Duration.ofMinutes(1));
        var admitted = new CopyOnWriteArrayList<Long>();
        Thread large;
        try (var download = patient.enter(viewer(0))) {
            download.reserve(100);
            large = ask(patient, 900, admitted);
            ask(patient, 100, admitted);
            ask(patient, 101, admitted);

            assertThat(admitted).containsExactly(100L, 101L);
        }
        large.join();

        assertThat(admitted).containsExactly(100L, 101L, 900L);
    }

    @Test
    @Timeout(30)
    void aQueryThatWaitsOnlyForThoseThatPassedItIsPassedNoMore() throws InterruptedException {
        var patient = new ReadingRoom(1_000, Duration.ofMinutes(1));
        var admitted = new CopyOnWriteArrayList<Long>();
        var download = patient.enter(viewer(0));
        download.reserve(100);
        Thread large = ask(patient, 900, admitted);
        var passer = patient.enter(viewer(0));
        passer.reserve(100, () -> true);
        download.close();
        var queries = List.of(large, ask(patient, 100, admitted), ask(patient, 101, admitted));
        assertThat(admitted).isEmpty();

        passer.close();
        for (Thread query : queries) {
            query.join();
        }

        assertThat(admitted).hasSize(3).startsWith(900L);
    }

    @Test
    @Timeout(30)
    void oneWhoseClientHangsUpWaitsNoLonger() throws Exception {
        var patient = new ReadingRoom(1_000, Duration.ofHours(1));
        var came = new CountDownLatch(1);
        var left = new CountDownLatch(1);
        var router = new Router();
        router.get("/query", Access.READ, request -> {
            try (var place = patient.enter(viewer(0))) {
                came.countDown();
                place.reserve(900, request::hasHungUp);
                return Response.json("read");
            } finally {
                left.countDown();
            }
        });
        try (var open = patient.enter(viewer(0));
                var server = WebServer.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null)
                        .serve(router)) {
            open.reserve(900);
            try (var client = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
                client.getOutputStream().write("GET /query HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(US_ASCII));
                came.await();
                assertThat(left.getCount()).isOne();
            }

            assertThat(left.await(20, TimeUnit.SECONDS)).isTrue();
        }
    }

    @Test
    void oneIdentitysWaitingQueriesCannotTakeAllPlacesForRequests() {
        for (int i = 0; i < ReadingRoom.MAX_QUERIES_OF_IDENTITY; i++) {
            var _ = room.enter(viewer(0));
        }
        assertThatThrownBy(() -> room.enter(viewer(0))).hasMessageContaining("viewer v0 has 64 queries");
    }
}
