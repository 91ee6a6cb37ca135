package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.settlement.ledger.CutRule;

class SealingGivesWayTest {
    private static final int POOLS = 20;

    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource({"false, 1", "true, 0"})
    void aCutWaitsForAStrainedNodeUntilItIsFourTimesAsOld(boolean strained, int sealedInTime) {
        var replicas = new Replicas(root, new CutRule(0, 60_000, 1 << 30));
        replicas.ledger(0).giveWayWhile(() -> strained);
        new FlakyPool(replicas, 12, 5).run(3);

        replicas.pass(230_000);
        assertThat(replicas.view(0).head().number()).isEqualTo(sealedInTime);

        replicas.pass(10_000);
        assertThat(replicas.view(0).head().number()).isPositive();
    }

    @Test
    void poolsThatBeganTogetherAreSealedApartAndWithinFiveMinutes() {
        List<List<Integer>> seals = IntStream.range(0, POOLS)
                .mapToObj(pool -> secondsOfSeals(pool, 0, 900))
                .toList();

        for (List<Integer> seconds : seals) {
            assertThat(seconds.getFirst()).isBetween(100, 305);
            assertThat(seconds).hasSizeBetween(3, 4);
            assertThat(seconds.getLast() - seconds.get(seconds.size() - 2)).isBetween(280, 300);
        }
        assertThat(mostWithin(15, seals.stream().flatMap(List::stream).toList()))
                .isLessThanOrEqualTo(4);
    }

    @Test
    void cutsThatWerePutOffAreNotAllMadeOnceTheStrainEnds() {
        List<Integer> seconds = IntStream.range(0, POOLS)
                .mapToObj(pool -> secondsOfSeals(pool, 320, 390).getFirst())
                .toList();

        assertThat(seconds).allMatch(second -> second >= 320);
        assertThat(mostWithin(6, seconds)).isLessThanOrEqualTo(5);
    }

    private static long mostWithin(int span, List<Integer> seconds) {
        return seconds.stream()
                .mapToLong(from -> seconds.stream()
                        .filter(second -> second >= from && second < from + span)
                        .count())
                .max()
                .orElseThrow();
    }

    private List<Integer> secondsOfSeals(int pool, int strainedSeconds, int seconds) {
        var replicas = new Replicas(root, "p%03d".formatted(pool), CutRule.DEFAULT, Duration.ZERO);
        var strained = new AtomicBoolean();
        replicas.ledger(0).giveWayWhile(strained::get);
        var units = new FlakyPool(replicas, 2, 5);
        List<Integer> seals = new ArrayList<>();
        for (int second = 0; second < seconds; second += 2) {
            strained.set(second < strainedSeconds);
            units.run(1);
            if (replicas.view(0).head().number() > seals.size()) {
                seals.add(second);
            }
        }
        return seals;
    }
}
