package tidewell.planner;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.planner.model.Proof;
import tidewell.protocol.Pools;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Report;

/** Three new units are sent anywhere, behind registers of means or of samples, whose lag the fleet table leaves out. */
@Tag("slow")
class UnlistedRegistersTest {
    private static final int UNITS = 3;
    private static final int UNIT_WATTS = 10_000;
    private static final int DEAD_MILLIS = 200;
    private static final int REFRESH_MILLIS = 1_000;
    private static final int DEADLINE_MILLIS = 4_000;
    private static final int BAND_WATTS = 300;
    private static final int SEEDS = 500;

    @ParameterizedTest
    @CsvSource({"0, true", "0, false", "1200, true", "1200, false"})
    void noPowerIsProvedThatThePoolNeverHad(int mostLagMillis, boolean means) {
        var outcomes = IntStream.range(0, SEEDS)
                .mapToObj(seed -> new Run(seed, mostLagMillis, means))
                .flatMap(run -> run.outcomes().stream())
                .collect(groupingBy(outcome -> outcome, counting()));
        assertThat(outcomes).doesNotContainKey(Outcome.FALSE);
        assertThat(outcomes.get(Outcome.PROVED)).isGreaterThan(outcomes.getOrDefault(Outcome.OPEN, 0L) / 2);
    }

    /** In each a response that rings explains a late sample, and has power beyond its setpoint just after it. */
    @ParameterizedTest
    @ValueSource(ints = {1_655, 2_942, 2_951, 8_023})
    void norAnOvershootThatNoReadingShowed(int seed) {
        assertThat(new Run(seed, 1_200, false).outcomes()).doesNotContain(Outcome.FALSE);
    }

    /** Of one deadline's time: whether the proof has any power that was surely passed, and whether it truly was. */
    private enum Outcome {
        PROVED,
        OPEN,
        FALSE
    }

    private static final class Home {
        final NavigableMap<Integer, Integer> toldWatts = new TreeMap<>(Map.of(Integer.MIN_VALUE, 0));
        final int lagMillis;
        final int phaseMillis;
        final boolean means;

        Home(SplittableRandom random, int mostLagMillis, boolean means) {
            this.means = means;
            lagMillis = random.nextInt(mostLagMillis + 1);
            phaseMillis = random.nextInt(REFRESH_MILLIS);
        }

        int watts(int millis) {
            return toldWatts.floorEntry(millis - DEAD_MILLIS).getValue();
        }

        int shownWatts(int millis) {
            return means
                    ? IntStream.range(0, 20)
                                    .map(i -> watts(millis - 25 - 50 * i))
                                    .sum()
                            / 20
                    : watts(millis);
        }

        Report report(int slot, int millis) {
            int ageMillis = Math.floorMod(millis - phaseMillis, REFRESH_MILLIS);
            int readMillis = millis - ageMillis;
            return Report.newBuilder()
                    .setSlot(slot)
                    .setBootId(1)
                    .setClockMs(millis)
                    .setEpoch(millis > 500 ? 1 : 0)
                    .setRevision(millis / 500 - 1)
                    .setAppliedAgeMs(480)
                    .setHoldLeftMs(3_520)
                    .setSetpointW(toldWatts.lastEntry().getValue())
                    .setDeliveredW(shownWatts(readMillis - lagMillis) + Math.floorDiv(readMillis, REFRESH_MILLIS) % 2)
                    .setMeterAgeMs(ageMillis)
                    .setMeterSpanMs(REFRESH_MILLIS)
                    .setChargePct(50)
                    .setDischargeLimitW(UNIT_WATTS)
                    .setChargeLimitW(UNIT_WATTS)
                    .build();
        }
    }

    private static final class Run {
        private final Planner planner = Planner.create();
        private final SplittableRandom random;
        private final List<Home> homes;

        Run(int seed, int mostLagMillis, boolean means) {
            random = new SplittableRandom(seed);
            homes = IntStream.range(0, UNITS)
                    .mapToObj(_ -> new Home(random, mostLagMillis, means))
                    .toList();
            var unit = Unit.newBuilder().setMaker("m").setCapacityWh(40_000);
            unit.setDischargeW(UNIT_WATTS).setChargeW(UNIT_WATTS);
            planner.enrol(
                    Pools.defaults("p", UNITS * UNIT_WATTS),
                    IntStream.range(0, UNITS)
                            .mapToObj(slot -> unit.setSlot(slot).build())
                            .toList());
        }

        List<Outcome> outcomes() {
            var outcomes = new ArrayList<Outcome>();
            for (int millis = 500; millis <= 60_000; millis += 500) {
                step(millis);
                outcomes.add(outcome(planner.proof(millis), millis - 2 * DEADLINE_MILLIS));
            }
            return outcomes;
        }

        private void step(int millis) {
            var setpoints = Setpoints.newBuilder();
            for (int slot = 0; slot < UNITS; slot++) {
                Home home = homes.get(slot);
                planner.heard(ReportRow.of(home.report(slot, millis)), millis);
                if (millis > 4_000 && random.nextInt(6) == 0) {
                    home.toldWatts.put(millis + 20, random.nextInt(-8_000, 8_000));
                }
                setpoints
                        .addSlots(slot)
                        .addWatts(home.toldWatts.lastEntry().getValue())
                        .addHoldMs(4_000);
            }
            planner.commanded(Stamp.of(1, millis / 500), setpoints.build(), millis);
        }

        private Outcome outcome(Proof proof, int dueMillis) {
            Proof.Extremes proved = proof.extremes(dueMillis, dueMillis + DEADLINE_MILLIS);
            var power = IntStream.iterate(dueMillis, at -> at <= dueMillis + DEADLINE_MILLIS, at -> at + 100)
                    .map(at -> homes.stream().mapToInt(home -> home.watts(at)).sum())
                    .summaryStatistics();
            if (proved.highWatts() > power.getMax() + BAND_WATTS || proved.lowWatts() < power.getMin() - BAND_WATTS) {
                return Outcome.FALSE;
            }
            return proved.highWatts() >= proved.lowWatts() - 2 * BAND_WATTS ? Outcome.PROVED : Outcome.OPEN;
        }
    }
}
