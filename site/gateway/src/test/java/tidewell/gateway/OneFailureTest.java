package tidewell.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static tidewell.gateway.World.DOWN;
import static tidewell.gateway.World.ONE_BY_ONE;
import static tidewell.gateway.World.READ_ALONE;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.gateway.api.Api.Answer;
import tidewell.gateway.api.Api.Order;

/** What fails for some batteries, or for one page, stops no other. */
class OneFailureTest {
    private static final String[] LONG_TIMER = {"timer_s: 15", "timer_s: 900"};

    @TempDir
    Path folder;

    private World world = new World(12);

    private void start(String... changes) throws IOException {
        world.start(World.maker(folder, World.with(LONG_TIMER, changes)), "north", world.batteries.size());
        world.pass(4_000);
    }

    private void goOffline(int count) {
        world.batteries.subList(0, count).forEach(battery -> battery.offline = true);
    }

    private Set<String> offline(List<Order> orders) {
        return orders.stream()
                .map(Order::id)
                .filter(id -> world.batteries.get(World.index(id)).offline)
                .collect(Collectors.toSet());
    }

    /** From that slot on, every battery follows every step for a minute. */
    private void assertSteered(int first, int last) {
        for (int step = 1; step <= 15; step++) {
            world.keep(1_000 + 100 * step, 4_000);
            assertThat(world.watts().subList(first, last)).containsOnly(1_000 + 100 * step);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 1_000})
    void batteriesWhoseWritesFailStopNoOther(int batch) throws IOException {
        start("batch: 1000", "batch: " + batch);
        world.keep(2_000, 4_000);
        goOffline(3);
        world.fault = orders -> DOWN.filter(_ -> !offline(orders).isEmpty());
        world.pass(6_000);

        assertThat(world.watts().subList(3, 12)).containsOnly(0);
        assertSteered(3, 12);
    }

    @Test
    void offlineBatteriesThatTheApiListsDoNotTakeTheRate() throws IOException {
        world = new World(400);
        start();
        world.keep(2_000, 4_000);
        goOffline(150);
        world.fault = orders -> Optional.<Answer>of(new Answer.Done(List.of(), Optional.empty(), offline(orders)))
                .filter(_ -> !offline(orders).isEmpty());

        assertSteered(150, 400);
    }

    @Test
    void batteriesWhoseOwnReadingsFailStopNoOther() throws IOException {
        world = new World(60);
        start(World.with(READ_ALONE, "requests_per_minute: 3000", "requests_per_minute: 12000"));
        world.pageFault = page -> DOWN.filter(_ -> World.index(page.id()) < 40);
        world.pass(20_000);

        assertSteered(40, 60);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aPageThatFailsStopsNoOther(int number) throws IOException {
        world = new World(100);
        start();
        world.pageFault = page -> DOWN.filter(_ -> page.number() == number);
        world.pass(4_000);

        assertSteered(number == 2 ? 50 : 0, number == 2 ? 100 : 50);
    }

    @Test
    void anHoursWaitForOneBatteryHoldsUpTheOthersForSeconds() throws IOException {
        start(ONE_BY_ONE);
        world.keep(2_000, 4_000);
        world.fault = orders -> Optional.<Answer>of(new Answer.Wait(3_600_000, "status 429"))
                .filter(_ -> orders.stream().anyMatch(order -> order.id().equals("b0")));
        world.pass(22_000);
        assertThat(world.watts().subList(1, 12)).containsOnly(0);

        world.requests.clear();
        assertSteered(1, 12);
        assertThat(world.orders()).noneMatch(order -> order.id().equals("b0"));
    }

    @Test
    void oneForAllIsSoonKeptThoughEachRequestNamesABattery() throws IOException {
        start(World.with(READ_ALONE, "batch: 1000", "batch: 1"));
        world.fault = _ -> Optional.of(new Answer.Wait(3_600_000, "status 429"));
        world.pass(1_000);
        world.requests.clear();
        world.pass(3_000_000);

        assertThat(world.requests).hasSizeLessThanOrEqualTo(10);
    }

    @Test
    void readingsGoOnWhileManyAreReleased() throws IOException {
        world = new World(100);
        start(ONE_BY_ONE);
        world.keep(2_000, 30_000);
        world.gateway.orElseThrow().stop();

        for (int second = 0; second < 10; second++) {
            world.requests.clear();
            world.pass(1_000);
            assertThat(world.requests)
                    .filteredOn(request -> request.orders().isEmpty())
                    .hasSizeGreaterThan(3);
        }
        assertThat(world.watts()).containsOnly(0);
    }

    @Test
    void onceWritesWorkAgainBatteriesThatFailedAloneAreSoonInBatches() throws IOException {
        world = new World(400);
        start();
        world.keep(2_000, 4_000);
        world.fault = orders -> DOWN.filter(_ -> !orders.isEmpty());
        world.pass(120_000);
        world.fault = _ -> Optional.empty();
        world.pass(17_000);

        assertThat(world.watts()).containsOnly(0);
        assertSteered(0, 400);
    }

    @Test
    void aSlowApisReadingThatFailsIsSoonTriedAgain() throws IOException {
        world.fault = _ -> DOWN;
        start("every_ms: 500", "every_ms: 900000");
        world.pass(600_000);
        world.fault = _ -> Optional.empty();
        world.pass(20_000);

        assertThat(world.reports).hasSize(12);
    }

    @Test
    void aWaitEndsNoLoadThatNeedsNoWrite() throws IOException {
        start("every_ms: 500", "every_ms: 60000");
        world.keep(2_000, 50_000);
        world.fault = _ -> Optional.of(new Answer.Wait(30_000, "status 429"));
        world.keep(2_000, 10_000);
        world.fault = _ -> Optional.empty();
        world.keep(2_000, 10_000);

        assertThat(world.report(0).getSetpointW()).isEqualTo(2_000);
        assertThat(world.orders()).hasSize(12);
    }

    @Test
    void aWaitOutlivesARestart() throws IOException {
        start();
        world.fault = _ -> Optional.of(new Answer.Wait(300_000, "status 429"));
        world.pass(1_000);
        world.fault = _ -> Optional.empty();
        world.requests.clear();

        start();
        world.pass(290_000);
        assertThat(world.requests).isEmpty();

        world.pass(20_000);
        assertSteered(0, 12);
    }
}
