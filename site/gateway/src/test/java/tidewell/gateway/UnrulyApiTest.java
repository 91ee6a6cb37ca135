package tidewell.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.gateway.api.Api.Answer;
import tidewell.gateway.api.Api.Order;
import tidewell.gateway.api.MakerFile;
import tidewell.protocol.WriteBudget;
import tidewell.protocol.unit.Report;
import tidewell.testkit.ManySeeds;

/**
 * Each seed draws a maker's file and a run of faults, for some batteries or for all, while the gateway is stopped, killed and
 * started. The checks go by the batteries' true power.
 */
@Tag("slow")
class UnrulyApiTest {
    private static final int UNITS = 12;
    private static final int PHASES = 10;
    private static final int STEP_MILLIS = 2_000;

    /** For a reading's age, the pauses of a battery that has failed, and a rate that is coming back. */
    private static final int RECOVERY_MILLIS = 60_000;

    private enum Fault {
        NONE,
        FAILS,
        FAILS_AND_ACTS,
        REFUSES,
        LISTS_AS_FAILED,
        CONFIRMS_FALSELY,
        OFFLINE,
        WAITS,
        ANY_AT_RANDOM
    }

    private static final List<Fault> FAULTS = List.of(Fault.values());

    @TempDir
    Path folder;

    @Test
    void noLoadIsHiddenNoBudgetIsPassedAndTheSoundBatteriesDeliver() {
        ManySeeds.upTo(Integer.getInteger("seeds", 200)).allPass(seed -> {
            try {
                new Run(seed, Files.createDirectory(folder.resolve("seed-" + seed))).play();
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        });
    }

    private static final class Run {
        private final World world = new World(UNITS);
        private final Random chance;
        private final MakerFile maker;
        private final List<String> story = new ArrayList<>();
        private final long beganMillis = world.nowMillis;

        /** The true power of each battery, and since when it has stood. */
        private final int[] watts = new int[UNITS];

        private final long[] sinceMillis = new long[UNITS];
        private int served = UNITS;
        private long startMillis;

        Run(int seed, Path folder) throws IOException {
            chance = new Random(new Random(seed).nextLong());
            world.chance.setSeed(chance.nextLong());
            var changes = new ArrayList<String>();
            switch (chance.nextInt(4)) {
                case 0 -> changes.addAll(List.of(World.NO_TIMER));
                case 1 -> changes.addAll(List.of("timer_s: 15", "timer_s: 900"));
                case 2 -> changes.addAll(List.of("timer_s: 15", "timer_s: 3600\nwrites_per_day: 288"));
                default -> {}
            }
            int baseline = chance.nextInt(3);
            world.ownWatts = baseline == 0 ? 0 : 700;
            changes.addAll(List.of("own_control: none", baseline == 0 ? "own_control: none" : "own_control: unknown"));
            changes.addAll(List.of("  id: /id", baseline == 1 ? "  id: /id\n  baseline_w: /own" : "  id: /id"));
            changes.addAll(List.of("batch: 1000", chance.nextBoolean() ? "batch: 1" : "batch: 1000"));
            changes.addAll(chance.nextInt(3) == 0 ? List.of(World.READ_ALONE) : List.of());
            maker = World.maker(folder, changes.toArray(String[]::new));
            world.readingAgeMillis = 1_000L * chance.nextInt(6);
            world.arrivalMillis = () -> world.chance.nextInt(maker.writeDelayMillis());
            world.givesReceipts = true;
            story.add(changes + ", readings " + world.readingAgeMillis + " ms old");
        }

        void play() throws IOException {
            start();
            world.pass(4_000);
            for (int phase = 0; phase < PHASES; phase++) {
                phase();
            }
            spoil(Fault.NONE, _ -> false);
            steer(0, RECOVERY_MILLIS);
            assertThat(world.watts()).as("all are released: %s", story).containsOnly(world.ownWatts);
            served = UNITS;
            start();
            assertDelivered(_ -> true, RECOVERY_MILLIS);
            assertBudgetsKept();
        }

        private void start() throws IOException {
            world.start(maker, "north", served);
            startMillis = world.nowMillis;
        }

        private void phase() throws IOException {
            Fault fault = FAULTS.get(chance.nextInt(FAULTS.size()));
            int spoilt = chance.nextInt(3) == 0 ? UNITS : 1 + chance.nextInt(4);
            int first = chance.nextInt(UNITS - spoilt + 1);
            IntPredicate struck = unit -> unit >= first && unit < first + spoilt;
            story.add(fault + " for " + spoilt + " from " + first + " at " + (world.nowMillis - beganMillis));
            spoil(fault, struck);
            for (int step = chance.nextInt(1, 6); step > 0; step--) {
                steer(1_000 * chance.nextInt(-3, 4), (long) STEP_MILLIS * chance.nextInt(1, 10));
                if (chance.nextInt(6) == 0) {
                    restart();
                }
            }
            if (spoilt < UNITS && chance.nextBoolean()) {
                assertDelivered(struck.negate(), RECOVERY_MILLIS);
            }
        }

        private void restart() throws IOException {
            boolean stops = chance.nextBoolean();
            if (stops) {
                world.gateway.orElseThrow().stop();
            } else {
                world.command(0, served, 1_000 * chance.nextInt(-3, 4), 4_000);
            }
            pass((long) Gateway.TICK_MILLIS * chance.nextInt(stops ? 100 : 8));
            world.kill();
            story.add((stops ? "stopped" : "killed") + " at " + (world.nowMillis - beganMillis));
            pass(1_000L * chance.nextInt(20) * chance.nextInt(2));
            served = UNITS - chance.nextInt(2) * chance.nextInt(3);
            start();
        }

        private void spoil(Fault fault, IntPredicate struck) {
            IntStream.range(0, UNITS)
                    .forEach(unit -> world.batteries.get(unit).offline = fault == Fault.OFFLINE && struck.test(unit));
            boolean all = IntStream.range(0, UNITS).allMatch(struck);
            boolean readingsToo = chance.nextBoolean();
            Function<List<Order>, Set<String>> struckIds = orders -> orders.stream()
                    .map(Order::id)
                    .filter(id -> struck.test(World.index(id)))
                    .collect(Collectors.toSet());
            world.fault = orders -> struckIds.apply(orders).isEmpty()
                    ? Optional.empty()
                    : answer(fault, struckIds.apply(orders), orders.size(), all);
            world.pageFault = page -> readingsToo && (page.id().isEmpty() ? all : struck.test(World.index(page.id())))
                    ? answer(fault, Set.of(), 1, all).filter(answer -> !(answer instanceof Answer.Done))
                    : Optional.empty();
        }

        /** An API that makes all wait for some batteries' sake, or loses others' writes for it, leaves no battery sound. */
        private Optional<Answer> answer(Fault fault, Set<String> ids, int batch, boolean all) {
            return switch (fault) {
                case NONE, OFFLINE -> Optional.empty();
                case FAILS -> World.DOWN;
                case FAILS_AND_ACTS -> Optional.of(new Answer.Failed("it acted"));
                case REFUSES -> Optional.of(new Answer.Refused("status 409"));
                case LISTS_AS_FAILED -> Optional.of(new Answer.Done(List.of(), Optional.empty(), ids));
                case CONFIRMS_FALSELY -> World.TAKEN.filter(_ -> ids.size() == batch);
                case WAITS ->
                    all ? Optional.of(new Answer.Wait(1_000L * chance.nextInt(1, 10), "status 429")) : World.DOWN;
                case ANY_AT_RANDOM -> answer(FAULTS.get(chance.nextInt(FAULTS.size() - 1)), ids, batch, all);
            };
        }

        /** At zero the pool lets the holds run out. */
        private void steer(int offsetWatts, long millis) {
            for (long passed = 0; passed < millis; passed += STEP_MILLIS) {
                if (offsetWatts != 0) {
                    world.command(0, served, offsetWatts, 2 * STEP_MILLIS);
                }
                pass(STEP_MILLIS);
            }
        }

        private void pass(long millis) {
            for (long passed = 0; passed < millis; passed += Gateway.TICK_MILLIS) {
                world.pass(Gateway.TICK_MILLIS);
                IntStream.range(0, UNITS).forEach(this::assertPoolIsTold);
            }
        }

        /** A report may lack a reading, and a unit may be silent, since the pool then reckons with its last load. */
        private void assertPoolIsTold(int unit) {
            int nowWatts = world.watts(world.batteries.get(unit));
            sinceMillis[unit] = nowWatts == watts[unit] ? sinceMillis[unit] : world.nowMillis;
            watts[unit] = nowWatts;
            Report report = world.report(unit);
            long stoodMillis = report.getClockMs() - sinceMillis[unit];
            boolean shows = stoodMillis > world.readingAgeMillis + maker.freshMillis();
            boolean wrong = report.hasDeliveredW()
                    ? report.getBaselineW() != world.ownWatts
                            || (shows && report.getDeliveredW() != nowWatts - world.ownWatts)
                    : report.getWithdrawn() && nowWatts != world.ownWatts && report.getClockMs() > startMillis;
            if (wrong || report.getRevertMs() != maker.revertMillis()) {
                throw new AssertionError("b%d gives %d W at %d, and its report is %s%s"
                        .formatted(unit, nowWatts, world.nowMillis - beganMillis, report, story));
            }
        }

        /** One that has no write left may refuse, but it says so. */
        private void assertDelivered(IntPredicate sound, long millis) {
            steer(1_500, millis - STEP_MILLIS);
            Map<Integer, Report> beforeTheLastCommand = Map.copyOf(world.reports);
            steer(1_500, STEP_MILLIS);
            for (int unit = 0; unit < served; unit++) {
                if (sound.test(unit)
                        && Objects.requireNonNull(beforeTheLastCommand.get(unit))
                                        .getGapLeftMs()
                                == 0) {
                    assertThat(world.watts().get(unit))
                            .as("b%d at %d: %s", unit, world.nowMillis - beganMillis, story)
                            .isEqualTo(world.ownWatts + 1_500);
                }
            }
        }

        private void assertBudgetsKept() {
            int perMinute = maker.settings().requestsPerMinute();
            for (int i = perMinute; i < world.requests.size(); i++) {
                assertThat(world.requests.get(i).millis()
                                - world.requests.get(i - perMinute).millis())
                        .isGreaterThanOrEqualTo(60_000);
            }
            world.batteries.forEach(this::assertNewLoadsHadTheirWrites);
        }

        /** By a budget of its own, which counts each write that reached the battery and changed what it follows. */
        private void assertNewLoadsHadTheirWrites(World.Battery battery) {
            WriteBudget budget = maker.writeBudget();
            int offsetWatts = 0;
            for (World.Request write : battery.writes) {
                Order order = write.orders().getFirst();
                if (order.offsetWatts() != offsetWatts) {
                    assertThat(order.isRelease() ? 0 : budget.waitSeconds(write.millis() / 1e3))
                            .as("%s: %s", write, story)
                            .isZero();
                    budget.spend(write.millis() / 1e3);
                }
                offsetWatts = order.offsetWatts();
            }
        }
    }
}
