package tidewell.modbus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Ten minutes in which the house steps about every 20 s and the setpoint with each command, with a rest of 20 s in every
 * two minutes. Whatever the inverter's own control is, the truth stays within the doubt.
 */
@Tag("slow")
class BusySiteTest {
    private static final int SEEDS = 5;
    private static final int NOISE_WATTS = 20;

    /** A step of the house or of the battery must show within this time. */
    private static final int SHOWN_MILLIS = 300;

    private static IntUnaryOperator control(String kind) {
        return switch (kind) {
            case "follows" -> watts -> watts;
            case "idle" -> _ -> 0;
            case "by the clock" -> _ -> 800;
            case "takes the surplus" -> watts -> Math.min(watts, 0);
            case "shaves peaks" -> watts -> Math.max(watts - 1_000, 0);
            default -> throw new IllegalArgumentException(kind);
        };
    }

    @ParameterizedTest
    @CsvSource({
        "follows, false, 450",
        "follows, true, 5",
        "idle, true, 5",
        "by the clock, true, 5",
        "takes the surplus, true, 20",
        "shaves peaks, true, 20"
    })
    void theTruthIsWithinADoubtThatIsLimited(String kind, boolean metered, int mostPercent) {
        assertThat(doubtPercent(kind, metered, Bench.STEADY)).isLessThan(mostPercent);
    }

    @ParameterizedTest
    @CsvSource({"follows, 90", "idle, 5", "by the clock, 5", "takes the surplus, 20", "shaves peaks, 20"})
    void andAlsoWhereAHeaterMayFollowTheMeter(String kind, int mostPercent) {
        assertThat(doubtPercent(kind, true, new Options(5_000, true, false, Options.Control.STEADY)))
                .isLessThan(mostPercent);
    }

    private static double doubtPercent(String kind, boolean metered, Options options) {
        double doubtJoules = 0;
        double trueJoules = 0;
        for (int seed = 1; seed <= SEEDS; seed++) {
            var device = new ModelledInverter();
            Bench bench = play(device, site(device, kind, metered), options, new Random(seed), false);
            bench.assertTruthWithinDoubt(0);
            doubtJoules += bench.doubtJoules();
            trueJoules += Math.abs(device.trueJoules);
        }
        return 100 * doubtJoules / trueJoules;
    }

    @ParameterizedTest
    @CsvSource({
        "follows, false",
        "follows, true",
        "idle, true",
        "by the clock, true",
        "takes the surplus, true",
        "shaves peaks, true"
    })
    void soIsAReportDuringAStepOfTheBatteryASecondAfterTheHouses(String kind, boolean metered) {
        for (int seed = 1; seed <= SEEDS; seed++) {
            var device = new ModelledInverter();
            play(device, site(device, kind, metered), Bench.STEADY, new Random(seed), true);
        }
    }

    private static ModelledSite site(ModelledInverter device, String kind, boolean metered) {
        var site = new ModelledSite(device, metered ? device : new ModelledInverter(), 203);
        site.control = control(kind);
        return site;
    }

    private static Bench play(
            ModelledInverter device, ModelledSite site, Options options, Random random, boolean duringSteps) {
        device.meter = watts -> watts + random.nextInt(-4, 5);
        var bench = Bench.ready(new Bench(device, null, options));
        int watts = 1_500;
        long shownMillis = 0;
        for (int step = 0; step < 1_200; step++) {
            if (step % 4 == 0) {
                watts = Math.clamp(watts + random.nextInt(-150, 151), 500, 2_500);
                bench.command(step % 240 < 200 ? watts : 0, 4_000);
            }
            bench.pass(200);
            if (random.nextInt(40) == 0) {
                site.houseWatts = random.nextInt(-1_000, 2_400);
                shownMillis = device.nowMillis + (duringSteps ? 1_000 : SHOWN_MILLIS);
            }
            bench.pass(300);
            var lately = bench.latestBatteryWatts(SHOWN_MILLIS);
            boolean stepped = Collections.max(lately) - Collections.min(lately) >= NOISE_WATTS;
            if (step % 4 == 3 && device.nowMillis > shownMillis && (duringSteps || !stepped)) {
                assertThat(bench.unstatedErrorWatts()).as("step %d", step).isLessThan(NOISE_WATTS);
            }
        }
        return bench;
    }
}
